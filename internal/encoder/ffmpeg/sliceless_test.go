package ffmpeg

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/segment"
)

func TestSamplesWithoutASliceKeepTheFrameRate(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		extension, x264Parameters string
		rate                      segment.FrameRate
		// One follows every distance-th frame, by its duration over divisor.
		distance int
		divisor  float64
		isLarge  bool
	}{
		{"mp4", "bframes=0", segment.FrameRate{Frames: 25, Seconds: 1}, 20, 1.03, false},
		{"mp4", "bframes=3", segment.FrameRate{Frames: 30000, Seconds: 1001}, 3, 20, false},
		{"mp4", "bframes=0", segment.FrameRate{Frames: 24, Seconds: 1}, 1, 10, false},
		{"mp4", "bframes=3", segment.FrameRate{Frames: 25, Seconds: 1}, 7, 1.1, true},
		{"mkv", "bframes=3", segment.FrameRate{Frames: 24000, Seconds: 1001}, 5, 2, false},
		{"mkv", "bframes=0", segment.FrameRate{Frames: 25, Seconds: 1}, 41, 4, true},
		{"flv", "bframes=0", segment.FrameRate{Frames: 25, Seconds: 1}, 20, 4, false},
		{"flv", "bframes=3", segment.FrameRate{Frames: 30000, Seconds: 1001}, 3, 1.2, false},
		{"ts", "bframes=0", segment.FrameRate{Frames: 25, Seconds: 1}, 20, 4, false},
		{"ts", "bframes=3", segment.FrameRate{Frames: 30000, Seconds: 1001}, 3, 1.2, false},
		{"ts", "bframes=0", segment.FrameRate{Frames: 24, Seconds: 1}, 1, 10, false},
		{"ts", "bframes=3", segment.FrameRate{Frames: 25, Seconds: 1}, 7, 1.1, true},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			const gopFrames, frameCount = 12, 12 * mediatest.GOPCount
			clip := mediatest.Clip{
				FrameRate: fmt.Sprint(testCase.rate.Frames, "/", testCase.rate.Seconds), GOPFrames: gopFrames,
				X264Parameters: testCase.x264Parameters,
			}.Encode(t)
			for index := frameCount - 5; index >= 0; index -= testCase.distance {
				clip.InsertSEISample(index, testCase.divisor)
			}
			data := readClip(t, clip, testCase.extension, "")
			if testCase.isLarge && testCase.extension == "ts" {
				data = padTransportStream(data, 0x100, 3*container.ReadBudgetBytes/2)
				require.Greater(t, len(data), container.ReadBudgetBytes)
			} else if header := map[string]string{"mp4": "\x04\x00\x00\x08free", "mkv": "\xEC\x14\x00\x00\x00"}; testCase.isLarge {
				data = slices.Concat(data, []byte(header[testCase.extension]), make([]byte, container.ReadBudgetBytes))
			}
			titles := []*testTitle{probeTitle(t, data)}
			if testCase.extension == "ts" {
				titles = append(titles, indexWithOriginal(t, data))
			}
			for _, title := range titles {
				require.Equal(t, testCase.rate, title.Manifest.Tracks[0].FrameRate)
				numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))
				require.Len(t, numbers, frameCount)
				requireEveryFrame(t, frameCount, numbers)
			}
			if testCase.extension == "ts" && !testCase.isLarge {
				segments, _ := titles[1].buildOriginal(t)
				seconds, _ := hashFrames(t, slices.Concat(segments...), "-an -fps_mode passthrough -enc_time_base 1:120000")
				require.Len(t, seconds, frameCount)
				for number, second := range seconds {
					require.InDelta(t, float64(number)*float64(testCase.rate.Seconds)/float64(testCase.rate.Frames), second, 0.0011)
				}
			}
		})
	}
}
