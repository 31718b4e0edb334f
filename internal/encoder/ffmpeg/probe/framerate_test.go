package probe

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestChooseFrameRate(t *testing.T) {
	for name, rates := range map[string]struct{ base, average, expected ratio }{
		"film":                     {ratio{24000, 1001}, ratio{24000, 1001}, ratio{24000, 1001}},
		"interlaced":               {ratio{60000, 1001}, ratio{30000, 1001}, ratio{30000, 1001}},
		"slow motion":              {ratio{240, 1}, ratio{240, 1}, ratio{30, 1}},
		"phone with jitter":        {ratio{120, 1}, ratio{1440600, 60001}, ratio{24, 1}},
		"screen recording":         {ratio{30, 1}, ratio{7, 2}, ratio{30, 1}},
		"time base as rate":        {ratio{1000, 1}, ratio{}, ratio{30, 1}},
		"still start":              {ratio{1, 1}, ratio{17, 1}, ratio{30, 1}},
		"slides":                   {ratio{1, 10}, ratio{1, 10}, ratio{1, 1}},
		"transport stream, no VUI": {ratio{25, 1}, ratio{}, ratio{25, 1}},
	} {
		actual, _ := chooseFrameRate(rates.base, rates.average)
		require.Equal(t, rates.expected, ratio{actual.Frames, actual.Seconds}, name)
	}
}

func TestEveryFrameRatePutsAFrameInEverySegment(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		terms := rapid.SliceOfN(rapid.Int64Range(0, 1<<31-1), 4, 4).Draw(t, "terms")
		rate, _ := chooseFrameRate(ratio{terms[0], terms[1]}, ratio{terms[2], terms[3]})
		index := rapid.Uint32Max(300_000).Draw(t, "index")
		frameCount := rate.FirstFrame(index+1) - rate.FirstFrame(index)
		require.True(t, frameCount >= 1 && frameCount <= 90, "%d frames at %v", frameCount, rate)
		require.LessOrEqual(t, rate.Frames, int64(maxFrameRateNumerator))
	})
}
