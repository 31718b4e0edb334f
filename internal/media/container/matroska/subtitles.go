package matroska

import (
	"bytes"
	"cmp"
	"compress/bzip2"
	"compress/zlib"
	"fmt"
	"io"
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
	// clusterHeadBytes is the part of a cluster that is loaded before the search for a block in it starts.
	clusterHeadBytes = 2 << 20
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
}

// describeSubtitleTrack also corrects stream.Codec from the TrackEntry entry.
func (m *Metadata) describeSubtitleTrack(stream *media.Stream, entry element, pages *container.Pages) (track SubtitleTrack) {
	if bytes.HasPrefix(entry.findChild(idCodecID), []byte("S_TEXT/WEBVTT")) {
		stream.Codec = subtitles.CodecText
	}
	// The format requires no cue point for a subtitle. ffmpeg writes one for each, which holds while the checksum
	// of its cues matches. The statistics of other muxers state the number of blocks.
	page := m.encodeCues(entry.getInteger(idTrackNumber))
	cueCount := len(slices.DeleteFunc(slices.Collect(container.DecodeSamples(page)),
		func(cue container.Sample) bool { return cue.Duration == 0 }))
	isCounted := m.listTrackTags(entry)["NUMBER_OF_FRAMES"] == strconv.Itoa(cueCount)
	if cueCount > 0 && (isCounted || strings.HasPrefix(m.elements[idInfo].getText(idMuxingApp), "Lavf")) {
		track.CuePage = new(pages.AddPages(page))
	}
	track.AwaitsLongCues = m.fileSize > container.SearchBytes && subtitles.IsSupportedCodec(stream.Codec) &&
		(track.CuePage == nil || !isCounted && !m.elements[idCues].hasValidChecksum())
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

// findSubtitleExcerpt returns the blocks that start in timeRange, and the earlier ones that can last into it.
func (i *Index) findSubtitleExcerpt(
	reader *container.Reader, loadPage container.PageLoader, timeRange media.TimeRange,
) (*container.Excerpt, error) {
	track := i.Tracks[timeRange.Stream.Index]
	search := subtitleSearch{
		index: i, reader: reader, trackNumber: track.Number, knownTimes: map[int64]bool{},
		start: i.Timescale.ConvertToTicks(timeRange.Start - subtitleMargin), end: i.Timescale.ConvertToTicks(timeRange.End),
	}
	offset, err := i.findCluster(reader, loadPage, search.start)
	if err == nil && track.Subtitles.CuePage != nil {
		var page []byte
		if page, err = loadPage(*track.Subtitles.CuePage); err == nil && timeRange.IsSample {
			err = search.addListedBlocks(page)
		} else if err == nil {
			err = search.addIndexedBlocks(page, offset)
		}
	}
	if err == nil && (track.Subtitles.CuePage == nil || track.Subtitles.AwaitsLongCues) {
		var isComplete bool
		if isComplete, err = search.addUnindexedBlocks(offset); !isComplete && i.OnSearchLimit != nil {
			i.OnSearchLimit(timeRange)
		}
	}
	for _, cue := range track.Subtitles.LongCues {
		if cue.PTS <= search.end && cue.PTS+cue.Duration > search.start {
			search.samples = append(search.samples, cue)
		}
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
	for cue := range container.DecodeSamples(page) {
		if err == nil && cue.PTS <= s.end && cue.PTS+cue.Duration > s.start && !s.knownTimes[cue.PTS] {
			err = s.addBlocksUntil(cue.Offset, cue.PTS, func(sample container.Sample) bool {
				return !s.knownTimes[cue.PTS] && sample.Offset-cue.Offset < container.SearchBytes
			})
		}
	}
	return err
}

// addListedBlocks is addIndexedBlocks without the clusters between the cue points, and the ends of their own.
func (s *subtitleSearch) addListedBlocks(page []byte) (err error) {
	cues := slices.DeleteFunc(slices.Collect(container.DecodeSamples(page)), func(cue container.Sample) bool {
		return cue.PTS > s.end || cue.PTS+cue.Duration <= s.start
	})
	for index := range cues {
		cues[index].Size = min(clusterHeadBytes, s.reader.Size()-cues[index].Offset)
	}
	s.reader.PlanReads(cues...)
	for _, cue := range cues {
		if err == nil && !s.knownTimes[cue.PTS] {
			err = s.addBlocks(cue.Offset, func(sample container.Sample) bool {
				return !s.knownTimes[cue.PTS] && sample.Offset-cue.Offset < container.SearchBytes
			})
		}
	}
	return err
}

// addUnindexedBlocks reads up to container.SearchBytes in each direction from the cluster at offset.
// It reports whether it has reached the first cluster.
func (s *subtitleSearch) addUnindexedBlocks(offset int64) (isComplete bool, _ error) {
	isNear := func(sample container.Sample) bool { return sample.Offset-offset < container.SearchBytes }
	err := s.addBlocksUntil(offset, s.end, isNear)
	high := offset
	for err == nil && high > s.index.FirstCluster && offset-high < container.SearchBytes {
		var cluster container.Sample
		if cluster, err = s.index.findClusterBefore(s.reader, high, offset-high); err == nil {
			s.reader.PlanReads(container.Sample{Offset: cluster.Offset, Size: high - cluster.Offset})
			err = s.addBlocks(cluster.Offset, func(sample container.Sample) bool { return sample.Offset < high })
		}
		high = cluster.Offset
	}
	return high <= s.index.FirstCluster, err
}
