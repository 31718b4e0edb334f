// Package matroska indexes Matroska and WebM files, with or without cues.
package matroska

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// Index implements container.Index. Its JSON form is stored.
type Index struct {
	Timescale    container.Timescale
	FirstCluster int64
	// CuePage holds the times and cluster offsets of keyframes. It is nil if the file has no cues.
	CuePage *uint32
	// HasVFWPresentationTimes means that ffmpeg would take the video's timestamps for decode times.
	HasVFWPresentationTimes bool `json:",omitempty"`
	// Tracks is keyed by ffmpeg's stream index.
	Tracks map[int]Track
}

// Track describes one track.
type Track struct {
	Number int64
	// HeaderPage holds the header for the muxer.
	HeaderPage uint32
	PCM        *PCMTrack     `json:",omitempty"`
	Subtitles  SubtitleTrack `json:",omitzero"`
}

// HasStream implements container.Index.
func (i *Index) HasStream(streamIndex int) bool { return i.Tracks[streamIndex].Number != 0 }

// ListPages implements container.Index.
func (i *Index) ListPages(streamIndex int, _ time.Duration) []uint32 {
	header := i.Tracks[streamIndex].HeaderPage
	return slices.Compact([]uint32{header, *cmp.Or(i.CuePage, &header)})
}

// FindExcerpt implements container.Index.
func (i *Index) FindExcerpt(
	reader *container.Reader, loadPage container.PageLoader, timeRange media.TimeRange,
) (*container.Excerpt, error) {
	track := i.Tracks[timeRange.Stream.Index]
	if timeRange.Kind == segment.KindSubtitles {
		return i.findSubtitleExcerpt(reader, loadPage, timeRange)
	}
	if track.PCM != nil {
		timeRange.Start, timeRange.End = timeRange.Start-pcmMargin, timeRange.End+pcmMargin
	}
	samples, err := i.findSamples(reader, loadPage, timeRange)
	if err != nil {
		return nil, err
	}
	excerpt := &container.Excerpt{Samples: samples, Timescale: i.Timescale, PayloadOffset: flagsBytes}
	headerPage := track.HeaderPage
	if track.PCM != nil {
		if err := removeLacing(reader, excerpt); err != nil {
			return nil, err
		}
		track.PCM.refineTimestamps(excerpt)
		headerPage = track.PCM.HeaderPage
	}
	for _, sample := range samples {
		// ffmpeg discards negative timestamps. A shift by whole seconds adds no rounding error.
		seconds := math.Floor(excerpt.Timescale.ConvertToDuration(sample.PTS).Seconds())
		excerpt.TickOffset = min(excerpt.TickOffset, int64(math.Floor(seconds*float64(excerpt.Timescale))))
	}
	fileHeader, err := loadPage(headerPage)
	excerpt.Muxer = muxer{
		header: fileHeader, tickOffset: excerpt.TickOffset, samples: samples,
		blockPrefix: append(buildVarint(track.Number), make([]byte, blockTimestampBytes+flagsBytes-excerpt.PayloadOffset)...),
	}
	return excerpt, err
}

// findSamples scans from further and further before timeRange until it finds a keyframe in time.
func (i *Index) findSamples(
	reader *container.Reader, loadPage container.PageLoader, timeRange media.TimeRange,
) ([]container.Sample, error) {
	for margin := time.Duration(0); ; margin = max(4*margin, time.Second) {
		offset, err := i.findCluster(reader, loadPage, i.Timescale.ConvertToTicks(timeRange.Start-margin))
		if err != nil {
			return nil, err
		}
		reader.PlanReads(container.Sample{Offset: offset, Size: i.estimateScanEnd(loadPage, timeRange, reader.Size()) - offset})
		samples, err := i.selectSamples(reader, offset, timeRange)
		if err != nil {
			return nil, err
		}
		startsInTime := len(samples) > 0 && samples[0].PTS <= i.Timescale.ConvertToTicks(timeRange.Start)
		isExhausted := offset == i.FirstCluster || timeRange.Start-margin < -media.MaxInterleaveError ||
			timeRange.Kind == segment.KindAudio && margin > media.MaxInterleaveError
		if startsInTime || isExhausted {
			return samples, nil
		}
	}
}

