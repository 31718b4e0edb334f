package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func (c *testCluster) startWatcher() (*storeclient.Watcher, <-chan model.Event) {
	events := make(chan model.Event, 1000)
	watcher := c.client.NewWatcher(func(event model.Event) {
		select {
		case events <- event:
		case <-c.ctx.Done():
		}
	})
	c.t.Cleanup(watcher.Close)
	return watcher, events
}

// receiveEvent returns the next event that has one of kinds.
func (c *testCluster) receiveEvent(events <-chan model.Event, kinds ...model.EventKind) model.Event {
	c.t.Helper()
	for {
		select {
		case event := <-events:
			if slices.Contains(kinds, event.Kind) {
				return event
			}
		case <-c.ctx.Done():
			c.t.Fatalf("timeout before an event of kinds %v", kinds)
		}
	}
}

func TestWatchReportsSnapshotsCommitsAndRetirement(t *testing.T) {
	c := startCluster(t, 1)
	watcher, events := c.startWatcher()
	title := newTitle("a").TitleVersion
	watcher.Subscribe(title)
	require.Empty(t, c.receiveEvent(events, model.EventSnapshot).Ready)
	published := c.publishTitle("a", 1)
	require.Equal(t, published[0], c.receiveEvent(events, model.EventReady).Entry)

	watcher.Unsubscribe(title)
	watcher.Subscribe(title)
	expected := map[segment.Track]segment.IndexSet{segment.Track720p: {{Start: 0, End: 1}}}
	require.Equal(t, expected, c.receiveEvent(events, model.EventSnapshot).Ready)

	c.retireTitle("a")
	require.Equal(t, title, c.receiveEvent(events, model.EventRetired).Title)
	watcher.Subscribe(title)
	require.Equal(t, model.EventRetired, c.receiveEvent(events, model.EventSnapshot, model.EventRetired).Kind)
}

func TestWatchMissesNothingWhileEachNodeInTurnIsSilent(t *testing.T) {
	c := startCluster(t, 3)
	watcher, events := c.startWatcher()
	watcher.Subscribe(newTitle("a").TitleVersion)
	for segmentIndex, n := range c.nodes {
		n.port.isSilent.Store(true)
		key := newKey("a", segmentIndex)
		_, _, err := c.client.Publish(c.ctx, key, []byte("data"), false)
		require.NoError(t, err)
		for isReady := false; !isReady; {
			event := c.receiveEvent(events, model.EventSnapshot, model.EventReady)
			isReady = event.Entry.Key == key || event.Ready[key.Track].Contains(key.Index)
		}
		n.port.isSilent.Store(false)
	}
}

func TestWatchHoldsFiftyThousandSubscriptions(t *testing.T) {
	c := startCluster(t, 1)
	watcher, events := c.startWatcher()
	pending := map[segment.TitleVersion]bool{}
	for number := range 50_000 {
		title := newTitle(fmt.Sprint(number)).TitleVersion
		pending[title] = true
		watcher.Subscribe(title)
	}
	for len(pending) > 0 {
		delete(pending, c.receiveEvent(events, model.EventSnapshot).Title)
	}
	published := c.publishTitle("49999", 1)
	require.Equal(t, published[0], c.receiveEvent(events, model.EventReady).Entry)
}

func TestNewWatcherTakesNoSnapshotFromANodeThatMissedARetirement(t *testing.T) {
	c := startCluster(t, 3)
	links := c.controlPeerLinks()
	c.publishTitle("a", 1)
	nodes := c.listLeaderFirst()
	majority, lagging := nodes[:2], nodes[2]
	links.cutLinks(lagging, majority...)
	for _, n := range majority {
		links.cutLinks(n, lagging)
	}
	c.waitForState(lagging, storeclient.StateRecovering)
	c.retireTitle("a")
	for _, n := range majority {
		n.port.isSilent.Store(true)
	}
	c.client = c.newClient(nil)
	watcher, events := c.startWatcher()
	watcher.Subscribe(newTitle("a").TitleVersion)
	require.Equal(t, model.EventSeries, c.receiveEvent(events, model.EventSeries, model.EventSnapshot, model.EventRetired).Kind)
	require.Never(t, func() bool { return len(events) > 0 }, 2*time.Second, pollInterval)
	for _, n := range majority {
		n.port.isSilent.Store(false)
	}
	require.Equal(t, model.EventRetired, c.receiveEvent(events, model.EventSnapshot, model.EventRetired).Kind)
}
