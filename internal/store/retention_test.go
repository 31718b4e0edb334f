package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
)

func TestRetentionPurgesSupersededThenUnwatchedTitlesAndSparesPinnedOnes(t *testing.T) {
	// Each title takes a tenth of the capacity.
	c := startCluster(t, 3, func(config *store.Config) { config.CapacityBytes = 5_000_000 })
	watcher, events := c.startWatcher()
	pinned, oldest, older := newTitle("course~2F1"), newTitle("course2"), newTitle("older")
	superseded, current := newTitle("film"), segment.NewTitleRef("film", "new revision", "profile", 0)
	for offset, title := range []segment.TitleRef{pinned, oldest, older, superseded, current} {
		_, _, err := c.client.Publish(c.ctx, title.Key(segment.Track720p, 0), newRandomBytes(1_000_000), false)
		require.NoError(t, err)
		watcher.SubscribeRef(title)
		c.receiveEvent(events, model.EventSnapshot)
		c.waitUntil(func() bool {
			titles, _ := c.client.ListTitles(c.ctx, &storepb.TitleSelector{})
			return len(slices.DeleteFunc(titles, func(usage *storepb.TitleUsage) bool { return usage.TitleId == "" })) > offset
		}, "the subscribed node has applied the publish and recorded the title ID")
		if title != current {
			watcher.Unsubscribe(title.TitleVersion)
		}
		time.Sleep(1500 * time.Millisecond) // Watch times have whole seconds.
	}
	applyPolicy := func(minFreePercent uint32, expected ...segment.TitleRef) {
		policy, err := c.client.GetRetentionPolicy(c.ctx)
		require.NoError(t, err)
		policy.MinFreePercent, policy.MinUnwatchedUs, policy.PinnedIds = minFreePercent, time.Second.Microseconds(), []string{"course"}
		require.NoError(t, c.client.SetRetentionPolicy(c.ctx, policy))
		c.waitUntil(func() bool {
			titles, err := c.client.ListTitles(c.ctx, &storepb.TitleSelector{})
			return err == nil && len(titles) <= len(expected)
		}, "the leader applies the policy")
		purged, _ := c.client.ApplyRetention(c.ctx)
		require.Empty(t, purged)
		for _, title := range expected {
			_, err := c.client.Get(c.ctx, title.Key(segment.Track720p, 0))
			require.NoError(t, err, title.ID)
		}
	}
	applyPolicy(0, pinned, oldest, older, superseded, current)
	applyPolicy(55, pinned, oldest, older, current)
	applyPolicy(65, pinned, older, current)
	applyPolicy(90, pinned, current)
}
