package objectstore

import (
	"context"
	"fmt"
	"iter"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/mounts"
)

// hungStore blocks each call for a name with hungPrefix until resumed is closed.
type hungStore struct {
	Store
	hungPrefix   atomic.Value
	resumed      chan struct{}
	blockedCount atomic.Int32
	// mountIDs maps a mount point to its ID, and linkTargets a name to the name that it links to.
	mountIDs, linkTargets sync.Map
	// answersProbes simulates a file system whose statfs needs no server.
	answersProbes atomic.Bool
}

func (s *hungStore) followLink(name string) string {
	if target, isLink := s.linkTargets.Load(name); isLink {
		return target.(string)
	}
	return name
}

func (s *hungStore) accessName(name string) {
	if strings.HasPrefix(s.followLink(name), s.hungPrefix.Load().(string)) {
		s.blockedCount.Add(1)
		<-s.resumed
	}
}

// resolvePath never blocks, as if the kernel had cached all directory entries.
func (s *hungStore) resolvePath(name string, visit func(mounts.Position) error) (mounts.Resolution, error) {
	position := mounts.Position{MountPoint: "/", Path: "/"}
	for element := range strings.SplitSeq(s.followLink(name), "/") {
		position.Path = path.Join(position.Path, element)
		if id, isMountPoint := s.mountIDs.Load(position.Path[1:]); isMountPoint {
			position.MountID, position.MountPoint = id.(int), position.Path
		}
		if err := visit(position); err != nil {
			return mounts.Resolution{}, err
		}
	}
	return mounts.Resolution{Position: position}, nil
}

func (s *hungStore) probeDirectory(absolutePath string) {
	if !s.answersProbes.Load() {
		s.accessName(absolutePath[1:])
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
		guard := newCallGuard()
		guard.resolvePath, guard.probeDirectory = hung.resolvePath, hung.probeDirectory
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
		hung.mountIDs.Store("disks/hung", 1)
		requireRead(t, store, "disks/hung/first", problem.SourceUnavailable, 5*time.Second)
		for index := range 2 * maxGuardedCalls {
			requireRead(t, store, fmt.Sprint("disks/hung/", index, "/film"), problem.SourceUnavailable, 0)
		}
		require.EqualValues(t, 2, hung.blockedCount.Load(), "the first read and one probe")
		requireRead(t, store, "disks/healthy/film", "", 0)
		hung.hungPrefix.Store("nothing")
		hung.mountIDs.Delete("disks/hung")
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
		require.IsType(t, inspectedStore{}, store)
		_, err = store.Stat(ctx, "film.mp4")
		require.ErrorIs(t, err, context.Canceled)
	}
	runHungStoreTest(t, "nothing", func(t *testing.T, _ *hungStore, store Store) {
		step := callStep{mounts.Position{MountPoint: "/", Path: "/film"}, stepOperation}
		for permits := &store.(guardedStore).guard.permits; ; { // No call for the file can start.
			if released, _ := permits.acquirePermit(step); released != nil {
				break
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		require.ErrorIs(t, store.ReadRange(ctx, Object{Name: "film"}, make([]byte, 5), 0), context.DeadlineExceeded)
	})
}

// sendBurst starts more reads at once than there are permits, and waits until all have failed.
func sendBurst(t *testing.T, store Store, formatName func(index int) string, whileBlocked func()) {
	ctx, cancel := context.WithTimeout(t.Context(), (probeTimeoutTicks+2)*guardTick)
	defer cancel()
	var reads sync.WaitGroup
	for index := range maxGuardedCalls + 100 {
		reads.Go(func() { _ = store.ReadRange(ctx, Object{Name: formatName(index)}, make([]byte, 5), 0) })
	}
	synctest.Wait()
	whileBlocked()
	reads.Wait()
	whileBlocked()
}

func TestBurstOnAHungMountLeavesThreadsForOtherFiles(t *testing.T) {
	for name, formatName := range map[string]func(*hungStore, int) string{
		"one file":         func(*hungStore, int) string { return "disks/hung/film" },
		"many files":       func(_ *hungStore, index int) string { return fmt.Sprint("disks/hung/", index) },
		"many directories": func(_ *hungStore, index int) string { return fmt.Sprint("disks/hung/", index, "/film") },
		"many mounts": func(hung *hungStore, index int) string {
			hung.mountIDs.Store(fmt.Sprint("disks/hung", index%40), 2+index%40)
			return fmt.Sprint("disks/hung", index%40, "/", index, "/film")
		},
		"links": func(hung *hungStore, index int) string {
			hung.linkTargets.Store(fmt.Sprint("disks/link", index), fmt.Sprint("disks/hung/", index))
			return fmt.Sprint("disks/link", index)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHungStoreTest(t, "disks/hung", func(t *testing.T, hung *hungStore, store Store) {
				hung.mountIDs.Store("disks/hung", 1)
				hung.answersProbes.Store(true)
				sendBurst(t, store, func(index int) string { return formatName(hung, index) },
					func() { requireRead(t, store, "disks/film", "", 0) })
				require.Less(t, int(hung.blockedCount.Load()), maxGuardedCalls)
			})
		})
	}
}

func TestHungDirectoryLeavesThreadsForTheRestOfItsMount(t *testing.T) {
	runHungStoreTest(t, "hung/", func(t *testing.T, _ *hungStore, store Store) {
		sendBurst(t, store, func(index int) string { return fmt.Sprint("hung/", index) },
			func() { requireRead(t, store, "healthy/film", "", 0) })
		requireRead(t, store, "hung/unknown", problem.SourceUnavailable, 0)
	})
}
