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
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/wait"
)

// scanningEncoder scans a minute in each second. An encode needs the scan up to its start, and reads its own segments.
type scanningEncoder struct {
	pageEncoder
	mutex sync.Mutex
	// scannedTime sums the media time of all scans.
	scannedTime time.Duration
	// editRecord, if set, precedes the output of each record.
	editRecord func(*encoder.ScanRecord) error
	// records is the result of the latest wait.
	records []encoder.ScanRecord
}

func (e *scanningEncoder) Scan(
	ctx context.Context, _ encoder.Job, kind encoder.ScanKind, start, end time.Duration, emit func(encoder.ScanRecord) error,
) (err error) {
	for ; start < end && err == nil; start += time.Minute {
		record := encoder.ScanRecord{Kind: kind, Start: start, End: min(start+time.Minute, end)}
		if err = wait.Sleep(ctx, time.Second); err == nil && e.editRecord != nil {
			err = e.editRecord(&record)
		}
		if err == nil {
			e.mutex.Lock()
			e.scannedTime += record.End - record.Start
			e.mutex.Unlock()
			err = emit(record)
		}
	}
	return err
}

func (e *scanningEncoder) Encode(ctx context.Context, job encoder.Job, emit func(uint32, []byte) error) (err error) {
	start, end := segment.GetStart(job.Segments.Start), segment.GetStart(job.Segments.End)
	if e.records, err = job.Scans.WaitForScan(ctx, encoder.ScanNeed{Until: start}); err != nil {
		return err
	}
	job.Scans.AddScanRecord(encoder.ScanRecord{Start: start, End: end})
	return emit(job.Segments.Start, []byte("segment"))
}

// scanCluster runs each task on a new worker, and stands for the scheduler.
type scanCluster struct {
	*restorableStore
	*scanningEncoder
	t *testing.T
}

func newScanCluster(t *testing.T) scanCluster {
	cluster := scanCluster{newRestorableStore(), &scanningEncoder{pageEncoder: pageEncoder{page: "page"}}, t}
	require.NoError(t, cluster.runTask(t.Context(), segment.TrackManifest, 0, 0))
	return cluster
}

func (c scanCluster) runTask(ctx context.Context, track segment.Track, index, scanStart uint32) error {
	executor := New(Config{
		Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Store: c.restorableStore, Encoder: c.scanningEncoder,
	})
	defer executor.Close()
	task, _, published := newTestTask(track, 1)
	task.Segments, task.ScanStart = segment.Range{Start: index, End: index + 1}, scanStart
	task.OnHeld, task.RequestScan = func(bool) {}, c.requestScan
	defer synctest.Wait()
	if err := executor.Execute(ctx, task); err != nil {
		return err
	}
	return <-published
}

func (c scanCluster) findFrontier(track segment.Track) (index uint32) {
	for key := range c.objects.Range {
		if key := key.(segment.Key); key.Track == track {
			index = max(index, key.Index)
		}
	}
	return index
}

func (c scanCluster) requestScan(ctx context.Context, track segment.Track, end uint32) (uint32, error) {
	if frontier := c.findFrontier(track); frontier < end {
		return end, c.runTask(ctx, track, end, frontier)
	}
	return c.findFrontier(track), nil
}

func (c scanCluster) encodeAt(position time.Duration) error {
	return c.runTask(c.t.Context(), segment.Track720p, segment.ToIndex(position), 0)
}

func TestWorkersShareTheFrontierAndLinearPlayAdvancesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newScanCluster(t)
		for position := 5 * time.Minute; position < 7*time.Minute; position += segment.Duration {
			require.NoError(t, cluster.encodeAt(position))
		}
		require.NoError(t, cluster.encodeAt(time.Minute))
		require.Equal(t, 5*time.Minute, cluster.scannedTime)
		require.NoError(t, cluster.encodeAt(10*time.Minute))
		require.Equal(t, 8*time.Minute, cluster.scannedTime)
	})
}

func TestAScanResumesFromTheCheckpointOfALostWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newScanCluster(t)
		ctx, cancel := context.WithTimeout(t.Context(), 6500*time.Millisecond)
		defer cancel()
		require.Error(t, cluster.runTask(ctx, segment.TrackKeyframeScan, toScanIndex(10*time.Minute), 0))
		require.NoError(t, cluster.encodeAt(10*time.Minute))
		require.Equal(t, 10*time.Minute, cluster.scannedTime)
	})
}

func TestAnUnreadableFrontierCostsAScanAndLosesNoFinding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newScanCluster(t)
		cluster.editRecord = func(record *encoder.ScanRecord) error {
			if record.Start == time.Minute {
				record.Findings = []byte("finding")
			}
			return nil
		}
		expected := []encoder.ScanRecord{{Start: time.Minute, End: 2 * time.Minute, Findings: []byte("finding")}}
		for _, stored := range []string{"", "{", `{"format":2,"end_ns":999999999999999}`} {
			if stored != "" {
				index := cluster.findFrontier(segment.TrackKeyframeScan)
				cluster.objects.Store(testTitle.Key(segment.TrackKeyframeScan, index), []byte(stored))
			}
			cluster.scannedTime = 0
			require.NoError(t, cluster.encodeAt(3*time.Minute))
			require.Equal(t, expected, cluster.records)
			require.GreaterOrEqual(t, cluster.scannedTime, 3*time.Minute)
		}
		require.NoError(t, cluster.encodeAt(time.Minute))
		require.Empty(t, cluster.records)
	})
}

func TestStoredDamageEndsWhenItsChunkReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newScanCluster(t)
		cluster.editRecord = func(record *encoder.ScanRecord) error {
			if record.Start == time.Minute {
				record.Damage = "chunk 1 is missing"
			}
			return nil
		}
		require.NoError(t, cluster.encodeAt(5*time.Minute))
		require.Len(t, cluster.records, 1)
		cluster.editRecord, cluster.scannedTime = nil, 0
		require.NoError(t, cluster.encodeAt(5*time.Minute))
		require.Empty(t, cluster.records)
		require.Equal(t, time.Minute, cluster.scannedTime)
	})
}

func TestAHeldJobFailsWithItsScan(t *testing.T) {
	for expectedCode, scanErr := range map[problem.Code]error{
		problem.VersionGone:    encoder.ErrNeedsFullProbe,
		problem.SourceArchived: problem.Errorf(problem.SourceArchived, "chunk 1 is archived"),
		problem.Busy:           problem.Errorf(problem.SourceUnavailable, "timeout"),
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newScanCluster(t)
			cluster.editRecord = func(*encoder.ScanRecord) error { return scanErr }
			require.Equal(t, expectedCode, problem.GetCode(cluster.encodeAt(time.Minute)))
			require.Zero(t, cluster.findFrontier(segment.Track720p))
		})
	}
}

func TestAPassedAuditOfAnEarlierReleaseReplacesTheScanOfKeyframes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newScanCluster(t)
		cluster.storeManifest(t, describeTestTitle(t), segment.IndexedManifestIndex, segment.ProbeRevision)
		cluster.objects.Store(testTitle.Key(segment.TrackAudit, 0), []byte(`{"format":1}`))
		require.NoError(t, cluster.encodeAt(10*time.Minute))
		require.Zero(t, cluster.scannedTime)
		require.NoError(t, cluster.runTask(t.Context(), segment.TrackPacketScan, toScanIndex(10*time.Minute), 0))
		require.Equal(t, 10*time.Minute, cluster.scannedTime, "the audit has not read the packets between keyframes")
	})
}
