package executor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// indexingEncoder has the page "sampled" after a probe, and "complete" after a pass.
type indexingEncoder struct {
	pageEncoder
	passCount int
	// editResult, if set, runs at the end of each pass.
	editResult func(*encoder.IndexResult)
}

func newIndexingEncoder(editResult func(*encoder.IndexResult)) *indexingEncoder {
	created := &indexingEncoder{pageEncoder: pageEncoder{page: "sampled"}, editResult: editResult}
	created.Settings = profile.Settings{FakeCost: time.Millisecond}
	return created
}

func (e *indexingEncoder) IndexSource(
	ctx context.Context, title segment.TitleRef, file source.File, reportProgress func(int64) error,
) (encoder.IndexResult, error) {
	e.passCount++
	result, err := e.Encoder.IndexSource(ctx, title, file, reportProgress)
	if result.Probe.IndexPages = [][]byte{[]byte("complete")}; e.editResult != nil {
		e.editResult(&result)
	}
	return result, err
}

func (s *restorableStore) readIndexRecord(t *testing.T, title segment.TitleRef) segment.IndexRecord {
	object, err := s.Get(t.Context(), title.Key(segment.TrackIndexRecord, 0))
	require.NoError(t, err)
	record, err := segment.DecodeIndexRecord(object.Data)
	require.NoError(t, err)
	return record
}

func TestJobsOfAnIndexedVersionUseTheCompleteProbe(t *testing.T) {
	for _, probeTime := range []string{"never", "before", "during", "after"} {
		runSynchronousSubtest(t, probeTime, func(t *testing.T) {
			store := newRestorableStore()
			probeAt := func(current string) {
				if current == probeTime {
					require.NoError(t, store.newWorker(t, newIndexingEncoder(nil))(segment.TrackManifest))
				}
			}
			indexer := newIndexingEncoder(func(*encoder.IndexResult) { probeAt("during") })
			probeAt("before")
			require.NoError(t, store.newWorker(t, indexer)(segment.TrackIndexRecord))
			probeAt("after")
			require.NoError(t, store.newWorker(t, indexer)(segment.Track720p))
			require.Equal(t, "complete", store.getText(t, segment.Track720p))
			require.Empty(t, store.readIndexRecord(t, testTitle).Damage)
			require.Empty(t, store.getText(t, segment.TrackSuperseded))
			require.Equal(t, 1, indexer.passCount)
		})
	}
}

func TestAPassWithOtherOutputSupersedesTheVersionAndIndexesTheNext(t *testing.T) {
	store := newRestorableStore()
	indexer := newIndexingEncoder(func(result *encoder.IndexResult) { result.Probe.Manifest.Duration++ })
	executeTask := store.newWorker(t, indexer)
	require.NoError(t, executeTask(segment.TrackManifest))
	require.Equal(t, problem.VersionGone, problem.GetCode(executeTask(segment.TrackIndexRecord)))
	require.Equal(t, fullProbeCause, store.getText(t, segment.TrackSuperseded))
	require.Empty(t, store.getText(t, segment.TrackIndexRecord))
	next := segment.NewTitleRef(testTitle.ID, fake.Revision, testProfile, 1)
	require.Positive(t, store.readIndexRecord(t, next).SegmentTime)
	object, err := store.Get(t.Context(), next.Key(segment.TrackManifest, 0))
	require.NoError(t, err)
	manifest, err := segment.DecodeManifest(object.Data)
	require.NoError(t, err)
	require.Equal(t, describeTestTitle(t).Duration+1, manifest.Duration)
	require.Equal(t, 1, indexer.passCount)
}

// gapEncoder is a Reprober that finds the gap of a stored probe filled in each intact pass.
type gapEncoder struct {
	*indexingEncoder
	encoder.Reprober
}

func (e gapEncoder) AdoptSettings(*segment.Manifest) encoder.Encoder { return e }

func (gapEncoder) CompareOutput(_ context.Context, job encoder.Job, probe *encoder.Probe) error {
	if probe.WasIncomplete = job.Manifest.HasUnreadRanges(); probe.WasIncomplete && !probe.IsIncomplete {
		return encoder.ErrGapFilled
	}
	return nil
}

