package titles

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/gateway/sourcestate"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// manifestStore has the same first manifest for every version, and is its own watcher.
type manifestStore struct {
	storeview.Store
	storeview.Watcher
	manifest  []byte
	onEvent   func(model.Event)
	readCount atomic.Int64
}

func (s *manifestStore) Get(context.Context, segment.Key) (storeclient.Object, error) {
	s.readCount.Add(1)
	return storeclient.Object{Data: s.manifest, IsSealed: true}, nil
}

func (s *manifestStore) SubscribeRef(title segment.TitleRef) {
	ready := map[segment.Track]segment.IndexSet{segment.TrackManifest: {{End: 1}}}
	go s.onEvent(model.Event{Kind: model.EventSnapshot, Title: title.TitleVersion, Ready: ready})
}

func TestEachLongTitleInPlayIsReadOnce(t *testing.T) {
	const titleCount, duration = 2000, 3 * time.Hour
	var starts []time.Duration
	for index := range segment.CountSegments(duration) {
		starts = append(starts, segment.GetStart(index)+time.Duration(index%7)*time.Second/25)
	}
	track := segment.TrackInfo{Track: segment.TrackOriginal, Starts: segment.NewStartTimes(starts...)}
	encoded, err := segment.EncodeManifest(&segment.Manifest{
		Duration: duration, SourceCosts: make([]byte, 2*len(starts)),
		Original: segment.Original{Tracks: []segment.TrackInfo{track, track}},
	})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		store := &manifestStore{manifest: encoded}
		newWatcher := func(onEvent func(model.Event)) storeview.Watcher {
			store.onEvent = onEvent
			return store
		}
		view := storeview.New(storeview.Config{Store: store, CacheBytes: 1, NewWatcher: newWatcher})
		resolver := NewResolver(sourcestate.Config{Profile: "profile", View: view, Store: emptyStore{}})
		defer resolver.Close()
		for range 3 {
			for number := range titleCount {
				title := segment.NewTitleRef(strconv.Itoa(number), "revision", "profile", 0)
				_, err := resolver.GetManifest(t.Context(), title.ID, title.TitleVersion, nil)
				require.NoError(t, err)
			}
			time.Sleep(manifestIdleTimeout / 2)
		}
		require.EqualValues(t, titleCount, store.readCount.Load())
		time.Sleep(2 * manifestIdleTimeout)
		resolver.manifests.CleanUp()
		require.Zero(t, resolver.manifests.WeightedSize(), "titles that are no longer in play take no memory")
	})
}
