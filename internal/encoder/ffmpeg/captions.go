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
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/cea608"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
)

const maxCaptionBytes = 4 << 20

// listCaptionSamples reads only the index.
func (r *titleReader) listCaptionSamples(stream *media.Stream) (*container.Excerpt, error) {
	return r.Data.GetIndex().FindExcerpt(container.NewReader(r.Source), r.LoadPage, media.TimeRange{
		Stream: stream, Kind: segment.KindSubtitles, Start: stream.Start - cea608.Margin, End: stream.End + cea608.Margin,
	})
}

// searchCaptionPairs calls isComplete with the pairs of each sample of track from index first on, other than padding, until
// that returns true. direction is -1 for earlier samples and reversed pairs, and 1 for later ones.
func (r *titleReader) searchCaptionPairs(
	track *container.Excerpt, first, direction int, isLimited bool,
	isComplete func(instant time.Duration, pairs []uint16) bool,
) (hasReachedLimit bool, _ error) {
	samples, reader := track.Samples, container.NewReader(r.Source)
	for index := first; index >= 0 && index < len(samples); index += direction {
		if isLimited && cea608.ExceedsSearch(samples, min(first, index), max(first, index)) &&
			track.Timescale.ConvertToDuration(samples[index].PTS-samples[first].PTS).Abs() > cea608.Margin {
			return true, nil
		}
		reader.PlanReads(samples[index])
		packet, err := track.ReadPayload(reader, samples[index])
		if err != nil {
			return false, err
		}
		pairs := cea608.ListPairs(packet)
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
	first, margin := findSampleAfter(track, instant)+min(direction, 0), cea608.Margin
	var pairs []uint16
	addPairs := func(sampleTime time.Duration, found []uint16) bool {
		pairs, margin = append(pairs, found...), max(margin, (sampleTime-instant).Abs()+time.Second)
		return cea608.IsContextComplete(pairs, direction)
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
			return pair == cea608.EraseDisplayedMemory || pair == cea608.EndOfCaption || pair >= cea608.MinTextPair
		}); index >= 0 {
			last = pairs[index]
		}
		return last != 0
	}
	hasReachedLimit, err := r.searchCaptionPairs(track, findSampleAfter(track, instant)-1, -1, true, findChange)
	return hasReachedLimit || err != nil || last != 0 && last != cea608.EraseDisplayedMemory
}

// findCaptionMode returns the latest mode command up to instant, or 0. If that is beyond the limits
// of a search, it returns the latest one in distant, or else the first one of track.
func (r *titleReader) findCaptionMode(
	track *container.Excerpt, distant cea608.Distant, instant time.Duration,
) (mode uint16, _ error) {
	hasMode := func(_ time.Duration, pairs []uint16) bool {
		if index := slices.IndexFunc(pairs, cea608.IsMode); index >= 0 {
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
	track, excerpt *container.Excerpt, distant cea608.Distant, instant time.Duration,
) error {
	var inheritsMode bool
	_, err := r.searchCaptionPairs(excerpt, 0, 1, false, func(sampleTime time.Duration, pairs []uint16) bool {
		if slices.ContainsFunc(pairs, cea608.IsMode) {
			inheritsMode = inheritsMode && sampleTime > instant
			return true
		}
		inheritsMode = inheritsMode || slices.Max(pairs) >= cea608.MinTextPair
		return false
	})
	if !inheritsMode || err != nil {
		return err
	}
	mode, err := r.findCaptionMode(track, distant, instant)
	excerpt.RepairPacket = func(packet []byte) []byte {
		if mode == 0 || len(packet) < cea608.HeaderBytes {
			return packet
		}
		packet = slices.Concat(packet[:cea608.HeaderBytes], addOddParity(mode), packet[cea608.HeaderBytes:])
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
	distant.ExtendTimeRange(&timeRange, shown)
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