func TestAPassAfterARepairSupersedesTheDamagedVersion(t *testing.T) {
	store, indexer := newRestorableStore(), gapEncoder{indexingEncoder: newIndexingEncoder(func(result *encoder.IndexResult) {
		result.Status, result.Detail, result.Probe.IsIncomplete = encoder.IndexDamaged, "chunk 1 is missing", true
		result.Probe.Manifest.EncoderData = []byte(`{"UnreadRanges":[{}]}`)
	})}
	for range 2 {
		require.NoError(t, store.newWorker(t, indexer)(segment.TrackIndexRecord))
		require.Equal(t, "chunk 1 is missing", store.readIndexRecord(t, testTitle).Damage)
	}
	indexer.editResult = nil
	require.Equal(t, problem.VersionGone, problem.GetCode(store.newWorker(t, indexer)(segment.TrackIndexRecord)))
	require.Empty(t, store.readIndexRecord(t, segment.NewTitleRef(testTitle.ID, fake.Revision, testProfile, 1)).Damage)
}

func TestAPassWaitsWhileItIsSuspendedAndLeavesDamageToASecondWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newRestorableStore()
		executor := New(Config{
			Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Store: store,
			Encoder: newIndexingEncoder(func(result *encoder.IndexResult) { result.Status = encoder.IndexDamaged }),
		})
		defer executor.Close()
		task, _, _ := newTestTask(segment.TrackIndexRecord, 1)
		task.Suspension, task.NeedsCompleteProbe = &encoder.Suspension{}, true
		task.Suspension.SetSuspended(true)
		time.AfterFunc(time.Hour, func() { task.Suspension.SetSuspended(false) })
		startTime := time.Now()
		require.Equal(t, problem.IncompleteProbe, problem.GetCode(executor.Execute(t.Context(), task)))
		require.Equal(t, time.Hour, time.Since(startTime))
		require.Empty(t, store.getText(t, segment.TrackManifest))
	})
}

// rereadingEncoder reads the source once more after the last report of progress, as the check of a gained track does.
type rereadingEncoder struct {
	fake.Encoder
	beforeRead, afterRead func()
}

func (e rereadingEncoder) IndexSource(
	ctx context.Context, title segment.TitleRef, file source.File, reportProgress func(int64) error,
) (encoder.IndexResult, error) {
	result, err := e.Encoder.IndexSource(ctx, title, file, reportProgress)
	e.beforeRead()
	defer e.afterRead()
	_, _ = file.ReadAt(ctx, make([]byte, 1), 0)
	return result, err
}

func TestEveryReadOfASuspendedPassWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		task, _, published := newTestTask(segment.TrackIndexRecord, 1)
		task.Suspension = &encoder.Suspension{}
		startTime := time.Now()
		time.AfterFunc(time.Hour, func() { task.Suspension.SetSuspended(false) })
		executor := New(Config{Catalog: fake.Catalog{}, Profile: testProfile, Store: newRestorableStore(), Encoder: rereadingEncoder{
			beforeRead: func() { task.Suspension.SetSuspended(true) },
			afterRead:  func() { require.Equal(t, time.Hour, time.Since(startTime)) },
		}})
		defer executor.Close()
		require.NoError(t, executor.Execute(t.Context(), task))
		require.NoError(t, <-published)
	})
}

func TestTheRecordOfASyntheticTitleSaysWhetherItIsSlow(t *testing.T) {
	for name, test := range map[string]struct {
		settings profile.Settings
		isSlow   bool
	}{
		"usual":       {profile.Settings{FakeCost: time.Second}, false},
		"long GOP":    {profile.Settings{FakeCost: time.Second, FakeGOPs: []time.Duration{time.Minute}}, true},
		"slow encode": {profile.Settings{FakeCost: 1100 * time.Millisecond, FakeSlowRatio: 1}, true},
	} {
		store := newRestorableStore()
		executor := New(Config{
			Catalog: fake.Catalog{GOPs: test.settings.FakeGOPs}, Profile: testProfile, Store: store,
			Encoder: fake.Encoder{Settings: test.settings},
		})
		t.Cleanup(executor.Close)
		task, _, published := newTestTask(segment.TrackIndexRecord, 1)
		require.NoError(t, executor.Execute(t.Context(), task))
		require.NoError(t, <-published)
		require.Equal(t, test.isSlow, store.readIndexRecord(t, testTitle).IsSlow(), name)
	}
}
