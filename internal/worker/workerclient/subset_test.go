package workerclient

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("node-", index))
	}
	return sortByHash(names)
}

func TestSubsetsAreBoundedAndBalanceTheWorkers(t *testing.T) {
	for _, workerCount := range []int{1, 128, 129, 533, 799, 800, 2400} {
		for _, gatewayCount := range []int{1, 2, 7, 33, 50, 1024} {
			workers, loads := listNames(workerCount), map[string]float64{}
			for gatewayIndex := range gatewayCount {
				subset := selectSubset(workers, DefaultSubsetSize, gatewayIndex, gatewayCount)
				require.Len(t, sortByHash(subset), len(subset))
				require.GreaterOrEqual(t, len(subset), min(DefaultSubsetSize, workerCount))
				require.LessOrEqual(t, len(subset), DefaultSubsetSize+workerCount/gatewayCount+1)
				for _, address := range subset {
					loads[address] += float64(workerCount) / float64(gatewayCount*len(subset))
				}
			}
			require.Len(t, loads, workerCount)
			require.InDelta(t, 1, slices.Max(slices.Collect(maps.Values(loads))), 0.01)
		}
	}
}

func TestLossOfOneWorkerAddsAtMostOneToASubset(t *testing.T) {
	workers := listNames(790)
	for gatewayIndex := range 50 {
		previous := selectSubset(workers, DefaultSubsetSize, gatewayIndex, 50)
		current := selectSubset(slices.Delete(slices.Clone(workers), 300, 301), DefaultSubsetSize, gatewayIndex, 50)
		require.LessOrEqual(t, len(sortByHash(slices.Concat(previous, current))), len(previous)+1)
	}
}

func TestPoolHasAReachableWorkerWhileItsSubsetMoves(t *testing.T) {
	pool, gateways := startPool(t, 8), listNames(4)
	pool.mutex.Lock()
	pool.SubsetSize = 2
	pool.mutex.Unlock()
	for index, name := range gateways[:2] {
		pool.SetGateways(name, gateways)
		require.Eventually(t, func() bool {
			require.True(t, pool.HasReachableWorker())
			pool.mutex.RLock()
			defer pool.mutex.RUnlock()
			return slices.Equal(sortByHash(slices.Collect(maps.Keys(pool.workers))), pool.listedAddresses[2*index:2*index+2])
		}, time.Minute, time.Millisecond)
	}
}

func TestPoolUsesOtherWorkersWhileItsSubsetIsListedButUnreachable(t *testing.T) {
	pool := startPool(t, 1)
	liveAddress := pool.listedAddresses[0]
	addresses := []string{liveAddress}
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		addresses = append(addresses, listener.Addr().String())
	}
	pool.SetWorkers(nil)
	pool.mutex.Lock()
	pool.SubsetSize, pool.gatewayCount, pool.gatewayIndex = 1, 4, (slices.Index(sortByHash(addresses), liveAddress)+1)%4
	pool.mutex.Unlock()
	pool.SetWorkers(addresses)
	require.Eventually(t, func() bool {
		member := pool.selectWorker(0, nil)
		return member != nil && member.address == liveAddress
	}, 20*time.Second, time.Millisecond)
}
