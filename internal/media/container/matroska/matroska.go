// Package matroska indexes Matroska and WebM files, with or without cues.
package matroska

import (
	"cmp"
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
	// DeclaredEnd is container.OutlierRepair.DeclaredEnd.
	DeclaredEnd int64 `json:",omitempty"`
	// CuePage holds the times and cluster offsets of keyframes. It is nil if the file has no cues.
	CuePage *uint32 `output:"-"`
	// HasVFWPresentationTimes means that ffmpeg would take the video's timestamps for decode times.
	HasVFWPresentationTimes bool `json:",omitempty"`
	// Tracks is keyed by ffmpeg's stream index.
	Tracks map[int]Track
	// Gaps, if set, is shared by the jobs of the title version.
	Gaps *GapCache `json:"-"`
	// OnSearchLimit, if set, is called when a search for audio or subtitles ends at its limit, and so assumes
	// that the bytes beyond hold no block for timeRange. Only a read of those bytes can check that.
	OnSearchLimit func(timeRange media.TimeRange) `json:"-"`
}

// Track describes one track.
type Track struct {
	Number int64
	// HeaderPage holds the header for the muxer.
	HeaderPage uint32 `output:"-"`
	// EndOffset is an offset at or after which the track has no block, or 0 if none is known.
	EndOffset int64         `json:",omitempty" output:"-"`
	PCM       *PCMTrack     `json:",omitempty"`
	Subtitles SubtitleTrack `json:",omitzero"`
	// IsDisplaced means that a search must not take the absence of blocks for a gap: see Findings.
	IsDisplaced bool `json:",omitempty"`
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
	search := &trackSearch{index: i, reader: reader, loadPage: loadPage, timeRange: timeRange}
	samples, err := search.findSamples()
	if err != nil {
		return nil, err
	}
	excerpt := &container.Excerpt{
		Samples: samples, NextKeyframe: search.selection.FindNextKeyframe(), FollowingSamples: search.selection.GetFollowingSamples(),
		HasOutlier: search.hasOutlier, Timescale: i.Timescale, PayloadOffset: flagsBytes,
	}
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

// findCluster returns the offset of a cluster at or shortly before ticks, or of the first cluster.
// The blocks of a given track for that time can lie anywhere: see trackSearch.
func (i *Index) findCluster(reader *container.Reader, loadPage container.PageLoader, ticks int64) (int64, error) {
	if i.CuePage == nil {
		return bisectClusters(reader, i.FirstCluster, reader.Size(), func(cluster container.Sample, _ int64) (bool, error) {
			return cluster.PTS <= ticks, nil
		})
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

// findClusterBefore returns the offset and time of a cluster about distance bytes before endOffset, or of the first cluster.
func (i *Index) findClusterBefore(reader *container.Reader, endOffset, distance int64) (container.Sample, error) {
	for distance = max(distance, searchBytes); endOffset-distance > i.FirstCluster; distance *= 2 {
		if cluster, err := searchCluster(reader, endOffset-distance, endOffset); err != nil || cluster.Offset < endOffset {
			return cluster, err
		}
	}
	return container.Sample{Offset: i.FirstCluster}, nil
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
