package executor

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/knownbug"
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

// probeAndChangeMode returns an executor that has probed title, whose file then got a new change time.
func probeAndChangeMode(t *testing.T) (*Executor, slowListingStore, segment.TitleRef) {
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
	t.Cleanup(func() { executor.Close() })
	probe, _, published := newTestTask(segment.TrackManifest, 1)
	probe.Title = title
	require.NoError(t, executor.Execute(t.Context(), probe))
	require.NoError(t, <-published)

	time.Sleep(20 * time.Millisecond) // It exceeds the resolution of file times.
	require.NoError(t, os.Chmod(path, 0o640))
	return executor, store, title
}

func TestComparisonOfAChangedFilePrecedesThePublish(t *testing.T) {
	executor, store, title := probeAndChangeMode(t)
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

func TestSlowComparisonMakesNoSegmentOfItsTitleLate(t *testing.T) {
	t.Parallel()
	executor, store, title := probeAndChangeMode(t)
	task, _, published := newTestTask(segment.Track720p, 1)
	task.Title = title
	result := make(chan error, 1)
	go func() { result <- executor.Execute(t.Context(), task) }()
	<-store.hasStarted
	startedAt := time.Now()
	time.AfterFunc(demand.MustDeadline, func() { close(store.unblocked) })
	require.NoError(t, <-result)
	require.NoError(t, <-published)
	var symptom error
	if wait := time.Since(startedAt); wait >= demand.MustDeadline {
		symptom = fmt.Errorf("the segment was published after %v, expected less than %v", wait, demand.MustDeadline)
	}
	knownbug.Expect(t, symptom)
}
