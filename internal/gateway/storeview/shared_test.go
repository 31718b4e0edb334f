package storeview

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// sharingHarness has a title whose segment 0 was ready at its subscription. It is also the owner of every segment.
type sharingHarness struct {
	Peers
	*Title
	deliverEvent func(model.Event)
	onPeerRead   func() error
}

func (*sharingHarness) IsOwner(segment.Key) bool { return false }

func (h *sharingHarness) Read(_ context.Context, _ segment.Key, requested ByteRange) (*Object, error) {
	data := []byte("from the peer")
	return NewPartialObject(storeclient.Object{Data: data}, 0, len(data)+requested.Length), h.onPeerRead()
}

func newSharingHarness() *sharingHarness {
	h := &sharingHarness{onPeerRead: func() error { return nil }}
	h.Title = New(Config{
		CacheBytes: 1 << 20, Store: callbackStore{onGet: func() {}}, Peers: h,
		NewWatcher: func(onEvent func(model.Event)) Watcher { h.deliverEvent = onEvent; return subscriptionSet{} },
	}).AcquireTitle("film", segment.TitleVersion{})
	h.deliverEvent(model.Event{Kind: model.EventSnapshot, Ready: indexSets{segment.Track720p: {{End: 1}}}})
	return h
}

func (h *sharingHarness) fetchText(t *testing.T, index uint32, requested ByteRange) string {
	object, err := h.FetchRange(t.Context(), segment.Key{Track: segment.Track720p, Index: index}, requested, nil)
	require.NoError(t, err)
	return string(object.Data)
}

func TestOnlyTheFirstReadOfANewSegmentSkipsItsOwner(t *testing.T) {
	h := newSharingHarness()
	h.deliverEvent(model.Event{Kind: model.EventReady, Entry: model.Entry{Key: segment.Key{Track: segment.Track720p, Index: 1}}})
	require.Equal(t, "plaintext", h.fetchText(t, 1, ByteRange{}))
	h.view.cache.InvalidateAll()
	require.Equal(t, "from the peer", h.fetchText(t, 1, ByteRange{}))
	h.onPeerRead = func() error { return errors.New("the owner has failed") }
	require.Equal(t, "plaintext", h.fetchText(t, 0, ByteRange{}))
}

func TestRangesOfAHotSegmentStopReachingItsOwner(t *testing.T) {
	h := newSharingHarness()
	for offset := range 1000 {
		h.fetchText(t, 0, ByteRange{Offset: offset, Length: 1})
	}
	require.InDelta(t, 1.5*hotRangeCount, h.view.Counters.PeerReads.Load(), 0.5*hotRangeCount)
}

func TestPurgeDuringAReadFromAPeerServesNothing(t *testing.T) {
	for _, requested := range []ByteRange{{}, {Length: 1}} {
		h, key := newSharingHarness(), segment.Key{Track: segment.Track720p}
		h.onPeerRead = func() error { h.deliverEvent(model.Event{Kind: model.EventRetired}); return nil }
		_, err := h.FetchRange(t.Context(), key, requested, nil)
		require.ErrorIs(t, err, ErrPurged)
		require.Zero(t, h.view.cache.EstimatedSize())
		_, err = h.view.ReadForPeer(t.Context(), key)
		require.ErrorIs(t, err, ErrPurged)
	}
}

func TestCacheIsSharedOnlyDuringLastingContactWithTheStore(t *testing.T) {
	view := newSharingHarness().view
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		go view.MonitorStore(t.Context(), func() bool { return time.Since(start)/(3*time.Second) != 1 })
		for _, expected := range []bool{false, true, false, false, false, true} {
			time.Sleep(1500 * time.Millisecond)
			require.Equal(t, expected, view.CheckSharing() == nil, "at %s", time.Since(start))
		}
	})
}
