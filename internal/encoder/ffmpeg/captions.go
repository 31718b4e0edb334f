package ffmpeg

import (
	"context"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
)

// CEA-608 is a stream of commands, so the decoder needs the samples around a time range too.
const (
	// captionMargin is always read. It covers the loading of a caption and the 16 s after which a television erases it.
	captionMargin = 32 * time.Second
	// captionContextPairCount is the number of byte pairs, other than padding, in three captions of four full rows.
	captionContextPairCount = 256
	// Beyond captionMargin, samples are read while either limit holds, because a track can be padding throughout.
	maxCaptionContextSamples, maxCaptionContextBytes = 64, 64 << 20
	maxCaptionBytes                                  = 4 << 20
)

// Commands of CEA-608 channel 1.
const (
	rollUpTwoRows, rollUpFourRows, resumeDirectCaptioning, carriageReturn = 0x1425, 0x1427, 0x1429, 0x142D
	eraseDisplayedMemory, eraseNonDisplayedMemory, endOfCaption           = 0x142C, 0x142E, 0x142F
)

// listCaptionPairs returns the byte pairs in the atoms of packet, without parity bits and padding.
func listCaptionPairs(packet []byte) (pairs []uint16) {
	const headerBytes, parityMask = 8, 0x7F7F
	for len(packet) >= headerBytes {
		size := min(max(int(binary.BigEndian.Uint32(packet)), headerBytes), len(packet))
		for offset := headerBytes; offset+2 <= size; offset += 2 {
			if pair := binary.BigEndian.Uint16(packet[offset:]) & parityMask; pair != 0 {
				pairs = append(pairs, pair)
			}
		}
		packet = packet[size:]
	}
	return pairs
}

// isCaptionContextComplete takes the pairs that a search in direction has found, nearest first.
func isCaptionContextComplete(pairs []uint16, direction int) bool {
	if len(pairs) >= captionContextPairCount {
		return true
	}
	pairs = slices.Compact(slices.Clone(pairs)) // Commands are usually sent twice.
	index := slices.Index(pairs, endOfCaption)
	if direction > 0 {
		return index >= 0 || slices.Contains(pairs, eraseDisplayedMemory) || slices.Contains(pairs, carriageReturn)
	}
	if index < 0 {
		return hasAllDisplayedRows(pairs)
	}
	earlier := pairs[index+1:]
	return slices.Contains(earlier, eraseNonDisplayedMemory) || slices.Contains(earlier, endOfCaption)
}

// hasAllDisplayedRows reports whether pairs select roll-up or paint-on mode, and erase or scroll out all earlier text.
func hasAllDisplayedRows(pairs []uint16) bool {
	const maxRowCount = 4
	var rowCount int
	var hasMode bool
	for _, pair := range pairs {
		hasMode = hasMode || pair == resumeDirectCaptioning || pair >= rollUpTwoRows && pair <= rollUpFourRows
		if pair == carriageReturn {
			rowCount++
		}
	}
	return hasMode && (rowCount > maxRowCount || slices.Contains(pairs, eraseDisplayedMemory))
}

// listCaptionSamples reads only the index.
func (r *titleReader) listCaptionSamples(stream *media.Stream) (*container.Excerpt, error) {
	return r.data.getIndex().FindExcerpt(container.NewReader(r.source), r.loadPage, media.TimeRange{
		Stream: stream, Kind: segment.KindSubtitles, Start: stream.Start - captionMargin, End: stream.End + captionMargin,
	})
}

