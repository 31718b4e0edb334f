package matroska

import (
	"bytes"
	"cmp"
	"compress/bzip2"
	"compress/zlib"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
)

const (
	// subtitleMargin bounds the distance between a subtitle block and the other tracks' blocks of the same time.
	subtitleMargin   = time.Second
	maxSubtitleBytes = 1 << 20
)

// Values of ContentCompAlgo.
const (
	compressionZlib            = 0
	compressionBzip2           = 1
	compressionHeaderStripping = 3
)

// SubtitleTrack holds what is needed to read subtitle blocks without ffmpeg.
type SubtitleTrack struct {
	// CuePage holds the time, duration and cluster offset of each block. It is nil unless the muxer has indexed all.
	// With AwaitsLongCues, a later edit can have removed some.
	CuePage *uint32 `output:"-"`
	// LongCues holds the blocks that a search would miss, unless AwaitsLongCues: see Findings.
	LongCues       []container.Sample `json:",omitempty"`
	AwaitsLongCues bool               `json:",omitempty" output:"-"`
	// Compression is the ContentCompression element, or nil.
	Compression []byte
	// IsBitmap means that each block lasts until the next. CuePage is then nil with AwaitsLongCues.
	IsBitmap bool `json:",omitempty"`
	// BlockPage holds every block of a bitmap track, after a probe that has read them all.
	BlockPage *uint32 `json:",omitempty" output:"-"`
}

// describeSubtitleTrack also corrects stream.Codec from the TrackEntry entry.
func (m *Metadata) describeSubtitleTrack(stream *media.Stream, entry element, pages *container.Pages) (track SubtitleTrack) {
	if bytes.HasPrefix(entry.findChild(idCodecID), []byte("S_TEXT/WEBVTT")) {
		stream.Codec = subtitles.CodecText
	}
	// The format requires no cue point for a subtitle. ffmpeg writes one for each, which holds while the checksum
	// of its cues matches. The statistics of other muxers state the number of blocks.
	page := m.encodeCues(entry.getInteger(idTrackNumber))
	track.IsBitmap = subtitles.IsBitmapCodec(stream.Codec)
	cueCount := len(slices.DeleteFunc(slices.Collect(container.DecodeSamples(page)),
		func(cue container.Sample) bool { return cue.Duration == 0 && !track.IsBitmap }))
	isCounted := m.listTrackTags(entry)["NUMBER_OF_FRAMES"] == strconv.Itoa(cueCount)
	if cueCount > 0 && (isCounted || strings.HasPrefix(m.elements[idInfo].getText(idMuxingApp), "Lavf")) {
		track.CuePage = new(pages.AddPages(page))
	}
	track.AwaitsLongCues = m.fileSize > container.SearchBytes &&
		(track.CuePage == nil || !isCounted && !m.elements[idCues].hasValidChecksum())
	if track.IsBitmap && track.AwaitsLongCues {
		track.CuePage = nil
	}
	const blockScope = 1
	for encoding := range entry.findChild(idContentEncodings).listChildren(idContentEncoding) {
		if cmp.Or(encoding.getInteger(idContentEncodingScope), blockScope)&blockScope == 0 {
			continue
		}
		compression := encoding.findChild(idContentCompression)
		supportedAlgorithms := []int64{compressionZlib, compressionBzip2, compressionHeaderStripping}
		if compression == nil || track.Compression != nil ||
			!slices.Contains(supportedAlgorithms, compression.getInteger(idContentCompAlgo)) {
			stream.Codec += " with an unsupported content encoding"
		}
		track.Compression = compression
	}
	return track
}

// listUnindexedSubtitles returns those of blocks that outlast every cue point of their time in the CuePage of track.
func (i *Index) listUnindexedSubtitles(
	loadPage container.PageLoader, track SubtitleTrack, blocks []container.Sample,
) ([]container.Sample, error) {
	page, err := loadPage(*track.CuePage)
	durations := map[int64]int64{}
	for cue := range container.DecodeSamples(page) {
		durations[cue.PTS] = max(durations[cue.PTS], cue.Duration)
	}
	return slices.DeleteFunc(blocks, func(block container.Sample) bool {
		return block.Duration <= durations[block.PTS]+i.Timescale.ConvertToTicks(subtitleMargin/2)
	}), err
}

