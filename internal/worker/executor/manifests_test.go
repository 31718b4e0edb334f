package executor

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/storeclient"
)

type countingStore struct {
	*restorableStore
	readCount atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, key segment.Key) (storeclient.Object, error) {
	s.readCount.Add(1)
	return s.restorableStore.Get(ctx, key)
}

func TestIndexedTitleInPlayTakesOneReadUntilATrackIsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, manifest := &countingStore{restorableStore: newRestorableStore()}, describeTestTitle(t)
		addManifest := func(keyIndex, index uint32, track segment.Track) {
			manifest.Index, manifest.Original.Tracks = index, append(manifest.Original.Tracks, segment.TrackInfo{Track: track})
			encoded, err := segment.EncodeManifest(&manifest)
			require.NoError(t, err)
			store.objects.Store(testTitle.GetManifestKey(keyIndex), encoded)
		}
		executor := New(Config{
			Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Store: store, Encoder: trackRemuxer{},
		})
		defer executor.Close()
		remuxSegment := func(track segment.Track, index uint32) {
			request := &workerpb.RemuxRequest{Title: schedulerpb.EncodeTitleRef(testTitle), Track: uint32(track), Index: index}
			_, err := executor.Remux(t.Context(), request, nil)
			require.NoError(t, err)
		}
		addManifest(0, segment.IndexedManifestIndex, segment.TrackOriginal)
		for index := range uint32(100) {
			remuxSegment(segment.TrackOriginal, index)
			time.Sleep(segment.Duration)
		}
		require.EqualValues(t, 1, store.readCount.Load())

		addManifest(segment.IndexedManifestIndex+1, segment.IndexedManifestIndex+1, pairedAudio)
		remuxSegment(pairedAudio, 0)
		readCount := store.readCount.Load()
		time.Sleep(time.Minute)
		remuxSegment(pairedAudio, 1)
		require.Equal(t, readCount, store.readCount.Load())
	})
}
