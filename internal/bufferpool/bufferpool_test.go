package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCapacityIsBoundedAfterAnyPut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(0, 64).Draw(t, "pages")<<12 + rapid.IntRange(0, 4096).Draw(t, "rest")
		Put(make([]byte, max(size-1, 0)))
		buffer := Get(size)
		require.Equal(t, size, len(buffer))
		require.LessOrEqual(t, cap(buffer), size+size/4)
		Put(buffer)
	})
}
