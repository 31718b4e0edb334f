package delivery

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/gateway/viewer"
)

func TestDownloadLeavesLittleQueueOnACongestedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		originals, link := NewOriginals(Config{}), &fakeSource{serviceTime: 50 * time.Millisecond}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var connections sync.WaitGroup
		for range 64 {
			connections.Go(func() {
				for ctx.Err() == nil {
					if slot, err := originals.WaitForLink(ctx, func() viewer.Need { return viewer.Need{Lead: time.Hour} }); err == nil {
						onArrival := slot.StartResponse()
						link.transferSegment()
						onArrival(1 << 20)
					}
				}
			})
		}
		for range 50 {
			time.Sleep(time.Second)
			startTime := time.Now()
			slot, err := originals.WaitForLink(ctx, fixNeed(0))
			require.NoError(t, err)
			slot.Release()
			link.transferSegment()
			require.Less(t, time.Since(startTime), time.Second)
		}
		connections.Wait()
		require.Greater(t, link.transferCount, 1000, "the link carries 1200 segments")
	})
}