func (t SubtitleTrack) decompressPayload(payload []byte) (packet []byte, err error) {
	var reader io.Reader
	switch compression := element(t.Compression); {
	case compression == nil || compression.getInteger(idContentCompAlgo) == compressionHeaderStripping:
		return slices.Concat(compression.findChild(idContentCompSettings), payload), nil
	case compression.getInteger(idContentCompAlgo) == compressionBzip2:
		reader = bzip2.NewReader(bytes.NewReader(payload))
	default:
		reader, err = zlib.NewReader(bytes.NewReader(payload))
	}
	if err == nil {
		packet, err = io.ReadAll(io.LimitReader(reader, maxSubtitleBytes))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", container.ErrUnsupported, err)
	}
	return packet, nil
}

// ReadBlockAddition returns the first BlockAdditional that follows the block of sample in its group, or nil.
func ReadBlockAddition(reader *container.Reader, sample container.Sample) ([]byte, error) {
	const idBlockAdditions, idBlockMore, idBlockAdditional = 0x75A1, 0xA6, 0xA5
	for offset := sample.Offset + sample.Size; ; {
		data, err := reader.ReadAtMost(offset, maxHeaderBytes)
		next := parseHeader(data, offset)
		if err == nil && next.id == idBlockAdditions && next.size <= maxSubtitleBytes {
			data, err = reader.ReadRange(next.offset, next.size)
			return element(data).findChild(idBlockMore).findChild(idBlockAdditional), err
		} else if offset = next.getEnd(); err != nil || next.id != idBlockDuration && next.id != idReferenceBlock {
			return nil, err
		}
	}
}

// findSubtitleExcerpt returns the blocks that start in timeRange, and the earlier ones that can last into it.
// Those of a bitmap track are consecutive, and include the last one before timeRange.
func (i *Index) findSubtitleExcerpt(
	reader *container.Reader, loadPage container.PageLoader, timeRange media.TimeRange,
) (*container.Excerpt, error) {
	track := i.Tracks[timeRange.Stream.Index]
	search := subtitleSearch{
		index: i, reader: reader, trackNumber: track.Number, knownTimes: map[int64]bool{}, isBitmap: track.Subtitles.IsBitmap,
		start: i.Timescale.ConvertToTicks(timeRange.Start - subtitleMargin), end: i.Timescale.ConvertToTicks(timeRange.End),
	}
	isComplete, err := search.addTrackBlocks(track.Subtitles, loadPage)
	if !isComplete && i.OnSearchLimit != nil {
		i.OnSearchLimit(timeRange)
	}
	search.samples = append(search.samples, search.selectCurrent(slices.Clone(track.Subtitles.LongCues))...)
	if search.isBitmap {
		search.samples = search.selectCurrent(search.samples)
	}
	slices.SortFunc(search.samples, func(a, b container.Sample) int { return cmp.Compare(a.Offset, b.Offset) })
	return &container.Excerpt{
		Samples: slices.Compact(search.samples), Timescale: i.Timescale, PayloadOffset: flagsBytes,
		Decompress: track.Subtitles.decompressPayload,
	}, err
}

// subtitleSearch collects the blocks of one track up to the time end, in any order and with duplicates. Times are in ticks.
type subtitleSearch struct {
	index       *Index
	reader      *container.Reader
	trackNumber int64
	start, end  int64
	samples     []container.Sample
	// knownTimes holds the times of samples.
	knownTimes map[int64]bool
	isBitmap   bool
}

// selectCurrent returns those of blocks that can be shown between s.start and s.end.
func (s *subtitleSearch) selectCurrent(blocks []container.Sample) []container.Sample {
	latest := int64(math.MinInt64)
	for _, block := range blocks {
		if block.PTS <= s.start {
			latest = max(latest, block.PTS)
		}
	}
	return slices.DeleteFunc(blocks, func(block container.Sample) bool {
		return block.PTS > s.end || s.isBitmap && block.PTS < latest || !s.isBitmap && block.PTS+block.Duration <= s.start
	})
}

