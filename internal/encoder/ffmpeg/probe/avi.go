package probe

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/dimora/playhead/internal/media"
)

// A seek in AVI starts at the earliest chunk that any stream needs. ffmpeg then counts the empty chunks of dropped frames
// between there and the next video packet twice, so all later timestamps are too high, unless it reads by the index.

// aviSeekCount is the number of seeks that HasShiftedAVISeeks compares.
const aviSeekCount = 64

// listDecodeTimes returns the DTS of the video packets in readIntervals by their offset.
func (s Scanner) listDecodeTimes(ctx context.Context, readIntervals string, readsByIndex bool) (map[int64]time.Duration, error) {
	times, arguments := map[int64]time.Duration{}, []string{"-read_intervals", readIntervals, "-show_entries", "packet=dts_time,pos"}
	if readsByIndex {
		arguments = append(arguments, "-fflags", media.IndexedReadFlag)
	}
	return times, s.scanVideo(ctx, func(packet scanRecord) {
		offset, err := strconv.ParseInt(packet.getField("pos"), 10, 64)
		if instant, hasTime := packet.getTime("dts_time"); hasTime && err == nil {
			times[offset] = instant
		}
	}, arguments...)
}

// CheckAVIIndex sets Video.ReadsByIndex if the index reaches the last packet, and then corrects the end of the video.
// Otherwise it sets Stream.HasUnreliableSeeks if a seek gives wrong timestamps.
func (s Scanner) CheckAVIIndex(ctx context.Context) error {
	video := s.Description.Video
	if s.Description.Format != "avi" || len(s.Description.Listed) < 2 {
		return nil
	}
	tail := fmt.Sprintf("%f%%", max(video.End-tailLengths[0], 0).Seconds())
	counted, err := s.listDecodeTimes(ctx, tail, false)
	if err != nil || len(counted) == 0 {
		return err
	}
	indexed, err := s.listDecodeTimes(ctx, tail, true)
	lastOffset := slices.Max(slices.Collect(maps.Keys(counted)))
	if lastTime, isIndexed := indexed[lastOffset]; isIndexed {
		if video.ReadsByIndex = true; lastTime != counted[lastOffset] {
			video.End = min(video.End, lastTime+video.SourceFrameDuration)
		}
	} else if err == nil && !video.HasUnreliableSeeks {
		video.HasUnreliableSeeks, err = s.HasShiftedAVISeeks(ctx)
	}
	return err
}

// HasShiftedAVISeeks reports whether one of a sample of seeks gives wrong timestamps without Video.ReadsByIndex.
func (s Scanner) HasShiftedAVISeeks(ctx context.Context) (bool, error) {
	readIntervals := formatPositions(s.Description.Video.ListSampleTimes(aviSeekCount), 1)
	counted, err := s.listDecodeTimes(ctx, readIntervals, false)
	if err != nil {
		return false, err
	}
	indexed, err := s.listDecodeTimes(ctx, readIntervals, true)
	for offset, instant := range indexed {
		if countedTime, isCounted := counted[offset]; isCounted && countedTime != instant {
			return true, nil
		}
	}
	return false, err
}
