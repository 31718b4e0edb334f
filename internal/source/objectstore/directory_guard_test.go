package objectstore

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
)

// hungStore blocks each call for a name with hungPrefix until resumed is closed.
type hungStore struct {
	Store
	hungPrefix   atomic.Value
	resumed      chan struct{}
	blockedCount atomic.Int32
}

func (s *hungStore) accessName(name string) {
	if strings.HasPrefix(name, s.hungPrefix.Load().(string)) {
		s.blockedCount.Add(1)
		<-s.resumed
	}
}

func (s *hungStore) ReadRange(_ context.Context, object Object, buffer []byte, _ int64) error {
	s.accessName(object.Name)
	copy(buffer, "video")
	return nil
}

func (s *hungStore) ListDirectory(_ context.Context, directory string, _ Entry) iter.Seq2[Entry, error] {
	return func(func(Entry, error) bool) { s.accessName(directory) }
}

func runHungStoreTest(t *testing.T, hungPrefix string, runTest func(*testing.T, *hungStore, Store)) {
	synctest.Test(t, func(t *testing.T) {
		hung := &hungStore{resumed: make(chan struct{})}
		hung.hungPrefix.Store(hungPrefix)
		guard := newCallGuard(hung.accessName)
		guard.readMounts = func() string { return hung.hungPrefix.Load().(string) }
		runTest(t, hung, guardedStore{hung, guard})
		close(hung.resumed)
		time.Sleep(time.Second)
	})
}

func requireRead(t *testing.T, store Store, name string, expected problem.Code, maxDuration time.Duration) {
	t.Helper()
	startedAt := time.Now()
	err := store.ReadRange(t.Context(), Object{Name: name}, make([]byte, 5), 0)
	if require.LessOrEqual(t, time.Since(startedAt), maxDuration); expected == "" {
		require.NoError(t, err)
	} else {
		require.Equal(t, expected, problem.GetCode(err), err)
	}
}

func TestHungMountFailsOnlyItsOwnFilesUntilItIsUnmounted(t *testing.T) {
	runHungStoreTest(t, "disks/hung", func(t *testing.T, hung *hungStore, store Store) {
		requireRead(t, store, "disks/hung/first", problem.SourceUnavailable, 5*time.Second)
		for index := range 2 * maxGuardedCalls {
			requireRead(t, store, fmt.Sprint("disks/hung/", index, "/film"), problem.SourceUnavailable, 0)
		}
		require.EqualValues(t, 2, hung.blockedCount.Load(), "the first read and one probe")
		requireRead(t, store, "disks/healthy/film", "", 0)
		hung.hungPrefix.Store("nothing")
		time.Sleep(time.Second)
		requireRead(t, store, "disks/hung/first", "", 0)
	})
}

func TestSlowFileIsReadAndHungFileFailsAlone(t *testing.T) {
	runHungStoreTest(t, "disk/film", func(t *testing.T, hung *hungStore, store Store) {
		time.AfterFunc(8*time.Second, func() { hung.resumed <- struct{}{} })
		requireRead(t, store, "disk/film", "", 8*time.Second)
		synctest.Wait()
		requireRead(t, store, "disk/film", problem.SourceUnavailable, 11*time.Second)
		requireRead(t, store, "disk/film", problem.SourceUnavailable, 0)
		requireRead(t, store, "disk/other", "", 0)
		hung.resumed <- struct{}{}
		synctest.Wait()
		time.AfterFunc(time.Millisecond, func() { hung.resumed <- struct{}{} })
		requireRead(t, store, "disk/film", "", time.Millisecond)
	})
}

func TestAbandonedCallsEndAndLeaveTheBufferAlone(t *testing.T) {
	runHungStoreTest(t, "film", func(t *testing.T, hung *hungStore, store Store) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		buffer := make([]byte, 5)
		require.ErrorIs(t, store.ReadRange(ctx, Object{Name: "film"}, buffer, 0), context.DeadlineExceeded)
		hung.resumed <- struct{}{}
		synctest.Wait()
		require.Equal(t, make([]byte, 5), buffer)

		var listErr error
		for _, listErr = range store.ListDirectory(t.Context(), "films", Entry{}) {
			break
		}
		require.Equal(t, problem.SourceUnavailable, problem.GetCode(listErr))
	})
}

func TestDirectoriesOfNodesFollowTheirContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, isStrict := range []bool{false, true} {
		store, err := Open(Config{Location: t.TempDir(), IsStrict: isStrict})
		require.NoError(t, err)
		require.IsType(t, guardedStore{}, store)
		store.(guardedStore).guard.threads = nil // No call can start.
		_, err = store.Stat(ctx, "film.mp4")
		require.ErrorIs(t, err, context.Canceled)
	}
}
