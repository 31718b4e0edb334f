package blockcache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLRUEvictsByRecencyAndReportsEveryRemoval(t *testing.T) {
	var removed []int
	cache := NewLRU(2*entryOverheadBytes, func(int) int64 { return 0 },
		func(_ string, value int) { removed = append(removed, value) })
	cache.Add("first", 1)
	cache.Add("second", 2)
	cache.Add("second", 3)
	value, _ := cache.Get("first")
	cache.Add("third", 4)
	_, isFound := cache.Get("second")
	require.Equal(t, 1, value)
	require.False(t, isFound)
	require.Equal(t, []int{2, 3}, removed)
	require.EqualValues(t, 2*entryOverheadBytes, cache.GetUsedBytes())
}
