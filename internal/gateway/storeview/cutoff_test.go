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
		require.ErrorIs(t, title.WaitUntilSynchronized(t.Context()), errCutOff)
		isReachable.Store(true)
		time.Sleep(time.Second)
		require.Same(t, object, title.GetCached(key))
	})
}
