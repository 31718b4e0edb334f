package storeview

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func TestCacheOutlivesOnlyAShortLossOfTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := New(Config{CacheBytes: 1 << 20, NewWatcher: func(func(model.Event)) Watcher { return subscriptionSet{} }})
		var key segment.Key
		title := view.AcquireTitle("film", key.Title)
		title.applyEvent(model.Event{Kind: model.EventSnapshot})
		object, err := title.CacheObject(key, storeclient.Object{})
		require.NoError(t, err)
		var isReachable atomic.Bool
		go view.MonitorStore(t.Context(), isReachable.Load)

		time.Sleep(30 * time.Second)
		require.Same(t, object, title.GetCached(key))
		time.Sleep(30 * time.Second)
		require.Nil(t, title.GetCached(key))
		require.ErrorIs(t, title.WaitUntilSynchronized(t.Context()), ErrCutOff)
		isReachable.Store(true)
		time.Sleep(time.Second)
		require.Same(t, object, title.GetCached(key))
	})
}

func TestCacheIsWithheldAfterALongPauseUntilTheEventsAreCurrent(t *testing.T) {
	h := newSharingHarness()
	key := segment.Key{Track: segment.Track720p}
	_, err := h.CacheObject(key, storeclient.Object{})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		var pause atomic.Int64
		go h.view.MonitorStore(t.Context(), func() bool {
			time.Sleep(time.Duration(pause.Swap(0)))
			return true
		})
		time.Sleep(10 * time.Second)
		pause.Store(int64(50 * time.Second))
		time.Sleep(49 * time.Second)
		require.Nil(t, h.GetCached(key), "a request runs before the monitor")
		time.Sleep(1500 * time.Millisecond)
		require.Nil(t, h.GetCached(key), "the first checks see the heartbeats from before the pause")
		time.Sleep(time.Second)
		require.NotNil(t, h.GetCached(key))
	})
}
