package eventqueue

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestQueueMatchesStableSort(t *testing.T) {
	type event struct {
		at time.Duration
		id int
	}
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[event]
		var expected []event
		require.Equal(t, Never, queue.PeekTime())
		for id, draw := range rapid.SliceOfN(rapid.IntRange(-4, 8), 0, 200).Draw(t, "operations") {
			if draw >= 0 {
				pushed := event{time.Duration(draw), id}
				queue.Push(pushed.at, pushed)
				expected = append(expected, pushed)
				slices.SortStableFunc(expected, func(a, b event) int { return cmp.Compare(a.at, b.at) })
			} else if len(expected) > 0 {
				require.Equal(t, expected[0].at, queue.PeekTime())
				require.Equal(t, expected[0], queue.Pop())
				expected = expected[1:]
			}
		}
	})
}
