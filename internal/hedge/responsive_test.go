package hedge

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFindResponsiveSkipsSilentServersAndSpreadsItsClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serverCount, silentCount, clientCount, checkTimeout = 48, 16, 1000, 600 * time.Millisecond
		var checkCount atomic.Int64
		clientCounts := map[int]int{}
		for range clientCount {
			ctx, cancel := context.WithTimeout(t.Context(), (silentCount+1)*checkTimeout/maxOpenCheckCount)
			index, isFound := FindResponsive(ctx, rand.Perm(serverCount), func(ctx context.Context, index int) error {
				ctx, cancel := context.WithTimeout(ctx, checkTimeout)
				defer cancel()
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
		_, isFound := FindResponsive(t.Context(), []int{1, 2}, func(context.Context, int) error { return errors.New("not ready") })
		require.False(t, isFound)
	})
}
