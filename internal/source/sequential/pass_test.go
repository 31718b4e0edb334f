package sequential_test

import (
	"context"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sequential"
)

// countingContent counts the loads of its pieces.
type countingContent struct{ loadCount atomic.Int64 }

func (*countingContent) Size() int64 { return 100 * sequential.PieceBytes }

func (c *countingContent) LoadPieces(ctx context.Context) iter.Seq[sequential.Piece] {
	return sequential.LoadRange(ctx, source.Range{End: c.Size()}, func(context.Context, source.Range) ([]byte, error) {
		c.loadCount.Add(1)
		return make([]byte, 1), nil
	})
}

func TestAnUrgentPassLoadsMorePiecesAtOnce(t *testing.T) {
	for isUrgent, expectedCount := range map[bool]int64{false: 5, true: 13} {
		synctest.Test(t, func(t *testing.T) {
			_, pass := sequential.Start(t.Context())
			defer pass.Close()
			if isUrgent {
				pass.MarkUrgent()
			}
			var content countingContent
			_, _, err := pass.ReadAt(&content, make([]byte, 1), 0)
			require.NoError(t, err)
			synctest.Wait()
			require.Equal(t, expectedCount, content.loadCount.Load())
		})
	}
}
