package executor

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/store/model"
)

// slowListingStore answers listings once unblocked is closed.
type slowListingStore struct {
	*restorableStore
	hasStarted, unblocked chan struct{}
}

func (s slowListingStore) ListCompleteEntries(context.Context, string, segment.TitleVersion) ([]model.Entry, error) {
	close(s.hasStarted)
	<-s.unblocked
	return nil, nil
}

// anyTitleEncoder probes every title as testTitle.
type anyTitleEncoder struct{ pageEncoder }

func (e anyTitleEncoder) Probe(ctx context.Context, _ segment.TitleRef, file source.File) (encoder.Probe, error) {
	return e.pageEncoder.Probe(ctx, testTitle, file)
}

func TestComparisonOfAChangedFilePrecedesThePublish(t *testing.T) {
	path := filepath.Join(t.TempDir(), "film.mp4")
	require.NoError(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
	store := slowListingStore{newRestorableStore(), make(chan struct{}), make(chan struct{})}
	catalog, err := archive.Open(archive.Config{Location: filepath.Dir(path)})
	require.NoError(t, err)
	revision, err := catalog.GetRevision(t.Context(), "film.mp4")
	require.NoError(t, err)
	title := segment.NewTitleRef("film.mp4", revision, testProfile, 0)
	executor := New(Config{
		Catalog: catalog, Profile: testProfile, Store: store, Encoder: anyTitleEncoder{pageEncoder{page: "page"}},
	})
	defer executor.Close()
	probe, _, published := newTestTask(segment.TrackManifest, 1)
	probe.Title = title
	require.NoError(t, executor.Execute(t.Context(), probe))
	require.NoError(t, <-published)

	time.Sleep(20 * time.Millisecond) // It exceeds the resolution of file times.
	require.NoError(t, os.Chmod(path, 0o640))
	task, encodedCount, published := newTestTask(segment.Track720p, 1)
	task.Title = title
	result := make(chan error, 1)
	go func() { result <- executor.Execute(t.Context(), task) }()
	<-store.hasStarted
	time.Sleep(300 * time.Millisecond)
	countDuringComparison := encodedCount.Load()
	close(store.unblocked)
	require.Zero(t, countDuringComparison)
	require.NoError(t, <-result)
	require.NoError(t, <-published)
}
