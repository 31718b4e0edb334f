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
	"github.com/dimora/playhead/internal/store/admin"
)

const (
	smallObjectBytes = 4096
	// publishInterval is the encode time of a worker with one slot.
	publishInterval = 23500 * time.Microsecond
)

// offerPublishes makes each client start publishCount publishes, one in each
// publishInterval. It returns the number that committed within timeout.
func (c *testCluster) offerPublishes(clients []*admin.Client, publishCount, objectBytes int, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	var publishes sync.WaitGroup
	var commitCount atomic.Int64
	for segmentIndex := range publishCount {
		for offset, client := range clients {
			publishes.Go(func() {
				key := newKey(fmt.Sprint("title-", offset), segmentIndex)
				if _, _, err := client.Publish(ctx, key, newRandomBytes(objectBytes), false); err == nil {
					commitCount.Add(1)
				}
			})
		}
		time.Sleep(publishInterval)
	}
	publishes.Wait()
	return int(commitCount.Load())
}

func (c *testCluster) connectClients(count int) []*admin.Client {
	clients := make([]*admin.Client, count)
	for offset := range clients {
		clients[offset] = c.newClient(nil)
		c.waitUntil(func() bool { return clients[offset].CheckReadiness() == nil }, "the client is connected")
	}
	return clients
}

// takeInboundPayloads returns the bytes that the nodes have received since the
// previous call, in units of objectBytes.
func (c *testCluster) takeInboundPayloads(objectBytes int) (payloadCount float64) {
	for _, n := range c.nodes {
		payloadCount += float64(n.port.inboundBytes.Swap(0)) / float64(objectBytes)
	}
	return payloadCount
}

// measureOverload requires all publishes to commit, and returns the payloads that the nodes received for each.
func measureOverload(t *testing.T, clientCount, publishCount, objectBytes int, linkBytesPerSecond rate.Limit) float64 {
	c := startCluster(t, 5, func(config *store.Config) { config.UploadTimeout = store.DefaultConfig.UploadTimeout })
	clients := c.connectClients(clientCount)
	for _, n := range c.nodes {
		n.port.inboundLimiter.Store(rate.NewLimiter(linkBytesPerSecond, 32<<10))
	}
	c.takeInboundPayloads(objectBytes)
	startTime := time.Now()
	commitCount := c.offerPublishes(clients, publishCount, objectBytes, time.Minute)
	amplification := c.takeInboundPayloads(objectBytes) / float64(commitCount)
	t.Logf("%d commits in %v, %.1f payloads received for each", commitCount, time.Since(startTime), amplification)
	require.Equal(t, clientCount*publishCount, commitCount)
	return amplification
}

// The clients offer 1,700 publishes a second to links that carry about 1,100.
func TestOverloadWithSmallObjectsCausesFewDuplicates(t *testing.T) {
	require.Less(t, measureOverload(t, 40, 250, smallObjectBytes, 3e6), 6.0, "the minimum is 3: the publish and two copies")
}

// The clients offer at once what the links carry in about 5 s.
func TestOverloadWithLargeObjectsCausesBoundedDuplicates(t *testing.T) {
	require.Less(t, measureOverload(t, 20, 5, 750_000, 10e6), 5.0, "the minimum is 1.67: five shards")
}

func TestStoreWithoutLeaderReceivesFewPayloads(t *testing.T) {
	const clientCount, publishCount = 4, 200
	c := startCluster(t, 5)
	clients := c.connectClients(clientCount)
	majority := c.listLeaderFirst()[:3]
	stopNodes(majority...)
	c.takeInboundPayloads(smallObjectBytes)
	require.Zero(t, c.offerPublishes(clients, publishCount, smallObjectBytes, publishCount*publishInterval))
	amplification := c.takeInboundPayloads(smallObjectBytes) / (clientCount * publishCount)
	t.Logf("%.2f payloads received for each offered publish", amplification)
	require.Less(t, amplification, 1.0)

	startNodes(majority...)
	require.Equal(t, clientCount*10, c.offerPublishes(clients, 10, smallObjectBytes, testTimeout))
}
