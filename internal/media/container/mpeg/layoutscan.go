package mpeg

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// maxLateStreamCount bounds the searches and processes for streams that the start of a source lacks.
const maxLateStreamCount = 8

// maxVideoSearchBytes holds over five hours of audio at 384 kbit/s.
const maxVideoSearchBytes = 1 << 30

// LateStream is a stream that starts after the part of the source that ffmpeg analyses.
type LateStream struct {
	// ID and StartOffset are those of media.Stream.
	ID, StartOffset int64
	// MaxAnalysisBytes bounds the read that describes it, because a transmission error can give one packet any ID.
	MaxAnalysisBytes int64
}

func newLayoutSearch(source *io.SectionReader, description *media.Description) *search {
	return &search{
		source: source, isTransport: description.Format == media.FormatMPEGTS, firstOffsets: map[int64]int64{},
		ignoredIDs: listIgnoredIDs(description),
	}
}

// listIgnoredIDs returns search.ignoredIDs.
func listIgnoredIDs(description *media.Description) (ids []int64) {
	for _, stream := range description.Listed {
		if stream.Codec != "" && stream.Type != "video" && stream.Type != "audio" {
			ids = append(ids, stream.ID)
		}
	}
	return ids
}

// ScanLayout returns the layout of source, the streams that description lacks, and the IDs of all that it has seen.
// Without a survey, it samples the source: see WatchJumps.
func ScanLayout(
	source *io.SectionReader, description *media.Description, survey *Survey,
) (layout Layout, lateStreams []LateStream, sampledIDs []int64, err error) {
	s := newLayoutSearch(source, description)
	if s.survey = survey; survey != nil {
		for id, stream := range survey.streams {
			s.firstOffsets[id] = stream.firstOffset
		}
		if !survey.needsLayout(description) {
			return layout, nil, slices.Sorted(maps.Keys(s.firstOffsets)), nil
		}
	}
	bounds, err := s.findSpans(description.Audio)
	if len(bounds) == 0 || err != nil {
		return layout, nil, nil, err
	}
	if err := s.findListedVideo(description); err != nil {
		return layout, nil, nil, err
	}
	layout = Layout{Spans: s.spans, Checkpoints: s.listCheckpoints(bounds)}
	sampledIDs = slices.Sorted(maps.Keys(s.firstOffsets))
	// The bytes of a picture can look like a header, unless a survey has followed the packets.
	lateIDs := slices.DeleteFunc(slices.Clone(sampledIDs), func(id int64) bool {
		return description.IsStreamKnown(id) || survey != nil && survey.streams[id] == nil
	})
	for _, id := range lateIDs[:min(len(lateIDs), maxLateStreamCount)] {
		late := LateStream{ID: id, MaxAnalysisBytes: container.ReadBudgetBytes}
		isVideo := func(listed media.ListedStream) bool { return listed.ID == id && listed.Type == "video" }
		if description.Video == nil && (!s.isTransport || slices.ContainsFunc(description.Listed, isVideo)) {
			late.MaxAnalysisBytes = source.Size() // The second slide can follow much later.
		}
		if late.StartOffset, err = s.findStreamStart(id); err != nil {
			return layout, nil, nil, err
		}
		lateStreams = append(lateStreams, late)
	}
	return layout, lateStreams, sampledIDs, nil
}

// findListedVideo reads up to the first packet of a video stream that the program map lists, if description has no video.
// An encoder's look-ahead can put all slides of a lecture in one short range, which the samples miss.
func (s *search) findListedVideo(description *media.Description) error {
	index := slices.IndexFunc(description.Listed, func(stream media.ListedStream) bool { return stream.Type == "video" })
	if index < 0 || description.Video != nil || s.survey != nil {
		return nil
	}
	for offset := int64(0); offset < min(s.source.Size(), maxVideoSearchBytes); offset += maxSearchBytes {
		if first, isSeen := s.firstOffsets[description.Listed[index].ID]; isSeen && first < offset {
			break
		} else if _, _, err := s.readHeaders(max(offset-transportPacketBytes, 0), offset+maxSearchBytes+maxHeaderBytes); err != nil {
			return err
		}
	}
	return nil
}

// SamplingWarning is the element of media.Description.Warnings for what ScanLayout can miss without a survey.
var SamplingWarning = fmt.Sprintf("an MPEG stream over %d MiB is only sampled, so a short audio stream "+
	"or a jump of the timestamps can start a new version: index the title to avoid that", container.ReadBudgetBytes>>20)

// Simplify returns the part of the layout that a source without a late stream needs.
func (l Layout) Simplify() Layout {
	switch {
	case l.HasRepeatedTimestamps():
		return l
	case len(l.Spans) > 1:
		return Layout{Spans: l.Spans}
	default:
		return Layout{}
	}
}

func (s *search) listCheckpoints(bounds []header) []Checkpoint {
	// The distance between two bounds can exceed half the period of the timestamps, but cannot be very negative.
	const expectedDistance = 12 * 3600 * ticksPerSecond
	ticks := int64(firstDecodeTime)
	checkpoints := []Checkpoint{{Time: timescale.ConvertToDuration(ticks)}}
	for _, bound := range bounds[1:] {
		shifted := bound.getDecodeTime() + findSpan(s.spans, bound.offset, bound.getDecodeTime()).Shift
		ticks += expectedDistance + subtractTimestamps(shifted, ticks+expectedDistance)
		checkpoints = append(checkpoints, Checkpoint{Offset: bound.offset, Time: timescale.ConvertToDuration(ticks)})
	}
	return checkpoints
}

// findStreamStart bisects the source for an offset just before the first packet of a stream that was seen.
func (s *search) findStreamStart(id int64) (int64, error) {
	for low := int64(0); s.survey == nil && low < s.firstOffsets[id]; {
		start := max(min((low+s.firstOffsets[id])/2, s.firstOffsets[id]-maxSearchBytes), low)
		if _, _, err := s.readHeaders(max(start-transportPacketBytes, 0), start+maxSearchBytes+maxHeaderBytes); err != nil {
			return 0, err
		}
		if start == low || s.firstOffsets[id] >= start+maxSearchBytes {
			low = start + maxSearchBytes
		}
	}
	return max(s.firstOffsets[id]-transportPacketBytes, 0), nil
}
