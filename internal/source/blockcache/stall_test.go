package blockcache

import (
	"context"
	"strconv"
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

func TestManyStalledContentsLeaveLoadsToOtherContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalledCount = 8
		cache := New(stalledCount*maxLoadBytes, 0)
		stalled := &testFile{data: make([]byte, maxLoadBytes), extentBytes: maxLoadBytes, latency: time.Minute}
		for number := range stalledCount {
			go func() { _, _ = cache.ReadAt(t.Context(), strconv.Itoa(number), stalled, make([]byte, maxLoadBytes), 0) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := cache.ReadAt(ctx, "healthy", &testFile{data: make([]byte, BlockBytes), extentBytes: BlockBytes}, make([]byte, 1), 0)
		time.Sleep(time.Hour) // All loads end.
		require.NoError(t, err)
	})
}
