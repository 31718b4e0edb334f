package framegrid

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

// listTimes returns millisecond timestamps of passages that each last 10 s, at rates.
func listTimes(rates ...float64) (times []time.Duration) {
	for index, rate := range rates {
		for number := 0.0; number < 10*rate; number++ {
			times = append(times, time.Duration((10*float64(index)+number/rate)*float64(time.Second)).Round(time.Millisecond))
		}
	}
	return times
}

// newVideo returns video whose output shows one of divisor frames at the nominal rate.
func newVideo(rate segment.FrameRate, divisor int64, times []time.Duration) *media.Video {
	return &media.Video{FrameRate: rate, SourceFrameDuration: computeFrameDuration(rate) / time.Duration(divisor), FrameTimes: times}
}

func TestConstantRateWithMissingFramesKeepsItsGrid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, rate := range []segment.FrameRate{
		{Frames: 24000, Seconds: 1001}, {Frames: 24, Seconds: 1}, {Frames: 25, Seconds: 1}, {Frames: 30000, Seconds: 1001},
		{Frames: 30, Seconds: 1},
	} {
		for _, divisor := range []int64{1, 2} {
			var times []time.Duration
			for number := range 200_000 {
				if random.IntN(20) > 0 {
					times = append(times, time.Duration(float64(number)/convertToFloat(rate)/float64(divisor)*1e9).Round(time.Millisecond))
				}
			}
			video := newVideo(rate, divisor, times)
			expected := *video
			Fit(video, 0, false)
			expected.MinFrameCount, expected.FrameTimes, video.FrameTimes = video.MinFrameCount, nil, nil
			require.Equal(t, expected, *video, "%v times %d", rate, divisor)
		}
	}
}

func TestOnlyPassagesBelow45FPSRaiseTheRate(t *testing.T) {
	for name, test := range map[string]struct {
		divisor      int64
		rates        []float64
		expectedRate int64
	}{
		"60 fps in 30 fps": {1, []float64{30, 60, 30}, 30},
		"25 fps in 60 fps": {2, []float64{60, 25, 60}, 30},
		"40 fps in 30 fps": {1, []float64{30, 40, 30}, 48},
		"44 fps in 30 fps": {1, []float64{30, 44, 30}, 48},
		"40 fps in 60 fps": {2, []float64{60, 40, 60}, 60},
	} {
		video := newVideo(segment.FrameRate{Frames: 30, Seconds: 1}, test.divisor, listTimes(test.rates...))
		Fit(video, 0, false)
		require.Equal(t, segment.FrameRate{Frames: test.expectedRate, Seconds: 1}, video.FrameRate, name)
		require.True(t, ShowsAllFrames(video, video.FrameTimes, math.MaxInt64), name)
	}
}

func TestTimestampWithinTheRoundingOfASamplingTimeCanBeDropped(t *testing.T) {
	video := newVideo(segment.FrameRate{Frames: 25, Seconds: 1}, 1, nil)
	samplingTime := ComputeSamplingOffset(video)
	require.True(t, ShowsAllFrames(video, []time.Duration{0, samplingTime + 3*time.Microsecond, time.Second}, math.MaxInt64))
	require.False(t, ShowsAllFrames(video, []time.Duration{0, samplingTime + time.Microsecond, time.Second}, math.MaxInt64))
}

func TestBurstAt40FPSIsNoFastPassage(t *testing.T) {
	times := listTimes(40)
	for index := 100; index < 112; index++ {
		times[index] = times[112] - time.Duration(112-index)*time.Millisecond
	}
	video := newVideo(segment.FrameRate{Frames: 40, Seconds: 1}, 1, times)
	require.False(t, ShowsAllFrames(video, times, math.MaxInt64))
	Fit(video, 0, false)
	require.EqualValues(t, maxBurstDelay, video.MaxDelayFrameCount)
}

func TestFrameThatIsDueAfterTheLastOneIsDropped(t *testing.T) {
	video := &media.Video{FrameRate: segment.FrameRate{Frames: 25, Seconds: 1}, SourceFrameDuration: 40 * time.Millisecond}
	times := []time.Duration{0, 40 * time.Millisecond, 105 * time.Millisecond}
	require.False(t, ShowsAllFrames(video, times, 3))
	require.True(t, ShowsAllFrames(video, times, 4))
}
