package executor

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// restoredDuringManifestStore is restored while the first publish of a manifest waits for it.
type restoredDuringManifestStore struct {
	*restorableStore
	restoreOnce *sync.Once
}

func (s restoredDuringManifestStore) PublishContent(
	ctx context.Context, key segment.Key, content storeclient.Content,
) (model.Entry, bool, error) {
	if key.Track == segment.TrackManifest {
		s.restoreOnce.Do(func() {
			time.Sleep(10 * time.Second) // The pages commit.
			s.restoreEmptyBackup()
		})
	}
	return s.restorableStore.PublishContent(ctx, key, content)
}

func probeThroughRestore(t *testing.T, store *restorableStore, title segment.TitleRef) error {
	executor := New(Config{
		Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Encoder: pageEncoder{page: "page"},
		Store: restoredDuringManifestStore{store, &sync.Once{}},
	})
	defer executor.Close()
	return executor.runProbe(t.Context(), title, 0)
}

func TestProbeThatCrossesARestoreStoresItsPagesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newRestorableStore()
		require.NoError(t, probeThroughRestore(t, store, testTitle))
		require.Equal(t, "page", store.getStoredPage(t))
	})
}

func TestProbeAddsNothingToAGenerationThatARestoreHasUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, title := newRestorableStore(), segment.NewTitleRef(testTitle.ID, testTitle.Revision, testProfile, 1)
		store.objects.Store(testTitle.Key(segment.TrackSuperseded, 0), []byte("cause"))
		require.Equal(t, problem.Busy, problem.GetCode(probeThroughRestore(t, store, title)))
		_, err := store.Get(t.Context(), title.Key(segment.TrackManifest, 0))
		require.ErrorIs(t, err, model.ErrNotFound)
	})
}

func TestPausedWorkerAddsNothingAfterARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newRestorableStore()
		executeTask := store.newWorker(t, pageEncoder{page: "old"})
		require.NoError(t, executeTask(segment.TrackManifest))
		store.beforeSegment = store.restoreEmptyBackup
		require.Equal(t, problem.Busy, problem.GetCode(executeTask(segment.Track720p)))
		require.Empty(t, store.getText(t, segment.Track720p))
	})
}
