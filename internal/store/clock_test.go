package store_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
)

const clockStep = 60 * 24 * time.Hour

// controlClocks restarts all nodes, and returns a function that sets the offset of their wall clocks.
func (c *testCluster) controlClocks() (setOffset func(time.Duration, ...*testNode)) {
	offsets := make([]atomic.Int64, len(c.nodes)+1)
	stopNodes(c.nodes...)
	for _, n := range c.nodes {
		n.config.SetClockOffset(func() time.Duration { return time.Duration(offsets[n.config.ID].Load()) })
	}
	startNodes(c.nodes...)
	c.waitHealthy()
	return func(offset time.Duration, nodes ...*testNode) {
		for _, n := range nodes {
			offsets[n.config.ID].Store(int64(offset))
		}
	}
}

// watchThroughNode publishes the title titleID, and returns the watch time that n has recorded for it.
func (n *testNode) watchThroughNode(titleID string) time.Time {
	c, t := n.cluster, n.cluster.t
	c.publishTitle(titleID, 1)
	channel, err := c.client.GetPool().Dial(n.getAddress())
	require.NoError(t, err)
	defer channel.Close()
	stream, err := storepb.NewStoreServiceClient(channel).Watch(c.ctx)
	require.NoError(t, err)
	subscription := &storepb.Subscription{Title: newTitle(titleID).AppendTo(nil), TitleId: titleID}
	require.NoError(t, stream.Send(&storepb.WatchRequest{Subscriptions: []*storepb.Subscription{subscription}}))
	var watchedAt int64
	c.waitUntil(func() bool {
		titles, err := c.client.ListTitles(c.ctx, &storepb.TitleSelector{TitleIds: []string{titleID}})
		require.NoError(t, err)
		watchedAt = titles[0].WatchedAtUnixS
		return watchedAt != 0
	}, "the watch is recorded")
	return time.Unix(watchedAt, 0)
}

func TestWrongClockOfOneNodeChangesNoWatchTime(t *testing.T) {
	c := startCluster(t, 3)
	setOffset := c.controlClocks()
	for titleID, offset := range map[string]time.Duration{"behind": -clockStep, "ahead": clockStep} {
		setOffset(offset, c.nodes[0])
		require.WithinDuration(t, time.Now(), c.nodes[0].watchThroughNode(titleID), time.Hour)
	}
	setOffset(0, c.nodes[0])
	require.Empty(t, c.listUnwatchedTitles(clockStep/2))
}

func TestStepOfAllClocksIsNoUnwatchedTime(t *testing.T) {
	c := startCluster(t, 3)
	setOffset := c.controlClocks()
	c.nodes[0].watchThroughNode("a")
	c.waitUntil(func() bool { return len(c.listUnwatchedTitles(time.Microsecond)) == 1 }, "the subscription has ended")
	setOffset(clockStep, c.nodes...)
	require.Empty(t, c.listUnwatchedTitles(clockStep/2))
	for _, n := range c.nodes {
		c.waitUntil(func() bool {
			_, err := os.Stat(filepath.Join(n.config.DataDirectory, "clock-steps.v1"))
			return err == nil
		}, "the step is saved")
	}
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	c.waitHealthy()
	require.Empty(t, c.listUnwatchedTitles(clockStep/2))
	c.waitUntil(func() bool { return len(c.listUnwatchedTitles(time.Second)) == 1 }, "a period begins after the step")
}
