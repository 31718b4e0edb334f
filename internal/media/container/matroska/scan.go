package matroska

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

// checkpointBytes is the distance of the offsets whose time a Survey keeps.
const checkpointBytes = 1 << 20

func (m *Metadata) newIndex() *Index {
	return &Index{
		Timescale: container.Timescale(time.Second) / container.Timescale(m.getTickDuration()), FirstCluster: m.firstCluster,
		Tracks: map[int]Track{},
	}
}

// BuildScanIndex returns the part of an index that ScanBlocks needs. It reads nothing, and leaves description unchanged.
func (m *Metadata) BuildScanIndex(description *media.Description, pages *container.Pages) *Index {
	scale, entries, index := int64(m.getTickDuration()), m.listStreamEntries(), m.newIndex()
	for _, stream := range append(description.ListMediaStreams(), description.Subtitles...) {
		if stream.Index < len(entries) {
			index.Tracks[stream.Index] = Track{
				Number:     entries[stream.Index].getInteger(idTrackNumber),
				HeaderPage: pages.AddPages(buildFileHeader(scale, entries[stream.Index])),
				Subtitles:  SubtitleTrack{AwaitsLongCues: slices.Contains(description.Subtitles, stream)},
			}
		}
	}
	return index
}

// FindScanStart returns the offset of a cluster before the video blocks from the timestamp start on.
func (i *Index) FindScanStart(reader *container.Reader, loadPage container.PageLoader, start time.Duration) (int64, error) {
	if i.CuePage == nil {
		start -= media.MaxInterleaveError
	}
	return i.findCluster(reader, loadPage, i.Timescale.ConvertToTicks(start))
}

// ScanBlocks calls visit for each block from the cluster at offset on, with the index of its stream, or -1. A sample
// starts at the flags of its block. After malformed bytes, it passes their range to visitGap, and resumes at the next cluster.
// A gap can reach the end of the source.
func (i *Index) ScanBlocks(
	reader *container.Reader, offset int64, visit func(streamIndex int, sample container.Sample) error, visitGap func(source.Range),
) error {
	streamIndexes := map[int64]int{}
	for streamIndex, track := range i.Tracks {
		streamIndexes[track.Number] = streamIndex + 1
	}
	for {
		var visitErr error
		end := offset + 1
		validEnd, err := scanElements(reader, offset, func(trackNumber int64, sample container.Sample) bool {
			end, visitErr = sample.Offset+sample.Size, visit(streamIndexes[trackNumber]-1, sample)
			return visitErr == nil
		})
		if !errors.Is(err, container.ErrUnsupported) {
			return cmp.Or(err, visitErr)
		}
		cluster, err := searchCluster(reader, end, reader.Size())
		if offset = cluster.Offset; err != nil {
			return err
		} else if offset >= reader.Size() {
			visitGap(source.Range{Start: validEnd, End: reader.Size()})
			return nil
		}
		visitGap(source.Range{Start: end, End: offset})
	}
}

// ScanGaps is ScanBlocks without its blocks, for a file that has no Index.
func (m *Metadata) ScanGaps(reader *container.Reader, visitGap func(source.Range)) error {
	return m.newIndex().ScanBlocks(reader, m.firstCluster, func(int, container.Sample) error { return nil }, visitGap)
}

// AwaitsLongCues reports whether a search can miss a subtitle that a Survey would find.
func (i *Index) AwaitsLongCues() bool {
	for _, track := range i.Tracks {
		if track.Subtitles.AwaitsLongCues {
			return true
		}
	}
	return false
}

// Findings holds what the search of a job can miss, by stream index.
type Findings struct {
	// LongCues holds elements of SubtitleTrack.LongCues.
	LongCues map[int][]container.Sample
	// DisplacedStreams lists the audio whose blocks lie far from those of the other tracks with the same time.
	DisplacedStreams []int
	// subtitles holds every subtitle block, if the survey has had all blocks of the source.
	subtitles map[int][]container.Sample
}

// Survey collects Findings from consecutive blocks.
type Survey struct {
	maxDistance int64
	tracks      map[int]Track
	// subtitles holds the blocks of each subtitle track.
	subtitles map[int][]container.Sample
	// Each checkpoint has the highest timestamp before its offset, and so has latest.
	checkpoints []container.Sample
	latest      container.Sample
	audio       []audioPosition
}

// audioPosition relates the blocks of an audio stream to the others.
type audioPosition struct {
	streamIndex int
	// ownTicks and otherTicks are the highest timestamps. ownOffset is that of the stream's last block, or of the first of any.
	ownTicks, otherTicks, ownOffset int64
	hasLongGap, hasDistantBlock     bool
}

// NewSurvey returns a Survey of the streams of description.
func (i *Index) NewSurvey(description *media.Description) *Survey {
	s := &Survey{
		maxDistance: i.Timescale.ConvertToTicks(media.MaxInterleaveError), tracks: i.Tracks, subtitles: map[int][]container.Sample{},
	}
	for streamIndex, track := range i.Tracks {
		if track.Subtitles.AwaitsLongCues || track.Subtitles.CuePage != nil {
			s.subtitles[streamIndex] = nil
		}
	}
	for _, audio := range description.Audio {
		s.audio = append(s.audio, audioPosition{streamIndex: audio.Index, ownTicks: math.MinInt64, otherTicks: math.MinInt64})
	}
	return s
}

