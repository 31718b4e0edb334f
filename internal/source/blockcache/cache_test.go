package blockcache

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
)

const testBlockBytes = 100

type zeroContent struct{}

func (zeroContent) Size() int64 { return 1 << 20 }

func (c zeroContent) LocateBlock(offset int64) Block {
	return Block{End: c.Size()}.LocateSubblock(offset, testBlockBytes)
}

func (zeroContent) LoadBlock(_ context.Context, block Block) ([]byte, error) {
	return make([]byte, block.Length()), nil
}

func TestReadAheadStaysWithinTheLimitOfTheContext(t *testing.T) {
	for limit, expectedBlockCount := range map[int64]int64{0: 3, testBlockBytes: 4, math.MaxInt64: 9} {
		cache, ctx := New(1<<20, 6*testBlockBytes), source.LimitReadAhead(t.Context(), limit)
		_, err := cache.ReadAt(ctx, "title", zeroContent{}, make([]byte, 2*testBlockBytes), 1050)
		require.NoError(t, err)
		require.Equal(t, expectedBlockCount, cache.GetUsedBytes()/(testBlockBytes+entryOverheadBytes), "limit %d", limit)
	}
}
