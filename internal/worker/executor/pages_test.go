package executor

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/media/container/bundle"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

// The shared compressor creates a channel at its first use, which must not belong to a bubble of synctest.
var _, _ = bundle.Pack([][]byte{[]byte("page")})

// slowPageStore commits index pages after pageDelay, and other objects at once.
type slowPageStore struct {
	baseStore
	objects   *sync.Map
	pageDelay time.Duration
}

func (s slowPageStore) PublishContent(
	ctx context.Context, key segment.Key, content storeclient.Content,
) (model.Entry, bool, error) {
	if key.Track == segment.TrackSourceIndex {
		if err := wait.Sleep(ctx, s.pageDelay); err != nil {
			return model.Entry{}, false, err
		}
	}
	_, wasTaken := s.objects.LoadOrStore(key, content.Data)
	return model.Entry{}, !wasTaken, nil
}

func (s slowPageStore) Get(_ context.Context, key segment.Key) (storeclient.Object, error) {
	if data, exists := s.objects.Load(key); exists && data == nil {
		return storeclient.Object{}, model.ErrDestroyed
	} else if exists {
		return storeclient.Object{Data: data.([]byte)}, nil
	}
	return storeclient.Object{}, model.ErrNotFound
}

// getPageKey returns the key of the object that holds page 0 of the first manifest.
func (s slowPageStore) getPageKey(t *testing.T) segment.Key {
	object, err := s.Get(t.Context(), testTitle.Key(segment.TrackManifest, 0))
	require.NoError(t, err)
	manifest, err := segment.DecodeManifest(object.Data)
	require.NoError(t, err)
	return manifest.GetIndexPageKey(testTitle.TitleVersion, 0)
}

func (s slowPageStore) getStoredPage(t *testing.T) string {
	object, _ := s.Get(t.Context(), s.getPageKey(t))
	pages, _ := bundle.Unpack(object.Data)
	return string(pages[0])
}

// pageEncoder has one index page, and emits it as each segment.
type pageEncoder struct {
	fake.Encoder
	page string
}

func (e pageEncoder) Probe(ctx context.Context, title segment.TitleRef, file source.File) (encoder.Probe, error) {
	probe, err := e.Encoder.Probe(ctx, title, file)
	probe.IndexPages = [][]byte{[]byte(e.page)}
	return probe, err
}

func (pageEncoder) Encode(ctx context.Context, job encoder.Job, emit func(uint32, []byte) error) error {
	page, err := job.LoadIndexPage(ctx, 0)
	if err != nil {
		return err
	}
	return emit(0, page)
}

func executePageTask(t *testing.T, store slowPageStore, track segment.Track, page string) error {
	executor := New(Config{
		Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Store: store, Encoder: pageEncoder{page: page},
	})
	t.Cleanup(executor.Close)
	defer synctest.Wait()
	task, _, _ := newTestTask(track, 1)
	return executor.Execute(t.Context(), task)
}

func TestDestroyedIndexPageCostsAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := slowPageStore{objects: &sync.Map{}}
		require.NoError(t, executePageTask(t, store, segment.TrackManifest, "page"))
		store.objects.Store(store.getPageKey(t), nil)
		require.ErrorIs(t, executePageTask(t, store, segment.Track720p, "other"), model.ErrDestroyed)
		require.NoError(t, executePageTask(t, store, segment.Track720p, "page"))
		object, err := store.Get(t.Context(), testTitle.Key(segment.Track720p, 0))
		require.NoError(t, err)
		require.Equal(t, "page", string(object.Data))
	})
}

func TestIndexPagesCanFollowTheirManifest(t *testing.T) {
	for name, testCase := range map[string]struct {
		pageDelay   time.Duration
		rebuiltPage string
		expectedErr error
	}{
		"a page in transit is awaited":   {pageTimeout / 2, "other", nil},
		"a lost page is rebuilt":         {time.Hour, "page", nil},
		"another page is never accepted": {time.Hour, "other", segment.ErrSuperseded},
	} {
		synctest.Test(t, func(t *testing.T) {
			objects := &sync.Map{}
			executeTask := func(track segment.Track, page string, pageDelay time.Duration) error {
				return executePageTask(t, slowPageStore{objects: objects, pageDelay: pageDelay}, track, page)
			}
			require.NoError(t, executeTask(segment.TrackManifest, "page", testCase.pageDelay), name)
			require.ErrorIs(t, executeTask(segment.Track720p, testCase.rebuiltPage, 0), testCase.expectedErr, name)
			store := slowPageStore{objects: objects}
			object, _ := store.Get(t.Context(), testTitle.Key(segment.Track720p, 0))
			require.Equal(t, testCase.expectedErr == nil, string(object.Data) == "page", name)
			require.Equal(t, testCase.expectedErr == nil, store.getStoredPage(t) == "page", name)
		})
	}
}