// findCaptionContextBound returns the timestamp up to which track must be decoded for the captions at instant.
// direction is -1 for earlier samples, and 1 for later ones.
func (r *titleReader) findCaptionContextBound(
	track *container.Excerpt, instant time.Duration, direction int,
) (time.Duration, error) {
	samples, reader := track.Samples, container.NewReader(r.source)
	getTime := func(index int) time.Duration { return track.Timescale.ConvertToDuration(samples[index].PTS) }
	first := sort.Search(len(samples), func(index int) bool { return getTime(index) > instant }) + min(direction, 0)
	margin := captionMargin
	var pairs []uint16
	for index := first; index >= 0 && index < len(samples) && !isCaptionContextComplete(pairs, direction); index += direction {
		if (index-first)*direction >= maxCaptionContextSamples &&
			(samples[index].Offset-samples[first].Offset)*int64(direction) > maxCaptionContextBytes {
			break
		}
		reader.PlanReads(samples[index])
		packet, err := track.ReadPayload(reader, samples[index])
		if err != nil {
			return 0, err
		}
		if found := listCaptionPairs(packet); found != nil {
			if direction < 0 {
				slices.Reverse(found)
			}
			pairs, margin = append(pairs, found...), max(margin, (getTime(index)-instant).Abs()+time.Second)
		}
	}
	return instant + time.Duration(direction)*margin, nil
}

// decodeCaptions returns at least the captions that overlap timeRange, in media time.
func (r *titleReader) decodeCaptions(
	ctx context.Context, runner *process.Runner, timeRange media.TimeRange,
) ([]subtitles.Cue, error) {
	track, err := r.listCaptionSamples(timeRange.Stream)
	if err != nil {
		return nil, err
	}
	if timeRange.Start, err = r.findCaptionContextBound(track, timeRange.Start, -1); err != nil {
		return nil, err
	}
	if timeRange.End, err = r.findCaptionContextBound(track, timeRange.End, 1); err != nil {
		return nil, err
	}
	reader := container.NewReader(r.source)
	excerpt, err := r.data.getIndex().FindExcerpt(reader, r.loadPage, timeRange)
	if err != nil || len(excerpt.Samples) == 0 {
		return nil, err
	}
	in := input.NewExcerptInput(excerpt, reader, timeRange, func([]byte) bool { return false })
	command := process.Command{
		Arguments: slices.Concat([]string{"-copyts"}, in.Command.Arguments, []string{"-f", "srt", "pipe:1"}), Feed: in.Command.Feed,
	}
	output, err := runner.ReadOutput(ctx, command, maxCaptionBytes)
	if err != nil || len(output) == 0 {
		return nil, err
	}
	cues, err := subtitles.ParseCaptions(output)
	shift := in.TimestampOffset - r.data.Description.Origin
	for index, cue := range cues {
		cues[index].Start, cues[index].End = cue.Start+shift, cue.End+shift
	}
	return cues, err
}

// checkLongCaptions finds captions that outlast captionMargin. In a large source, it decodes only around gaps between samples.
func (r *review) checkLongCaptions(ctx context.Context) error {
	for _, stream := range r.current.data.Description.Subtitles {
		if stream.Codec != subtitles.CodecCEA608 || r.current.data.Passages != nil {
			continue
		}
		track, err := r.current.listCaptionSamples(stream)
		if err != nil {
			return classifyReviewError(err)
		}
		timeRanges := []media.TimeRange{{Stream: stream, Start: stream.Start, End: stream.End}}
		if r.current.source.Size() > maxFullReviewBytes {
			timeRanges = nil
			for _, sample := range track.Samples {
				start := track.Timescale.ConvertToDuration(sample.PTS)
				if track.Timescale.ConvertToDuration(sample.Duration) > captionMargin {
					timeRanges = append(timeRanges, media.TimeRange{Stream: stream, Start: start, End: start})
				}
			}
		}
		for _, timeRange := range timeRanges {
			timeRange.Kind = segment.KindSubtitles
			cues, err := r.current.decodeCaptions(ctx, r.runner, timeRange)
			if err != nil {
				return classifyReviewError(err)
			} else if slices.ContainsFunc(cues, func(cue subtitles.Cue) bool { return cue.End-cue.Start > captionMargin }) {
				return newDefect("a caption of stream %d was missing after its first %s", stream.Index, captionMargin)
			}
		}
	}
	return nil
}
