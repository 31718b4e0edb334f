package executor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const testProfile = "fake-1"

var testTitle = segment.NewTitleRef("synthetic-1", fake.Revision, testProfile, 0)

// blockingStore records publishes, each of which waits until unblocked is closed.
type blockingStore struct {
	baseStore
	unblocked chan struct{}
	mutex     sync.Mutex
	keys      []segment.Key
}

func (s *blockingStore) PublishContent(ctx context.Context, key segment.Key, _ storeclient.Content) (model.Entry, bool, error) {
	select {
	case <-s.unblocked:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys = append(s.keys, key)
	return model.Entry{}, true, ctx.Err()
}

func newTestExecutor(t *testing.T) (*Executor, *blockingStore) {
	store := &blockingStore{unblocked: make(chan struct{})}
	executor := New(Config{
		Catalog: fake.Catalog{}, Profile: testProfile, Store: store,
		Encoder: fake.Encoder{Settings: profile.Settings{FakeSegmentBytes: 256}},
	})
	t.Cleanup(executor.Close)
	return executor, store
}

func newTestTask(track segment.Track, segmentCount uint32) (Task, *atomic.Int32, chan error) {
	var encodedCount atomic.Int32
	published := make(chan error, segmentCount)
	return Task{
		Title: testTitle, Track: track, Segments: segment.Range{End: segmentCount},
		OnEncoded:   func(uint32, []byte) { encodedCount.Add(1) },
		OnPublished: func(_ uint32, err error) { published <- err },
	}, &encodedCount, published
}

func TestQueueIsBoundedAndSurvivesCancellation(t *testing.T) {
	const queueLength = publishQueueBytes / minTaskBytes
	executor, store := newTestExecutor(t)
	task, encodedCount, published := newTestTask(segment.Track720p, 2*queueLength)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- executor.Execute(ctx, task) }()
	require.Eventually(t, func() bool { return encodedCount.Load() == queueLength }, time.Minute, time.Millisecond)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.EqualValues(t, queueLength, encodedCount.Load())
	close(store.unblocked)
	for range queueLength {
		require.NoError(t, <-published)
	}
}

func TestTaskOfAnotherProfileIsRefused(t *testing.T) {
	executor, _ := newTestExecutor(t)
	task, _, _ := newTestTask(segment.Track720p, 1)
	task.Title = segment.NewTitleRef(testTitle.ID, testTitle.Revision, "ffmpeg-1", 0)
	require.ErrorContains(t, executor.Execute(t.Context(), task), "same --encoder")
}

// baseStore is a store that is never restored.
type baseStore struct{ Store }

func (baseStore) GetEpoch() uint64 { return 0 }

func (baseStore) AfterEpoch(uint64, func()) func() bool { return func() bool { return true } }

type emptyStore struct{ baseStore }

func (emptyStore) Get(context.Context, segment.Key) (storeclient.Object, error) {
	return storeclient.Object{}, model.ErrNotFound
}

func TestManifestThatTheStoreLostIsBusy(t *testing.T) {
	for _, store := range []Store{emptyStore{}, destroyedStore{}} {
		// The embedding hides fake.Catalog's Describe method, so the manifest must come from the store.
		executor := New(Config{Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Store: store})
		t.Cleanup(executor.Close)
		task, _, _ := newTestTask(segment.Track720p, 1)
		require.Equal(t, problem.Busy, problem.GetCode(executor.Execute(t.Context(), task)))
	}
}

type destroyedStore struct{ baseStore }

func (destroyedStore) Get(context.Context, segment.Key) (storeclient.Object, error) {
	return storeclient.Object{}, model.ErrDestroyed
}

func TestOnlySlowReadsBlockATask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var states []bool
		monitor := newInputMonitor(func(isBlocked bool) { states = append(states, isBlocked) })
		for _, duration := range []time.Duration{minBlockedTime / 2, time.Second, minBlockedTime / 2} {
			_, _ = monitorRead(monitor, func() (int, error) {
				time.Sleep(duration)
				return 0, nil
			})
		}
		time.Sleep(time.Second)
		require.Equal(t, []bool{true, false}, states)
	})
}

func TestRemuxesAreBoundedByTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &blockingStore{unblocked: make(chan struct{})}
		remuxer := &countingRemuxer{}
		executor := New(Config{
			Catalog: fake.Catalog{HasOriginals: true}, Profile: testProfile, Store: store, Encoder: remuxer, MemoryLimit: 64 << 20,
		})
		defer executor.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		for index := range uint32(20) {
			request := &workerpb.RemuxRequest{
				Title: schedulerpb.EncodeTitleRef(testTitle), Track: uint32(segment.TrackOriginal), Index: index,
			}
			calls.Go(func() { _, _ = executor.Remux(ctx, request, nil) })
		}
		time.Sleep(300 * time.Millisecond)
		synctest.Wait()
		// A cancelled call frees its memory for a call that the cancellation has not reached yet.
		heldBytes := remuxer.byteCount.Load()
		cancel()
		calls.Wait()
		require.Positive(t, heldBytes)
		require.LessOrEqual(t, 3*heldBytes, int64(8<<20))
	})
}

type countingRemuxer struct {
	fake.Encoder
	byteCount atomic.Int64
}

func (r *countingRemuxer) Remux(ctx context.Context, job encoder.Job) ([]byte, error) {
	data, err := r.Encoder.Remux(ctx, job)
	r.byteCount.Add(int64(len(data)))
	return data, err
}

// rebuildOriginal returns the first segment of the original of testTitle, for a store that holds the digest of stored.
func rebuildOriginal(t *testing.T, executor *Executor, stored string) (string, error) {
	digest := segment.ComputeDigest([]byte(stored))
	response, err := executor.Remux(t.Context(), &workerpb.RemuxRequest{
		Title: schedulerpb.EncodeTitleRef(testTitle), Track: uint32(segment.TrackOriginal), StoredDigests: [][]byte{digest[:]},
	}, nil)
	return string(slices.Concat(response.GetSegments()...)), err
}

func TestRebuildFromADamagedCopyIsAFailureOfTheWorker(t *testing.T) {
	executor := New(Config{
		Catalog: fake.Catalog{HasOriginals: true}, Profile: testProfile, Encoder: fake.Encoder{},
		Store: unprobedStore{&blockingStore{}},
	})
	defer executor.Close()
	_, err := rebuildOriginal(t, executor, "stored")
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
}

// unprobedStore has no object, and its publishes block.
type unprobedStore struct{ *blockingStore }

func (unprobedStore) Get(context.Context, segment.Key) (storeclient.Object, error) {
	return storeclient.Object{}, model.ErrNotFound
}

func TestProbeCallEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		executor := New(Config{
			Catalog: fake.Catalog{}, Profile: testProfile, Encoder: fake.Encoder{}, Store: unprobedStore{&blockingStore{}},
		})
		defer executor.Close()
		ctx, cancel := context.WithTimeout(t.Context(), publishTimeout/2)
		defer cancel()
		startTime := time.Now()
		require.ErrorIs(t, executor.runProbe(ctx, testTitle, 0), context.DeadlineExceeded)
		require.Equal(t, publishTimeout/2, time.Since(startTime))
	})
}
