package blockcache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledContentLeavesLoadsToOtherContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cacheBytes = 8 * maxLoadBytes
		cache := New(cacheBytes, 0)
		stalled := &testFile{data: make([]byte, 4*cacheBytes), extentBytes: maxLoadBytes, latency: time.Minute}
		for offset := int64(0); offset < stalled.Size(); offset += maxLoadBytes {
			go func() { _, _ = cache.ReadAt(t.Context(), "stalled", stalled, make([]byte, maxLoadBytes), offset) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := cache.ReadAt(ctx, "healthy", &testFile{data: make([]byte, BlockBytes), extentBytes: BlockBytes}, make([]byte, 1), 0)
		time.Sleep(time.Hour) // All loads end.
		require.NoError(t, err)
	})
}