// findCluster returns the offset of a cluster at or shortly before ticks, or of the first cluster.
func (i *Index) findCluster(reader *container.Reader, loadPage container.PageLoader, ticks int64) (int64, error) {
	if i.CuePage == nil {
		return bisectClusters(reader, i.FirstCluster, ticks)
	}
	page, err := loadPage(*i.CuePage)
	offset := i.FirstCluster
	for cue := range container.DecodeSamples(page) {
		if cue.PTS > ticks {
			break
		}
		offset = cue.Offset
	}
	return offset, err
}

// estimateScanEnd interpolates between the cues the offset at which selectSamples stops. It returns 0 without cues.
func (i *Index) estimateScanEnd(loadPage container.PageLoader, timeRange media.TimeRange, fileSize int64) int64 {
	// scanMargin covers container.MaxReorderDistance frames, and keyframeShare is a keyframe's share of the bytes of a GOP.
	const scanMargin, keyframeShare = 800 * time.Millisecond, 0.25
	if i.CuePage == nil {
		return 0
	}
	page, _ := loadPage(*i.CuePage) // findCluster has reported an error.
	ticks, previous := i.Timescale.ConvertToTicks(timeRange.End+scanMargin), container.Sample{Offset: i.FirstCluster}
	for cue := range container.DecodeSamples(page) {
		if cue.PTS > max(ticks, previous.PTS) {
			progress := float64(ticks-previous.PTS) / float64(cue.PTS-previous.PTS)
			return previous.Offset + int64(float64(cue.Offset-previous.Offset)*(keyframeShare+(1-keyframeShare)*progress))
		}
		previous = cue
	}
	return fileSize
}

func (i *Index) selectSamples(reader *container.Reader, offset int64, timeRange media.TimeRange) ([]container.Sample, error) {
	selection := container.Selection{
		Start: i.Timescale.ConvertToTicks(timeRange.Start), End: i.Timescale.ConvertToTicks(timeRange.End),
	}
	scanEnd := i.Timescale.ConvertToTicks(timeRange.End + media.MaxInterleaveError)
	expectedNumber := i.Tracks[timeRange.Stream.Index].Number
	err := scanBlocks(reader, offset, func(trackNumber int64, sample container.Sample) bool {
		// Not all muxers flag audio blocks, and only TrueHD cannot start at any of them.
		sample.IsKeyframe = sample.IsKeyframe || timeRange.Kind != segment.KindVideo && timeRange.Stream.Codec != "truehd"
		return (trackNumber != expectedNumber || selection.AddSample(sample)) && sample.PTS <= scanEnd
	})
	if errors.Is(err, container.ErrUnsupported) && len(selection.GetSamples()) > 0 {
		// ffmpeg would skip to the next cluster, and the filters would hide the loss.
		err = fmt.Errorf("%w: %s", container.ErrOverwritten, err.Error())
	}
	return selection.GetSamples(), err
}

// muxer implements container.Muxer with one cluster per sample.
type muxer struct {
	header []byte
	// blockPrefix holds the bytes of a block that precede its sample.
	blockPrefix []byte
	tickOffset  int64
	samples     []container.Sample
}

func (m muxer) BuildHeader() []byte { return slices.Clone(m.header) }

func (m muxer) BuildSampleHeader(index int, size int64) []byte {
	sample := m.samples[index]
	children := slices.Concat(
		buildElement(idTimestamp, buildInteger(sample.PTS-m.tickOffset)),
		buildElementHeader(idSimpleBlock, int64(len(m.blockPrefix))+size), m.blockPrefix)
	return append(buildElementHeader(idCluster, int64(len(children))+size), children...)
}
