package executor

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/media/container/bundle"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// restorableStore calls beforeSegment, if set, before it commits a segment.
type restorableStore struct {
	slowPageStore
	epoch atomic.Uint64
	// epochEnds holds the callbacks of AfterEpoch.
	epochEnds                         sync.Map
	beforeSegment, beforeSupersession func()
}

func newRestorableStore() *restorableStore {
	return &restorableStore{slowPageStore: slowPageStore{objects: &sync.Map{}}}
}

func (s *restorableStore) GetEpoch() uint64 { return s.epoch.Load() }

func (s *restorableStore) AfterEpoch(epoch uint64, onEnd func()) (stop func() bool) {
	if s.epochEnds.Store(&onEnd, onEnd); epoch != s.GetEpoch() {
		onEnd()
	}
	return func() bool {
		_, isPending := s.epochEnds.LoadAndDelete(&onEnd)
		return isPending
	}
}

func (s *restorableStore) PublishContent(
	ctx context.Context, key segment.Key, content storeclient.Content,
) (model.Entry, bool, error) {
	if key.Track == segment.Track720p && s.beforeSegment != nil {
		s.beforeSegment()
	} else if key.Track == segment.TrackSuperseded && s.beforeSupersession != nil {
		s.beforeSupersession()
	}
	if err := ctx.Err(); err != nil {
		return model.Entry{}, false, err
	} else if content.Epoch != nil && *content.Epoch != s.GetEpoch() {
		return model.Entry{}, false, storeclient.ErrEpochEnded
	}
	return s.slowPageStore.PublishContent(ctx, key, content)
}

func (s *restorableStore) restoreEmptyBackup() {
	s.objects.Clear()
	s.epoch.Add(1)
	for _, onEnd := range s.epochEnds.Range {
		onEnd.(func())()
	}
}

func (s *restorableStore) getText(t *testing.T, track segment.Track) string {
	object, _ := s.Get(t.Context(), testTitle.Key(track, 0))
	return string(object.Data)
}

// newWorker returns a function that runs a task of one object to its end.
func (s *restorableStore) newWorker(t *testing.T, segmentEncoder encoder.Encoder) func(segment.Track) error {
	executor := New(Config{
		Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Store: s, Encoder: segmentEncoder,
	})
	t.Cleanup(executor.Close)
	return func(track segment.Track) error {
		task, _, published := newTestTask(track, 1)
		if err := executor.Execute(t.Context(), task); err != nil {
			return err
		}
		return <-published
	}
}

func TestLosingProbeUsesThePagesOfTheWinner(t *testing.T) {
	store := newRestorableStore()
	require.NoError(t, store.newWorker(t, pageEncoder{page: "winner"})(segment.TrackManifest))
	loser := store.newWorker(t, pageEncoder{page: "loser"})
	require.NoError(t, loser(segment.TrackManifest))
	require.NoError(t, loser(segment.Track720p))
	require.Equal(t, "winner", store.getText(t, segment.Track720p))
}

func TestPageOfAnotherProbeSupersedesTheVersion(t *testing.T) {
	store := newRestorableStore()
	require.NoError(t, store.newWorker(t, pageEncoder{page: "page"})(segment.TrackManifest))
	bundles, _ := bundle.Pack([][]byte{[]byte("orphan")})
	store.objects.Store(store.getPageKey(t), bundles[0])
	require.ErrorIs(t, store.newWorker(t, pageEncoder{})(segment.Track720p), segment.ErrSuperseded)
	require.Empty(t, store.getText(t, segment.Track720p))
	require.NotEmpty(t, store.getText(t, segment.TrackSuperseded))
}

func TestDefectOfAProbeThatARestoreUndoesSupersedesNothing(t *testing.T) {
	store := newRestorableStore()
	require.NoError(t, store.newWorker(t, pageEncoder{page: "page"})(segment.TrackManifest))
	bundles, _ := bundle.Pack([][]byte{[]byte("orphan")})
	store.objects.Store(store.getPageKey(t), bundles[0])
	store.beforeSupersession = sync.OnceFunc(store.restoreEmptyBackup)
	require.Error(t, store.newWorker(t, pageEncoder{})(segment.Track720p))
	require.Empty(t, store.getText(t, segment.TrackSuperseded))
}

// interruptedEncoder calls interrupt before it emits its page.
type interruptedEncoder struct {
	pageEncoder
	interrupt func()
}

func (e *interruptedEncoder) Encode(ctx context.Context, job encoder.Job, emit func(uint32, []byte) error) error {
	e.interrupt()
	return e.pageEncoder.Encode(ctx, job, emit)
}

func runSynchronousSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func TestRestoreNeverMixesTwoProbes(t *testing.T) {
	const beforeJob, duringEncode, duringPublish = 0, 1, 2
	for name, testCase := range map[string]struct {
		phase int
		// newPage is that of the probe after the restore.
		newPage, expectedSegment string
		expectedCode             problem.Code
	}{
		"before the job":                 {beforeJob, "new", "new", ""},
		"during the encode":              {duringEncode, "new", "", problem.Busy},
		"during the encode, same probe":  {duringEncode, "old", "old", ""},
		"during the publish":             {duringPublish, "new", "", problem.Busy},
		"during the publish, same probe": {duringPublish, "old", "old", ""},
	} {
		runSynchronousSubtest(t, name, func(t *testing.T) {
			store, stale := newRestorableStore(), &interruptedEncoder{pageEncoder{page: "old"}, func() {}}
			executeTask := store.newWorker(t, stale)
			require.NoError(t, executeTask(segment.TrackManifest))
			require.NoError(t, executeTask(segment.Track360p))
			restore := func() {
				store.restoreEmptyBackup()
				require.NoError(t, store.newWorker(t, pageEncoder{page: testCase.newPage})(segment.TrackManifest))
			}
			switch testCase.phase {
			case beforeJob:
				restore()
			case duringEncode:
				stale.interrupt = restore
			default:
				store.beforeSegment = sync.OnceFunc(restore)
			}
			if err := executeTask(segment.Track720p); testCase.expectedCode == "" {
				require.NoError(t, err)
			} else {
				require.Equal(t, testCase.expectedCode, problem.GetCode(err))
			}
			require.Equal(t, testCase.expectedSegment, store.getText(t, segment.Track720p))
			require.NotEmpty(t, store.getText(t, segment.TrackManifest))
			require.Empty(t, store.getText(t, segment.TrackSuperseded))
		})
	}
}

func TestPublishThatWaitsThroughARestoreAddsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newRestorableStore()
		executeTask := store.newWorker(t, pageEncoder{page: "old"})
		require.NoError(t, executeTask(segment.TrackManifest))
		store.beforeSegment = func() {
			store.restoreEmptyBackup()
			time.Sleep(time.Second)
		}
		require.Equal(t, problem.Busy, problem.GetCode(executeTask(segment.Track720p)))
		require.Empty(t, store.getText(t, segment.Track720p)+store.getText(t, segment.TrackManifest))
	})
}
