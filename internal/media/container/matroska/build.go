package matroska

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	defaultTimestampScale = int64(time.Millisecond)
	trackTypeVideo        = 1
	trackTypeAudio        = 2
	trackTypeSubtitle     = 0x11
)

// streamTrackTypes are the track types for which ffmpeg creates a stream.
var streamTrackTypes = []int64{trackTypeVideo, trackTypeAudio, trackTypeSubtitle, 0x21}

// Metadata holds the top-level elements that a probe needs.
type Metadata struct {
	segmentOffset, segmentEnd, firstCluster, fileSize int64
	elements                                          map[uint64]element
	// hasTrailingCues means that the seek head has led to cues after the clusters, so the recording is not truncated.
	hasTrailingCues bool
}

// BuildIndex indexes the streams of description and sets their media.Stream.End.
// It corrects negative starts. It reads the first and last clusters.
func BuildIndex(
	file *Metadata, reader *container.Reader, description *media.Description, pages *container.Pages,
) (_ *Index, err error) {
	scale, index := int64(file.getTickDuration()), file.newIndex()
	// Some muxers count the duration from the first timestamp.
	if ticks := file.getDeclaredTicks(); ticks >= 1 && ticks < math.MaxInt64/2 {
		index.DeclaredEnd = int64(ticks) + index.Timescale.ConvertToTicks(max(description.Start, 0))
	}
	entries := file.listStreamEntries()
	streams := append(description.ListMediaStreams(), description.Subtitles...)
	for _, stream := range streams {
		if stream.Index >= len(entries) {
			return nil, fmt.Errorf("%w: stream %d has no track entry", container.ErrUnsupported, stream.Index)
		}
		entry := entries[stream.Index]
		if video := description.Video; video != nil && stream == &video.Stream {
			applyCrop(video, entry.findChild(idVideo))
			if entry, err = index.correctVFWTrack(reader, video, removeGeometry(entry)); err != nil {
				return nil, err
			}
		}
		track := Track{Number: entry.getInteger(idTrackNumber), HeaderPage: pages.AddPages(buildFileHeader(scale, entry))}
		if slices.Contains(description.Subtitles, stream) {
			track.Subtitles = file.describeSubtitleTrack(stream, entry, pages)
		}
		index.Tracks[stream.Index] = track
	}
	for _, audio := range description.Audio {
		audio.CodecDelay = time.Duration(entries[audio.Index].getInteger(idCodecDelay))
		track := index.Tracks[audio.Index]
		track.PCM = describePCMTrack(audio, entries[audio.Index], pages)
		index.Tracks[audio.Index] = track
	}
	if err := index.correctNegativeStarts(reader, description, entries); err != nil {
		return nil, err
	}
	if page := file.encodeCues(index.Tracks[streams[0].Index].Number); len(page) > 0 {
		index.CuePage = new(pages.AddPages(page))
	}
	if err := index.measureEnds(reader, pages.LoadPage, description); err != nil {
		return nil, err
	}
	return index, nil
}

// getDeclaredTicks returns the Duration element, or 0.
func (m *Metadata) getDeclaredTicks() float64 {
	info := m.elements[idInfo]
	if len(info.findChild(idDuration)) == 4 {
		return float64(math.Float32frombits(uint32(info.getInteger(idDuration))))
	}
	return math.Float64frombits(uint64(info.getInteger(idDuration)))
}

// listStreamEntries returns the TrackEntry of each of ffmpeg's streams.
func (m *Metadata) listStreamEntries() []element {
	return slices.DeleteFunc(slices.Collect(m.elements[idTracks].listChildren(idTrackEntry)), func(entry element) bool {
		return !slices.Contains(streamTrackTypes, entry.getInteger(idTrackType)) || entry.findChild(idCodecID) == nil
	})
}

// buildFileHeader returns the start of a file whose only track has the TrackEntry entry.
func buildFileHeader(timestampScale int64, entry element) []byte {
	return slices.Concat(
		buildElement(idEBML, buildElement(idDocType, []byte("matroska"))),
		buildElementHeader(idSegment, unknownSize),
		buildElement(idInfo, buildElement(idTimestampScale, buildInteger(timestampScale))),
		buildElement(idTracks, buildElement(idTrackEntry, entry)))
}