// addTrackBlocks reports false if its search has ended at its limit.
func (s *subtitleSearch) addTrackBlocks(track SubtitleTrack, loadPage container.PageLoader) (isComplete bool, _ error) {
	if track.BlockPage != nil {
		page, err := loadPage(*track.BlockPage)
		s.samples = slices.Collect(container.DecodeSamples(page))
		return true, err
	}
	offset, err := s.index.findCluster(s.reader, loadPage, s.start)
	if err == nil && track.CuePage != nil {
		var page []byte
		if page, err = loadPage(*track.CuePage); err == nil {
			err = s.addIndexedBlocks(page, offset)
		}
	}
	if err != nil || track.CuePage != nil && !track.AwaitsLongCues {
		return true, err
	}
	return s.addUnindexedBlocks(offset)
}

// addBlocks adds the blocks from the cluster at offset on, until the track has passed s.end or isNeeded is false for a block.
func (s *subtitleSearch) addBlocks(offset int64, isNeeded func(container.Sample) bool) error {
	return scanBlocks(s.reader, offset, func(trackNumber int64, sample container.Sample) bool {
		if trackNumber == s.trackNumber {
			if sample.PTS > s.end {
				return false
			}
			s.samples, s.knownTimes[sample.PTS] = append(s.samples, sample), true
		}
		return isNeeded(sample)
	})
}

// addBlocksUntil is addBlocks for as long as isPending is true, or the other tracks have not passed the time end.
func (s *subtitleSearch) addBlocksUntil(offset, end int64, isPending func(container.Sample) bool) error {
	scanEnd, laterCount := end+s.index.Timescale.ConvertToTicks(subtitleMargin), 0
	return s.addBlocks(offset, func(sample container.Sample) bool {
		if laterCount++; sample.PTS <= scanEnd {
			laterCount = 0
		}
		// A reordered frame is stored before its time, so one block proves nothing.
		return laterCount <= container.MaxReorderDistance || isPending(sample)
	})
}

// addIndexedBlocks adds the blocks after the cluster at offset, and those whose cue points in page last beyond s.start.
func (s *subtitleSearch) addIndexedBlocks(page []byte, offset int64) error {
	err := s.addBlocksUntil(offset, s.end, func(container.Sample) bool { return false })
	for _, cue := range s.selectCurrent(slices.Collect(container.DecodeSamples(page))) {
		if err == nil && !s.knownTimes[cue.PTS] {
			err = s.addBlocksUntil(cue.Offset, cue.PTS, func(sample container.Sample) bool {
				return !s.knownTimes[cue.PTS] && sample.Offset-cue.Offset < container.SearchBytes
			})
		}
	}
	return err
}

// addUnindexedBlocks reads up to container.SearchBytes in each direction from the cluster at offset.
// It reports whether it has reached the first cluster, or the block of a bitmap track that replaces all earlier ones.
func (s *subtitleSearch) addUnindexedBlocks(offset int64) (isComplete bool, _ error) {
	isNear := func(sample container.Sample) bool { return sample.Offset-offset < container.SearchBytes }
	err := s.addBlocksUntil(offset, s.end, isNear)
	high := offset
	hasAllBlocks := func() bool {
		return high <= s.index.FirstCluster ||
			s.isBitmap && slices.ContainsFunc(s.samples, func(block container.Sample) bool { return block.PTS <= s.start })
	}
	for err == nil && !hasAllBlocks() && offset-high < container.SearchBytes {
		var cluster container.Sample
		if cluster, err = s.index.findClusterBefore(s.reader, high, offset-high); err == nil {
			s.reader.PlanReads(container.Sample{Offset: cluster.Offset, Size: high - cluster.Offset})
			err = s.addBlocks(cluster.Offset, func(sample container.Sample) bool { return sample.Offset < high })
		}
		high = cluster.Offset
	}
	return hasAllBlocks(), err
}
