package cold

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/model"
)

func TestStalledPacksDelayNoOtherPack(t *testing.T) {
	tier := &Tier{tables: newTableCache(), concurrentReads: newReadLimiter()}
	entries := make([]model.Entry, maxConcurrentReads+1)
	for index := range entries {
		pack, encoded := encodeTable(model.PackName{ID: uint64(index)}, "", testEntries)
		decoded, err := decodeTable(pack, encoded)
		require.NoError(t, err)
		tier.tables.Set(pack, decoded)
		entries[index] = model.Entry{Key: testEntries[0].Key, Pack: &pack}
	}
	synctest.Test(t, func(t *testing.T) {
		tier.reachability.Store(newReachability(0))
		for _, stalled := range entries[1:] {
			go func() {
				_ = tier.readPack(t.Context(), stalled, false, func(context.Context, tableRow) error {
					time.Sleep(readTimeout - time.Second)
					return nil
				})
			}()
		}
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, tier.readPack(t.Context(), entries[0], false, func(context.Context, tableRow) error { return nil }))
		waitTime := time.Since(startTime)
		time.Sleep(readTimeout)
		require.Less(t, waitTime, 2*time.Second)
	})
}