// ReadHead is ReadMetadata for only the elements before the first cluster.
func ReadHead(reader *container.Reader) (*Metadata, error) {
	file := &Metadata{fileSize: reader.Size(), elements: map[uint64]element{}}
	for {
		start := file.firstCluster
		next, err := file.readElement(reader, start)
		if err != nil {
			return nil, err
		}
		if file.firstCluster == 0 && next.id != idEBML {
			return nil, fmt.Errorf("%w: no EBML header", container.ErrUnsupported)
		} else if next.id == idCluster {
			return file, nil
		}
		file.firstCluster = next.getEnd()
		if next.id == idSegment {
			file.segmentOffset, file.segmentEnd, file.firstCluster = next.offset, next.getEnd(), next.offset
			if next.size == 1<<(7*(next.offset-start-4))-1 { // All bits of the size are set.
				file.segmentEnd = unknownSize
			}
		}
	}
}

// ReadMetadata reads the header and the cues. It returns container.ErrUnsupported for other formats.
func ReadMetadata(reader *container.Reader) (*Metadata, error) {
	file, err := ReadHead(reader)
	if err != nil {
		return nil, err
	}
	hasLeadingCues := file.elements[idCues] != nil
	err = file.readListedElements(reader)
	if file.hasTrailingCues = !hasLeadingCues && file.elements[idCues] != nil; errors.Is(err, container.ErrUnsupported) {
		// The seek head of a truncated recording points into the one that was appended to it.
		search := fileSearch{reader: reader, position: file.firstCluster}
		if searchErr := search.advanceTo(reader.Size()); search.offsets == nil {
			return nil, cmp.Or(searchErr, err)
		}
	} else if err != nil {
		return nil, err
	}
	return file, nil
}

// readListedElements reads the needed elements that the seek head lists.
func (m *Metadata) readListedElements(reader *container.Reader) error {
	for seek := range m.elements[idSeekHead].listChildren(idSeek) {
		offset := m.segmentOffset + seek.getInteger(idSeekPosition)
		if m.needsElement(uint64(seek.getInteger(idSeekID))) && offset < reader.Size()-maxHeaderBytes {
			_, err := m.readElement(reader, offset)
			if err != nil && (seek.getInteger(idSeekID) != idTags || !errors.Is(err, container.ErrUnsupported)) {
				return err
			}
		}
	}
	return nil
}

func (m *Metadata) needsElement(id uint64) bool {
	return slices.Contains([]uint64{idSeekHead, idInfo, idTracks, idCues, idTags}, id) && m.elements[id] == nil
}

// readElement reads the header at offset, and keeps the payload if it is needed and complete.
func (m *Metadata) readElement(reader *container.Reader, offset int64) (header, error) {
	next, err := readHeader(reader, offset)
	if err != nil || !m.needsElement(next.id) || next.getEnd() > reader.Size() {
		return next, err
	}
	payload, err := reader.ReadRange(next.offset, next.size)
	m.elements[next.id] = bytes.Clone(payload)
	return next, err
}

// encodeCues returns a page with the cues of one track.
func (m *Metadata) encodeCues(trackNumber int64) []byte {
	var encoder container.SampleEncoder
	for point := range m.elements[idCues].listChildren(idCuePoint) {
		for position := range point.listChildren(idCueTrackPositions) {
			offset := m.segmentOffset + position.getInteger(idCueClusterPosition)
			if position.getInteger(idCueTrack) == trackNumber && offset >= m.firstCluster && offset < m.fileSize {
				encoder.AddSample(container.Sample{
					Offset: offset, PTS: point.getInteger(idCueTime), Duration: position.getInteger(idCueDuration),
				})
			}
		}
	}
	return encoder.Page
}

