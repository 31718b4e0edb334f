package matroska

import (
	"bytes"
	"cmp"
	"compress/bzip2"
	"compress/zlib"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
)

const (
	// subtitleMargin bounds the distance between a subtitle block and the other tracks' blocks of the same time.
	subtitleMargin = time.Second
	// minScanBytes and maxScanBytes bound the search before a time range in a track without cue points.
	minScanBytes     = 32 << 20
	maxScanBytes     = 256 << 20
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
	// CuePage holds the time, duration and cluster offset of each block. It is nil if the muxer did not index them.
	CuePage *uint32
	// Compression is the ContentCompression element, or nil.
	Compression []byte
}

// describeSubtitleTrack also corrects stream.Codec from the TrackEntry entry.
func (m *Metadata) describeSubtitleTrack(stream *media.Stream, entry element, pages *container.Pages) (track SubtitleTrack) {
	if bytes.HasPrefix(entry.findChild(idCodecID), []byte("S_TEXT/WEBVTT")) {
		stream.Codec = subtitles.CodecText
	}
	if page := m.encodeCues(entry.getInteger(idTrackNumber)); len(page) > 0 {
		track.CuePage = new(pages.AddPages(page))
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
	search := subtitleSearch{index: i, reader: reader, loadPage: loadPage, trackNumber: track.Number}
	start := i.Timescale.ConvertToTicks(timeRange.Start - subtitleMargin)
	offset, err := i.findCluster(reader, loadPage, start)
	if err == nil {
		err = search.addBlocks(offset, i.Timescale.ConvertToTicks(timeRange.End))
	}
	switch {
	case err != nil:
	case track.Subtitles.CuePage != nil:
		err = search.addIndexedBlocks(*track.Subtitles.CuePage, offset, start)
	default:
		err = search.addEarlierBlocks(offset, start)
	}
	slices.SortFunc(search.samples, func(a, b container.Sample) int { return cmp.Compare(a.Offset, b.Offset) })
	return &container.Excerpt{
		Samples: slices.Compact(search.samples), Timescale: i.Timescale, PayloadOffset: flagsBytes,
		Decompress: track.Subtitles.decompressPayload,
	}, err
}

// subtitleSearch collects blocks of one track, in any order and with duplicates. Times are in ticks.
type subtitleSearch struct {
	index       *Index
	reader      *container.Reader
	loadPage    container.PageLoader
	trackNumber int64
	samples     []container.Sample
}

// addBlocks adds the blocks from the cluster at offset up to the time end.
func (s *subtitleSearch) addBlocks(offset, end int64) error {
	scanEnd := end + s.index.Timescale.ConvertToTicks(subtitleMargin)
	return scanBlocks(s.reader, offset, func(trackNumber int64, sample container.Sample) bool {
		if trackNumber == s.trackNumber && sample.PTS <= end {
			s.samples = append(s.samples, sample)
		}
		return sample.PTS <= scanEnd
	})
}

// addIndexedBlocks adds the blocks before endOffset that last beyond start. Cue
// points can lack durations, so it also adds the latest block without one.
func (s *subtitleSearch) addIndexedBlocks(cuePage uint32, endOffset, start int64) error {
	page, err := s.loadPage(cuePage)
	var latest container.Sample
	for cue := range container.DecodeSamples(page) {
		if err != nil || cue.Offset >= endOffset {
			break
		}
		if latest = cue; cue.PTS+cue.Duration > start {
			err = s.addBlocks(cue.Offset, cue.PTS)
		}
	}
	if err == nil && latest.Offset > 0 && latest.Duration == 0 {
		err = s.addBlocks(latest.Offset, latest.PTS)
	}
	return err
}

// addEarlierBlocks reads backwards from the cluster at endOffset, until it has
// covered minScanBytes and found a block that precedes start.
func (s *subtitleSearch) addEarlierBlocks(endOffset, start int64) (err error) {
	isEarlier := func(sample container.Sample) bool { return sample.PTS < start }
	offset, end, step := endOffset, start, max(s.index.Timescale.ConvertToTicks(8*subtitleMargin), 1)
	for err == nil && end > 0 && offset > s.index.FirstCluster && endOffset-offset < maxScanBytes &&
		(endOffset-offset < minScanBytes || !slices.ContainsFunc(s.samples, isEarlier)) {
		if offset, err = s.index.findCluster(s.reader, s.loadPage, end-step); err == nil {
			err = s.addBlocks(offset, end)
		}
		end, step = end-step, 2*step
	}
	return err
}
