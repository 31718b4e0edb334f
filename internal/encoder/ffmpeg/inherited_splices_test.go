package ffmpeg

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/container"
)

func TestKeyframeAfterAShortGOPIsTheFirstSpliceCandidate(t *testing.T) {
	t.Parallel()
	const spliceIndex = 3000
	random, extents := rand.New(rand.NewPCG(1, 1)), make([]container.Extent, 5400)
	for index := range extents {
		extents[index] = container.Extent{
			Start: time.Duration(index) * 2 * time.Second, Bytes: random.Int64N(1e6), StartsWithKeyframe: true,
		}
		if index >= spliceIndex {
			extents[index].Start -= 40 * time.Millisecond
		}
	}
	selected := selectSpliceCandidates(extents)
	require.Len(t, selected, headBatchSize)
	require.Equal(t, extents[spliceIndex], selected[0])
	require.Len(t, selectSpliceCandidates(extents[:1]), 1)
}
