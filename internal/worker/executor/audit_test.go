package executor

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/wait"
)

// auditStepCount steps of one second make an audit, and each covers a minute of the title.
const auditStepCount = 20

// auditingEncoder waits for the audit up to heldUntil in each encode, if that is set.
type auditingEncoder struct {
	fake.Encoder
	auditCount     *atomic.Int32
	auditErr       error
	packetAuditErr error
	heldUntil      time.Duration
}

func (e auditingEncoder) Encode(ctx context.Context, job encoder.Job, emit func(uint32, []byte) error) error {
	need := encoder.ScanNeed{Until: e.heldUntil}
	if job.Scans.StartScan(need, e.heldUntil == 0); e.heldUntil > 0 {
		if records, err := job.Scans.WaitForScan(ctx, need); err != nil {
			return err
		} else if records != nil {
			return problem.Errorf(problem.SourceDamaged, "%s", records[0].Damage)
		}
	}
	return emit(0, []byte("segment"))
}

func (e auditingEncoder) Audit(ctx context.Context, _ encoder.Job, reportProgress func(time.Duration) error) error {
	e.auditCount.Add(1)
	for step := range time.Duration(auditStepCount) {
		if err := wait.Sleep(ctx, time.Second); err != nil {
			return err
		} else if err := reportProgress((step + 1) * time.Minute); err != nil {
			return err
		}
	}
	return e.auditErr
}

func (e auditingEncoder) AuditPackets(ctx context.Context, job encoder.Job, reportProgress func(time.Duration) error) error {
	e.auditErr = e.packetAuditErr
	return e.Audit(ctx, job, reportProgress)
}

func newAuditingExecutor(store *restorableStore, auditor auditingEncoder) *Executor {
	return New(Config{Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Store: store, Encoder: auditor})
}

// probeAndKillWorker returns a store whose title has been probed, but not audited.
func probeAndKillWorker(t *testing.T) *restorableStore {
	store, auditor := newRestorableStore(), auditingEncoder{auditCount: &atomic.Int32{}}
	executor := newAuditingExecutor(store, auditor)
	require.NoError(t, executor.Probe(t.Context(), testTitle))
	executor.findOrStartAudit(testTitle, segment.TrackAudit, 0, true)
	time.Sleep(time.Second)
	executor.Close()
	require.EqualValues(t, 1, auditor.auditCount.Load())
	require.Empty(t, store.getText(t, segment.TrackAudit))
	return store
}

func TestOneWorkerRepeatsTheAuditOfAKilledWorker(t *testing.T) {
	for name, auditErr := range map[string]error{
		"passed": nil, "change": encoder.ErrNeedsFullProbe,
		"missing chunk": problem.Errorf(problem.SourceDamaged, "chunk 1 is missing"),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, auditor := probeAndKillWorker(t), auditingEncoder{auditCount: &atomic.Int32{}, auditErr: auditErr}
				for range 5 {
					require.NoError(t, store.newWorker(t, auditor)(segment.Track720p))
				}
				time.Sleep(2*auditLeaseInterval + time.Second) // The killed worker has the lease of the second interval.
				require.EqualValues(t, 1, auditor.auditCount.Load())
				time.Sleep(time.Hour)
				require.Equal(t, auditErr == nil, store.getText(t, segment.TrackAudit) != "")
				require.Equal(t, name == "change", store.getText(t, segment.TrackSuperseded) == fullProbeCause)
				require.Equal(t, name == "missing chunk", auditor.auditCount.Load() > 1)
			})
		})
	}
}

func TestHeldJobWaitsOnlyForItsPartOfAnUnpacedAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, auditor := probeAndKillWorker(t), auditingEncoder{auditCount: &atomic.Int32{}, heldUntil: 3 * time.Minute}
		startTime := time.Now()
		require.NoError(t, store.newWorker(t, auditor)(segment.Track720p))
		require.Equal(t, 3*time.Second, time.Since(startTime))
		time.Sleep(auditStepCount * time.Second)
		auditor.heldUntil = time.Hour
		require.NoError(t, store.newWorker(t, auditor)(segment.Track720p))
		require.EqualValues(t, 1, auditor.auditCount.Load(), "the record of the first audit suffices")
	})
}

func TestHeldJobFailsWithItsAudit(t *testing.T) {
	for expectedCode, auditErr := range map[problem.Code]error{
		problem.VersionGone:   encoder.ErrNeedsFullProbe,
		problem.SourceDamaged: problem.Errorf(problem.SourceDamaged, "chunk 1 is missing"),
	} {
		synctest.Test(t, func(t *testing.T) {
			store := probeAndKillWorker(t)
			auditor := auditingEncoder{auditCount: &atomic.Int32{}, auditErr: auditErr, heldUntil: time.Hour}
			require.Equal(t, expectedCode, problem.GetCode(store.newWorker(t, auditor)(segment.Track720p)))
			require.Empty(t, store.getText(t, segment.Track720p))
		})
	}
}

func TestPendingAuditsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newRestorableStore()
		executor := newAuditingExecutor(store, auditingEncoder{auditCount: &atomic.Int32{}})
		defer executor.Close()
		for number := range maxPendingAuditCount + 10 {
			title := segment.NewTitleRef(fmt.Sprint("synthetic-", number+1), fake.Revision, testProfile, 0)
			require.NoError(t, executor.Probe(t.Context(), title))
			executor.findOrStartAudit(title, segment.TrackAudit, 0, true)
		}
		synctest.Wait()
		require.Len(t, executor.audits.pending, maxPendingAuditCount)
	})
}

func TestHeldJobDoesNotWaitForTheAuditsOfOtherTitles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const titleCount = 40
		executor := newAuditingExecutor(newRestorableStore(), auditingEncoder{auditCount: &atomic.Int32{}})
		defer executor.Close()
		var controls []auditControl
		for number := range titleCount {
			title := segment.NewTitleRef(fmt.Sprint("synthetic-", number+1), fake.Revision, testProfile, 0)
			require.NoError(t, executor.Probe(t.Context(), title))
			control, startTime := auditControl{executor: executor, title: title, track: segment.TrackAudit}, time.Now()
			require.NoError(t, control.WaitForAudit(t.Context(), time.Minute))
			require.Equal(t, time.Second, time.Since(startTime), title.ID)
			controls = append(controls, control)
		}
		synctest.Wait()
		require.Less(t, len(executor.audits.pending), titleCount/2, "audits without a job or a permit end")
		for _, control := range controls {
			startTime := time.Now()
			require.NoError(t, control.WaitForAudit(t.Context(), time.Hour))
			require.LessOrEqual(t, time.Since(startTime), auditStepCount*time.Second, control.title.ID)
		}
	})
}

func TestRecordOfAnAuditDoesNotReplaceThePacketAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := probeAndKillWorker(t)
		executor := newAuditingExecutor(store, auditingEncoder{auditCount: &atomic.Int32{}, packetAuditErr: encoder.ErrNeedsFullProbe})
		defer executor.Close()
		control := auditControl{executor: executor, title: testTitle, track: segment.TrackAudit}
		require.NoError(t, control.WaitForAudit(t.Context(), time.Hour))
		control.track = segment.TrackPacketAudit
		control.StartAudit()
		time.Sleep(time.Hour)
		require.Equal(t, fullProbeCause, store.getText(t, segment.TrackSuperseded))
		require.Empty(t, store.getText(t, segment.TrackPacketAudit))
	})
}
