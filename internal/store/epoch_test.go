package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func TestRollingRestartKeepsTheEpochOfAClient(t *testing.T) {
	runInVirtualTime(t, 3, func(*store.Config) {}, func(c *testCluster) {
		c.publishTitle("a", 1)
		c.waitHealthy()
		epoch, hasEnded := c.client.GetEpoch(), atomic.Bool{}
		c.client.AfterEpoch(epoch, func() { hasEnded.Store(true) })
		for index, restarted := range append(c.listLeaderFirst(), c.nodes...) {
			stopNodes(restarted)
			startNodes(restarted)
			c.waitHealthy()
			time.Sleep(time.Second)
			_, _, err := c.client.PublishContent(c.ctx, newKey("b", index), storeclient.Content{Data: []byte("data"), Epoch: &epoch})
			require.NoError(c.t, err)
		}
		require.Equal(c.t, epoch, c.client.GetEpoch())
		require.False(c.t, hasEnded.Load())
		stopNodes(c.nodes[:2]...)
		c.waitUntil(hasEnded.Load, "most streams have ended")
		require.NotEqual(c.t, epoch, c.client.GetEpoch())
	})
}

// The machines of a restored store can vanish without closing their connections.
func TestStreamsThatDoNotAnswerKeepNoEpoch(t *testing.T) {
	runInVirtualTime(t, 3, func(*store.Config) {}, func(c *testCluster) {
		hasState := func(offset int) bool { return c.client.GetPool().GetMembers()[offset].GetState() != nil }
		epoch := c.client.GetEpoch()
		stopNodes(c.nodes[0])
		c.waitUntil(func() bool { return !hasState(0) }, "the stream has ended")
		require.Equal(c.t, epoch, c.client.GetEpoch())
		for _, vanished := range c.nodes[1:] {
			vanished.port.host.stallLinks(10 * time.Second)
		}
		startNodes(c.nodes[0])
		c.waitUntil(func() bool { return hasState(0) }, "the new stream is usable")
		require.True(c.t, hasState(1) && hasState(2), "the old streams are still open")
		require.NotEqual(c.t, epoch, c.client.GetEpoch())
	})
}
