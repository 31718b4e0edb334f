package ffmpeg

import (
	"context"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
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
	// A track can be padding throughout, so a search ends after captionMargin, maxCaptionContextSamples and the read budget.
	maxCaptionContextSamples = 64
	maxCaptionBytes          = 4 << 20
	// captionHeaderBytes is the size of the atom header before the pairs of a sample.
	captionHeaderBytes = 8
)

// Commands of CEA-608 channel 1.
const (
	rollUpTwoRows, rollUpFourRows, resumeDirectCaptioning, carriageReturn = 0x1425, 0x1427, 0x1429, 0x142D
	eraseDisplayedMemory, eraseNonDisplayedMemory, endOfCaption           = 0x142C, 0x142E, 0x142F
	resumeCaptionLoading                                                  = 0x1420
)

// minTextPair is the lowest pair that starts with a character.
const minTextPair = 0x2000

func isCaptionMode(pair uint16) bool {
	return pair == resumeCaptionLoading || pair == resumeDirectCaptioning || pair >= rollUpTwoRows && pair <= rollUpFourRows
}

// listCaptionPairs returns the byte pairs in the atoms of packet, without parity bits and padding.
func listCaptionPairs(packet []byte) (pairs []uint16) {
	const parityMask = 0x7F7F
	for len(packet) >= captionHeaderBytes {
		size := min(max(int(binary.BigEndian.Uint32(packet)), captionHeaderBytes), len(packet))
		for offset := captionHeaderBytes; offset+2 <= size; offset += 2 {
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
		hasMode = hasMode || isCaptionMode(pair) && pair != resumeCaptionLoading
		if pair == carriageReturn {
			rowCount++
		}
	}
	return hasMode && (rowCount > maxRowCount || slices.Contains(pairs, eraseDisplayedMemory))
}

// listCaptionSamples reads only the index.
func (r *titleReader) listCaptionSamples(stream *media.Stream) (*container.Excerpt, error) {
	return r.Data.GetIndex().FindExcerpt(container.NewReader(r.Source), r.LoadPage, media.TimeRange{
		Stream: stream, Kind: segment.KindSubtitles, Start: stream.Start - captionMargin, End: stream.End + captionMargin,
	})
}

// exceedsCaptionSearch reports whether a search that starts at one of two indexes of samples ends before the other.
func exceedsCaptionSearch(samples []container.Sample, earlier, later int) bool {
	return later-earlier >= maxCaptionContextSamples && samples[later].Offset-samples[earlier].Offset > container.ReadBudgetBytes
}

// searchCaptionPairs calls isComplete with the pairs of each sample of track from index first on, other than padding, until
// that returns true. direction is -1 for earlier samples and reversed pairs, and 1 for later ones.
func (r *titleReader) searchCaptionPairs(
	track *container.Excerpt, first, direction int, isLimited bool,
	isComplete func(instant time.Duration, pairs []uint16) bool,
) (hasReachedLimit bool, _ error) {
	samples, reader := track.Samples, container.NewReader(r.Source)
	for index := first; index >= 0 && index < len(samples); index += direction {
		if isLimited && exceedsCaptionSearch(samples, min(first, index), max(first, index)) &&
			track.Timescale.ConvertToDuration(samples[index].PTS-samples[first].PTS).Abs() > captionMargin {
			return true, nil
		}
		reader.PlanReads(samples[index])
		packet, err := track.ReadPayload(reader, samples[index])
		if err != nil {
			return false, err
		}
		pairs := listCaptionPairs(packet)
		if direction < 0 {
			slices.Reverse(pairs)
		}
		if pairs != nil && isComplete(track.Timescale.ConvertToDuration(samples[index].PTS), pairs) {
			break
		}
	}
	return false, nil
}

// findSampleAfter returns the index of the first sample of track that follows instant.
func findSampleAfter(track *container.Excerpt, instant time.Duration) int {
	return sort.Search(len(track.Samples), func(index int) bool {
		return track.Timescale.ConvertToDuration(track.Samples[index].PTS) > instant
	})
}

// findCaptionContextBound returns the timestamp up to which track must be decoded, in direction, for the captions at instant.
func (r *titleReader) findCaptionContextBound(
	track *container.Excerpt, instant time.Duration, direction int,
) (time.Duration, error) {
	first, margin := findSampleAfter(track, instant)+min(direction, 0), captionMargin
	var pairs []uint16
	addPairs := func(sampleTime time.Duration, found []uint16) bool {
		pairs, margin = append(pairs, found...), max(margin, (sampleTime-instant).Abs()+time.Second)
		return isCaptionContextComplete(pairs, direction)
	}
	hasReachedLimit, err := r.searchCaptionPairs(track, first, direction, true, addPairs)
	if hasReachedLimit && direction < 0 {
		r.assumeSearchIsComplete("the captions", instant-r.Data.Description.Origin)
	} else if hasReachedLimit && r.mayShowCaption(track, instant) {
		r.assumeSearchIsComplete("the end of a caption", math.MaxInt64)
	}
	return instant + time.Duration(direction)*margin, err
}

// mayShowCaption is false if the last pair up to instant that changes the display erases it.
func (r *titleReader) mayShowCaption(track *container.Excerpt, instant time.Duration) bool {
	var last uint16
	findChange := func(_ time.Duration, pairs []uint16) bool {
		if index := slices.IndexFunc(pairs, func(pair uint16) bool {
			return pair == eraseDisplayedMemory || pair == endOfCaption || pair >= minTextPair
		}); index >= 0 {
			last = pairs[index]
		}
		return last != 0
	}
	hasReachedLimit, err := r.searchCaptionPairs(track, findSampleAfter(track, instant)-1, -1, true, findChange)
	return hasReachedLimit || err != nil || last != 0 && last != eraseDisplayedMemory
}

// findCaptionMode returns the latest mode command up to instant, or 0. If that is beyond the limits
// of a search, it returns the latest one in distant, or else the first one of track.
func (r *titleReader) findCaptionMode(
	track *container.Excerpt, distant reader.DistantCaptions, instant time.Duration,
) (mode uint16, _ error) {
	hasMode := func(_ time.Duration, pairs []uint16) bool {
		if index := slices.IndexFunc(pairs, isCaptionMode); index >= 0 {
			mode = pairs[index]
		}
		return mode != 0
	}
	earlier := *track
	earlier.Samples = track.Samples[:findSampleAfter(track, instant)]
	hasReachedLimit, err := r.searchCaptionPairs(&earlier, len(earlier.Samples)-1, -1, true, hasMode)
	if hasReachedLimit {
		r.assumeSearchIsComplete("the mode of the captions", instant-r.Data.Description.Origin)
		if stored := distant.FindMode(instant); stored != 0 {
			return stored, nil
		}
		_, err = r.searchCaptionPairs(&earlier, 0, 1, true, hasMode)
	}
	return mode, err
}

// prependCaptionMode makes excerpt start with the mode command of track, if the captions from instant on inherit that.
func (r *titleReader) prependCaptionMode(
	track, excerpt *container.Excerpt, distant reader.DistantCaptions, instant time.Duration,
) error {
	var inheritsMode bool
	_, err := r.searchCaptionPairs(excerpt, 0, 1, false, func(sampleTime time.Duration, pairs []uint16) bool {
		if slices.ContainsFunc(pairs, isCaptionMode) {
			inheritsMode = inheritsMode && sampleTime > instant
			return true
		}
		inheritsMode = inheritsMode || slices.Max(pairs) >= minTextPair
		return false
	})
	if !inheritsMode || err != nil {
		return err
	}
	mode, err := r.findCaptionMode(track, distant, instant)
	excerpt.RepairPacket = func(packet []byte) []byte {
		if mode == 0 || len(packet) < captionHeaderBytes {
			return packet
		}
		packet = slices.Concat(packet[:captionHeaderBytes], addOddParity(mode), packet[captionHeaderBytes:])
		binary.BigEndian.PutUint32(packet, binary.BigEndian.Uint32(packet)+2)
		mode = 0
		return packet
	}
	return err
}

func addOddParity(pair uint16) []byte {
	data := binary.BigEndian.AppendUint16(nil, pair)
	for index, value := range data {
		data[index] |= byte(1-bits.OnesCount8(value)%2) << 7
	}
	return data
}

// decodeCaptions returns at least the captions that overlap timeRange, in media time.
func (r *titleReader) decodeCaptions(
	ctx context.Context, runner *process.Runner, timeRange media.TimeRange,
) ([]subtitles.Cue, error) {
	track, err := r.listCaptionSamples(timeRange.Stream)
	if err != nil {
		return nil, err
	}
	shown, distant := timeRange, r.Data.DistantCaptions[timeRange.Stream.Index]
	if timeRange.Start, err = r.findCaptionContextBound(track, shown.Start, -1); err != nil {
		return nil, err
	}
	if timeRange.End, err = r.findCaptionContextBound(track, timeRange.End, 1); err != nil {
		return nil, err
	}
	extendTimeRange(distant, &timeRange, shown)
	reader := container.NewReader(r.Source)
	excerpt, err := r.Data.GetIndex().FindExcerpt(reader, r.LoadPage, timeRange)
	if err != nil || len(excerpt.Samples) == 0 {
		return nil, err
	} else if err := r.prependCaptionMode(track, excerpt, distant, shown.Start); err != nil {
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
	shift := in.TimestampOffset - r.Data.Description.Origin
	for index, cue := range cues {
		cues[index].Start, cues[index].End = cue.Start+shift, cue.End+shift
	}
	return cues, err
}
