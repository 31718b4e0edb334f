package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageFollowsTheHeapOutsideTheCache(t *testing.T) {
	require.Equal(t, 100, computeGCPercent(0, 0))
	require.Equal(t, 100, computeGCPercent(1<<30, 0))
	require.Equal(t, 12, computeGCPercent(520<<20, 512<<20))
	require.Equal(t, 20, computeGCPercent(5<<30, 4<<30))
}
