package hedge

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFindResponsiveSkipsSilentServersAndSpreadsItsClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serverCount, silentCount, clientCount = 48, 16, 1000
		var checkCount atomic.Int64
		clientCounts := map[int]int{}
		for range clientCount {
			ctx, cancel := context.WithTimeout(t.Context(), (silentCount+1)*checkInterval+time.Millisecond)
			index, isFound := FindResponsive(ctx, serverCount, 0, func(ctx context.Context, index int) error {
				if checkCount.Add(1); index < silentCount {
					<-ctx.Done()
				}
				return ctx.Err()
			})
			cancel()
			require.True(t, isFound)
			require.GreaterOrEqual(t, index, silentCount)
			clientCounts[index]++
		}
		require.Len(t, clientCounts, serverCount-silentCount)
		require.Less(t, checkCount.Load(), int64(2*clientCount))
		_, isFound := FindResponsive(t.Context(), 3, 0, func(context.Context, int) error { return errors.New("not ready") })
		require.False(t, isFound)
	})
}
