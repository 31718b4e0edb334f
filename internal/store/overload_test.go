package store_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	overloadObjectBytes = 4096
	// publishInterval is the encode time of a worker with one slot.
	publishInterval = 23500 * time.Microsecond
)

// offerPublishes makes each client start publishCount publishes, one in each
// publishInterval. It returns the number that committed within timeout.
func (c *testCluster) offerPublishes(clients []*storeclient.Client, publishCount int, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	var publishes sync.WaitGroup
	var commitCount atomic.Int64
	for segmentIndex := range publishCount {
		for offset, client := range clients {
			publishes.Go(func() {
				key := newKey(fmt.Sprint("title-", offset), segmentIndex)
				if _, _, err := client.PublishBatched(ctx, key, newRandomBytes(overloadObjectBytes), false); err == nil {
					commitCount.Add(1)
				}
			})
		}
		time.Sleep(publishInterval)
	}
	publishes.Wait()
	return int(commitCount.Load())
}

func (c *testCluster) connectClients(count int) []*storeclient.Client {
	clients := make([]*storeclient.Client, count)
	for offset := range clients {
		clients[offset] = c.newClient(nil)
		c.waitUntil(func() bool { return clients[offset].CheckReadiness() == nil }, "the client is connected")
	}
	return clients
}

// takeInboundPayloads returns the bytes that the nodes have received since the
// previous call, in units of overloadObjectBytes.
func (c *testCluster) takeInboundPayloads() (payloadCount float64) {
	for _, n := range c.nodes {
		payloadCount += float64(n.port.inboundBytes.Swap(0)) / overloadObjectBytes
	}
	return payloadCount
}

// The clients offer 1,700 publishes a second to links that carry about 1,100.
func TestOverloadedLinksCarryFewDuplicates(t *testing.T) {
	const clientCount, publishCount, linkBytesPerSecond = 40, 250, 3_000_000
	c := startCluster(t, 5, func(config *store.Config) { config.UploadTimeout = store.DefaultConfig.UploadTimeout })
	clients := c.connectClients(clientCount)
	for _, n := range c.nodes {
		n.port.inboundLimiter.Store(rate.NewLimiter(linkBytesPerSecond, 32<<10))
	}
	c.takeInboundPayloads()
	startTime := time.Now()
	commitCount := c.offerPublishes(clients, publishCount, time.Minute)
	amplification := c.takeInboundPayloads() / float64(commitCount)
	t.Logf("%d commits in %v, %.1f payloads received for each", commitCount, time.Since(startTime), amplification)
	require.Equal(t, clientCount*publishCount, commitCount)
	require.Less(t, amplification, 5.0, "a publish needs 3 payloads: one to the coordinator and two copies")
}

func TestStoreWithoutLeaderReceivesFewPayloads(t *testing.T) {
	const clientCount, publishCount = 4, 200
	c := startCluster(t, 5)
	clients := c.connectClients(clientCount)
	majority := c.listLeaderFirst()[:3]
	stopNodes(majority...)
	c.takeInboundPayloads()
	require.Zero(t, c.offerPublishes(clients, publishCount, publishCount*publishInterval))
	amplification := c.takeInboundPayloads() / (clientCount * publishCount)
	t.Logf("%.2f payloads received for each offered publish", amplification)
	require.Less(t, amplification, 1.0)

	startNodes(majority...)
	require.Equal(t, clientCount*10, c.offerPublishes(clients, 10, testTimeout))
}
