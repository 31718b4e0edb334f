package audioframes

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestJitterIsRemovedAndGapsStay(t *testing.T) {
	const step, radius, frameCount = 1024, 46, 400
	rapid.Check(t, func(t *rapid.T) {
		expected, gapIndex := make([]Frame, frameCount), rapid.IntRange(250, frameCount-1).Draw(t, "gapIndex")
		gap := rapid.Int64Range(-5*step, 500*step).Draw(t, "gap")
		for index := range expected {
			if expected[index].Start = int64(index) * step; index >= gapIndex {
				expected[index].Start += gap
			}
		}
		frames, first := slices.Clone(expected), rapid.IntRange(radius, 100).Draw(t, "first")
		for offset, jitter := range rapid.SliceOfN(rapid.Int64Range(-20*step, 20*step), 0, radius).Draw(t, "jitter") {
			frames[first+offset].Start += jitter
		}
		removeJitter(frames, step, radius)
		for index, frame := range frames {
			require.Equal(t, expected[index].GetNumber(step), frame.GetNumber(step), "frame %d", index)
		}
	})
}
