package storeview

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// stalledTierStore has index 0 on its disks. The other indexes are in a cold tier that never answers.
type stalledTierStore struct{ Store }

func (stalledTierStore) Get(ctx context.Context, key segment.Key) (storeclient.Object, error) {
	if key.Index > 0 && storeclient.RunPackedReadHook(ctx) == nil {
		<-ctx.Done()
	}
	return storeclient.Object{Data: []byte("local")}, ctx.Err()
}

// viewPeers makes owner the owner of every segment.
type viewPeers struct {
	Peers
	owner *View
}

func (viewPeers) IsOwner(segment.Key) bool { return false }

func (p viewPeers) Read(ctx context.Context, key segment.Key, _ ByteRange) (*Object, error) {
	return p.owner.ReadForPeer(ctx, key)
}

func TestStalledColdTierDelaysNoOtherRead(t *testing.T) {
	const coldReadCount = 2 * maxConcurrentReads
	newView := func(peers Peers) *View {
		return New(Config{
			CacheBytes: 1 << 20, Store: stalledTierStore{}, Peers: peers,
			NewWatcher: func(func(model.Event)) Watcher { return subscriptionSet{} },
		})
	}
	owner := newView(nil)
	requester := newView(viewPeers{owner: owner})
	synctest.Test(t, func(t *testing.T) {
		var title *Title
		for _, view := range []*View{owner, requester} {
			title = view.AcquireTitle("film", segment.TitleVersion{})
			title.applyEvent(model.Event{Kind: model.EventSnapshot, Ready: indexSets{segment.Track720p: {{End: 1 + coldReadCount}}}})
		}
		for index := range uint32(coldReadCount) {
			go func() { _, _ = title.Fetch(t.Context(), segment.Key{Track: segment.Track720p, Index: 1 + index}, nil) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 3*coldPeerTimeout)
		defer cancel()
		_, err := title.Fetch(ctx, segment.Key{Track: segment.Track720p}, nil)
		require.NoError(t, err)
		require.EqualValues(t, 1, requester.Counters.PeerReads.Load())
	})
}

// stalledTitleStore has all objects in a cold tier that answers only for the zero title.
type stalledTitleStore struct{ Store }

func (stalledTitleStore) Get(ctx context.Context, key segment.Key) (storeclient.Object, error) {
	if storeclient.RunPackedReadHook(ctx) == nil && key.Title != (segment.TitleVersion{}) {
		<-ctx.Done()
	}
	return storeclient.Object{Data: []byte("packed")}, ctx.Err()
}

func TestStalledPacksOfOneTitleDelayNoOtherTitle(t *testing.T) {
	view := New(Config{
		CacheBytes: 1 << 20, Store: stalledTitleStore{}, NewWatcher: func(func(model.Event)) Watcher { return subscriptionSet{} },
	})
	synctest.Test(t, func(t *testing.T) {
		for index := range uint32(4 * maxConcurrentReads) {
			go func() { _, _ = view.readStored(t.Context(), segment.TitleVersion{Version: 1}.Key(0, index), nil) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := view.readStored(ctx, segment.Key{}, nil)
		require.NoError(t, err)
	})
}