// correctNegativeStarts sets the start of each stream whose first keyframe has
// a negative timestamp, which ffmpeg discards. entries holds the TrackEntry of each stream.
func (i *Index) correctNegativeStarts(reader *container.Reader, description *media.Description, entries []element) error {
	video, starts := description.Video, map[int64]time.Duration{}
	nonNegativeCount := 0
	err := scanBlocks(reader, i.FirstCluster, func(trackNumber int64, sample container.Sample) bool {
		isDecodable := sample.IsKeyframe || video == nil || trackNumber != i.Tracks[video.Index].Number
		if sample.PTS >= 0 {
			nonNegativeCount++
		} else if isDecodable && starts[trackNumber] == 0 && len(starts) < len(entries) {
			starts[trackNumber] = i.Timescale.ConvertToDuration(sample.PTS)
		}
		return nonNegativeCount < container.MaxReorderDistance
	})
	if err != nil {
		return err
	}
	if video != nil {
		video.Start = cmp.Or(starts[i.Tracks[video.Index].Number], video.Start)
	}
	for _, audio := range description.Audio {
		if start, isNegative := starts[i.Tracks[audio.Index].Number]; isNegative {
			audio.MoveStart(start - audio.CodecDelay)
			audio.AlignFrameGrid()
		}
	}
	description.SetOrigin()
	return nil
}

// measureEnds scans the last clusters. The declared duration can be missing, or exceed an interrupted recording.
func (i *Index) measureEnds(reader *container.Reader, loadPage container.PageLoader, description *media.Description) error {
	offset, err := i.findCluster(reader, loadPage, math.MaxInt64)
	if err != nil {
		return err
	}
	reader.PlanReads(container.Sample{Offset: offset, Size: reader.Size() - offset})
	lastSamples, endOffsets := map[int64]container.Sample{}, map[int64]int64{}
	if err := i.scanLastBlocks(reader, offset, lastSamples, endOffsets); err != nil {
		return err
	}
	streams, ends := description.ListMediaStreams(), map[int]time.Duration{}
	for ordinal, stream := range streams {
		track := i.Tracks[stream.Index]
		sample, exists := lastSamples[track.Number]
		if track.EndOffset = offset; exists {
			track.EndOffset = endOffsets[track.Number]
		}
		if i.Tracks[stream.Index] = track; !exists {
			continue
		}
		start, duration := i.Timescale.ConvertToDuration(sample.PTS), i.Timescale.ConvertToDuration(sample.Duration)
		if video := description.Video; video != nil && stream == &video.Stream {
			duration = cmp.Or(duration, video.SourceFrameDuration)
		} else {
			audio := description.Audio[ordinal-(len(streams)-len(description.Audio))]
			block, err := reader.ReadRange(sample.Offset, sample.Size)
			if err != nil {
				return err
			}
			sizes, _ := parseLacing(block)
			duration = estimateLastBlock(duration, description.DeclaredDuration-start, len(sizes)+1, audio.FrameDuration)
		}
		ends[stream.Index] = start + duration
	}
	if !media.SetEnds(streams, ends) {
		return fmt.Errorf("%w: no video or audio block after offset %d", container.ErrUnsupported, offset)
	}
	return nil
}

// scanLastBlocks sets, by track number, the block with the highest timestamp and the end of the last block from offset on.
func (i *Index) scanLastBlocks(
	reader *container.Reader, offset int64, lastSamples map[int64]container.Sample, endOffsets map[int64]int64,
) error {
	repairs := map[int64]*container.OutlierRepair{}
	err := scanBlocks(reader, offset, func(trackNumber int64, sample container.Sample) bool {
		if endOffsets[trackNumber] = sample.Offset + sample.Size; repairs[trackNumber] == nil {
			repairs[trackNumber] = &container.OutlierRepair{Timescale: i.Timescale, Visit: func(sample container.Sample) bool {
				if last, exists := lastSamples[trackNumber]; !exists || sample.PTS >= last.PTS {
					lastSamples[trackNumber] = sample
				}
				return true
			}, DeclaredEnd: i.DeclaredEnd}
		}
		return repairs[trackNumber].AddSample(sample)
	})
	for _, repair := range repairs {
		repair.Flush()
	}
	return err
}

// estimateLastBlock returns the duration of the last audio block. Its last frame
// can be short, so remainder, the rest of the declared duration, is preferred if it is plausible.
func estimateLastBlock(blockDuration, remainder time.Duration, frameCount int, frameDuration time.Duration) time.Duration {
	fullDuration := time.Duration(frameCount) * frameDuration
	if remainder > fullDuration-frameDuration && remainder < max(fullDuration+frameDuration, time.Second) {
		return remainder
	}
	return cmp.Or(blockDuration, fullDuration)
}