// AddBlock takes the arguments of the visitor of ScanBlocks.
func (s *Survey) AddBlock(streamIndex int, sample container.Sample) {
	if count := len(s.checkpoints); count == 0 || sample.Offset >= s.checkpoints[count-1].Offset+checkpointBytes {
		s.checkpoints = append(s.checkpoints, container.Sample{Offset: sample.Offset, PTS: s.latest.PTS})
	}
	s.latest = container.Sample{Offset: sample.Offset + sample.Size, PTS: max(s.latest.PTS, sample.PTS)}
	if blocks, isSurveyed := s.subtitles[streamIndex]; isSurveyed {
		s.subtitles[streamIndex] = append(blocks, sample)
	}
	for index := range s.audio {
		audio := &s.audio[index]
		latestTicks, oppositeTicks := &audio.otherTicks, audio.ownTicks
		audio.ownOffset = cmp.Or(audio.ownOffset, sample.Offset)
		audio.hasLongGap = audio.hasLongGap || sample.Offset-audio.ownOffset >= container.SearchBytes
		if streamIndex == audio.streamIndex {
			latestTicks, oppositeTicks, audio.ownOffset = &audio.ownTicks, audio.otherTicks, sample.Offset
		}
		*latestTicks = max(*latestTicks, sample.PTS)
		audio.hasDistantBlock = audio.hasDistantBlock || sample.PTS+s.maxDistance < oppositeTicks
	}
}

// TakeFindings returns the findings among the blocks since its last call. Unless the survey
// has had all blocks of the source, they include those that the other blocks could confirm.
func (s *Survey) TakeFindings(hasAllBlocks bool) (findings Findings) {
	checkpoints := append(slices.Clip(s.checkpoints), s.latest)
	if hasAllBlocks {
		findings.subtitles = maps.Clone(s.subtitles)
	}
	for streamIndex, blocks := range s.subtitles {
		if s.subtitles[streamIndex] = nil; !s.tracks[streamIndex].Subtitles.AwaitsLongCues {
			continue
		}
		for _, block := range blocks {
			// A search backwards from the end of the block must reach it.
			index, _ := slices.BinarySearchFunc(checkpoints, block.PTS+block.Duration,
				func(checkpoint container.Sample, ticks int64) int { return cmp.Compare(checkpoint.PTS, ticks) })
			if index == len(checkpoints) && !hasAllBlocks ||
				checkpoints[min(index, len(checkpoints)-1)].Offset-block.Offset > container.SearchBytes {
				if findings.LongCues == nil {
					findings.LongCues = map[int][]container.Sample{}
				}
				findings.LongCues[streamIndex] = append(findings.LongCues[streamIndex], block)
			}
		}
	}
	for _, audio := range s.audio {
		if audio.hasDistantBlock && (audio.hasLongGap || !hasAllBlocks) {
			findings.DisplacedStreams = append(findings.DisplacedStreams, audio.streamIndex)
		}
	}
	return findings
}

// AddFindings adds findings to the tracks, and reports whether one of them was new.
func (i *Index) AddFindings(findings Findings) (hasChanged bool) {
	for streamIndex, track := range i.Tracks {
		for _, cue := range findings.LongCues[streamIndex] {
			if track.Subtitles.AwaitsLongCues && !slices.Contains(track.Subtitles.LongCues, cue) {
				track.Subtitles.LongCues, hasChanged = append(track.Subtitles.LongCues, cue), true
			}
		}
		if !track.IsDisplaced && slices.Contains(findings.DisplacedStreams, streamIndex) {
			track.IsDisplaced, hasChanged = true, true
		}
		i.Tracks[streamIndex] = track
	}
	return hasChanged
}

// Complete adds the findings of all blocks, so that no search assumes anything. It marks only audio that a search would miss.
func (i *Index) Complete(
	reader *container.Reader, loadPage container.PageLoader, description *media.Description, findings Findings,
) (err error) {
	findings.DisplacedStreams = slices.DeleteFunc(findings.DisplacedStreams, func(streamIndex int) bool {
		ordinal := slices.IndexFunc(description.Audio, func(audio *media.Audio) bool { return audio.Index == streamIndex })
		mayAssume, searchErr := i.MayAssumeGap(reader, loadPage, &description.Audio[ordinal].Stream)
		err = cmp.Or(err, searchErr)
		return !mayAssume && searchErr == nil
	})
	i.AddFindings(findings)
	for streamIndex, track := range i.Tracks {
		if track.Subtitles.AwaitsLongCues = false; track.Subtitles.CuePage != nil && err == nil {
			track.Subtitles.LongCues, err = i.listUnindexedSubtitles(loadPage, track.Subtitles, findings.subtitles[streamIndex])
		}
		i.Tracks[streamIndex] = track
	}
	return err
}
