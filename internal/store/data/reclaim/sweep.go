package reclaim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// maxRecordsPerSecond limits the header reads and index lookups of scans to about a third of a core.
	maxRecordsPerSecond = 30_000
	// An upload has lazyTimeoutFactor times Config.UploadTimeout to commit while nothing waits for its space.
	lazyTimeoutFactor = 10
	// A node that lacks space aborts uploads early once those hold maxOverduePercent of its log, or maxOverdueBytes.
	maxOverduePercent, maxOverdueBytes = 2, 5 << 20
)

var errFileFailure = errors.New("cannot erase unreferenced shards")

// observation is a moment after the append of some records. The zero value means none yet.
type observation struct {
	time time.Time
	// abortIndex exceeds the WriteIndex of each receipt for those records.
	abortIndex uint64
}

// suspect is a record that may be unreferenced, and that a command may still reference.
type suspect struct {
	shardlog.Record
	observation
	sequence uint64
	// isNew means that it awaits its commit. Otherwise a ReplacePlacement has dropped it.
	isNew bool
}

// fileScan makes a suspect of every record in extent, of which only Start is set before the observation.
type fileScan struct {
	observation
	extent shardlog.Extent
}

func (r *Reclaimer) addSuspect(record shardlog.Record, isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isNew {
		r.getFileLocked(record.Address.GetFile()).isOwn = true
	}
	r.lastSequence++
	r.suspects[record.Address] = &suspect{Record: record, sequence: r.lastSequence, isNew: isNew}
}

func (r *Reclaimer) markCommittedLocked(entry model.Entry) {
	record, isHolder := shardlog.FindRecord(entry, r.ID)
	if candidate := r.suspects[record.Address]; isHolder && candidate != nil && candidate.isNew && candidate.Record == record {
		delete(r.suspects, record.Address)
	}
}

func (r *Reclaimer) scheduleScanLocked(id shardlog.FileID, start int64) {
	file := r.getFileLocked(id)
	if file.scan != nil {
		start = min(start, file.scan.extent.Start)
	}
	file.scan = &fileScan{extent: shardlog.Extent{Start: start}}
}

// sweeper is the state of the goroutine that resolves suspects and scans.
type sweeper struct {
	*Reclaimer
	limiter   *rate.Limiter
	abortTime time.Time
}

func newSweeper(r *Reclaimer) *sweeper {
	return &sweeper{Reclaimer: r, limiter: newRecordLimiter()}
}

func newRecordLimiter() *rate.Limiter {
	return rate.NewLimiter(maxRecordsPerSecond, maxRecordsPerSecond/100)
}

// sweepDueRecords cannot race a publish. It commits an abort of every upload that could hold a receipt for one of
// the due records, and only then asks the index which are referenced. No later command can add a reference.
func (s *sweeper) sweepDueRecords(ctx context.Context) error {
	suspects, scans, abortIndex := s.listDueWork()
	if abortIndex > s.index.GetState().AbortIndex {
		if _, err := s.Consensus.Propose(ctx, index.AbortUploads{BeforeIndex: abortIndex}); err != nil {
			return err
		}
		s.abortTime = time.Now()
	}
	if actual := s.index.GetState().AbortIndex; actual < abortIndex {
		return fmt.Errorf("the local abort index is %d, expected at least %d", actual, abortIndex)
	}
	for _, candidate := range suspects {
		if isReferenced, err := s.isReferenced(candidate.Record); cmp.Or(err, ctx.Err()) != nil {
			return cmp.Or(err, ctx.Err())
		} else if !isReferenced {
			s.freeRecord(candidate.Record)
		}
		s.mutex.Lock()
		if s.suspects[candidate.Address] == candidate {
			delete(s.suspects, candidate.Address)
		}
		s.mutex.Unlock()
	}
	return s.scanFiles(ctx, scans)
}

// listDueWork returns the suspects and scans whose uploads have had their time, and the AbortUploads that covers them.
func (s *sweeper) listDueWork() (suspects []*suspect, scans []*fileScan, abortIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := observation{time: time.Now(), abortIndex: s.index.GetState().AppliedIndex + 1}
	overdueBytes := 0
	for _, candidate := range s.suspects {
		// An observation from a longer, undone history can never be aborted.
		if candidate.abortIndex == 0 || candidate.abortIndex > now.abortIndex {
			candidate.observation = now
		} else if now.time.Sub(candidate.time) >= s.UploadTimeout {
			overdueBytes += candidate.Size
		}
	}
	needsSpace := s.lacksSpace && int64(overdueBytes) > min(s.Log.GetAllocatedBytes()*maxOverduePercent/100, maxOverdueBytes)
	// Each abort ends all uploads of that age, so only a waiting caller causes more than one in each timeout.
	mayAbort := now.time.Sub(s.abortTime) >= s.UploadTimeout
	for _, candidate := range s.suspects {
		age := now.time.Sub(candidate.time)
		isUrgent := needsSpace || !candidate.isNew || age/lazyTimeoutFactor >= s.UploadTimeout
		if age >= s.UploadTimeout && (candidate.sequence <= s.awaitedSequence || (isUrgent && mayAbort)) {
			suspects, abortIndex = append(suspects, candidate), max(abortIndex, candidate.abortIndex)
		}
	}
	for id, file := range s.files {
		if file.scan == nil {
			continue
		}
		if start := file.scan.extent.Start; file.scan.abortIndex == 0 || file.scan.abortIndex > now.abortIndex {
			file.scan.extent = s.Log.GetExtent(id)
			file.scan.extent.Start, file.scan.observation = start, observation{now.time, s.index.GetState().AppliedIndex + 1}
		}
		if !file.isOwn { // The start of this process has made all its receipts stale.
			scans = append(scans, file.scan)
		} else if now.time.Sub(file.scan.time) >= s.UploadTimeout {
			scans, abortIndex = append(scans, file.scan), max(abortIndex, file.scan.abortIndex)
		}
	}
	return suspects, scans, abortIndex
}

func (s *sweeper) scanFiles(ctx context.Context, scans []*fileScan) (err error) {
	var failed []*fileScan
	for _, scan := range scans {
		var live []shardlog.Record
		scanError := s.Log.Reclaim(scan.extent, func(record shardlog.Record) (bool, error) {
			isReferenced, err := s.isReferenced(record)
			if isReferenced {
				live = append(live, record)
			}
			return isReferenced, cmp.Or(err, s.limiter.Wait(ctx))
		})
		if scanError == nil {
			s.completeScan(scan, len(shardlog.FindSparseRecords(scan.extent, live)) > 0)
		} else if failed, err = append(failed, scan), scanError; ctx.Err() != nil {
			return err
		}
	}
	if err != nil {
		s.Logger.Warn("could not scan shard files, so the index decides what they keep", "file_count", len(failed), "error", err)
		err = s.reclaimByIndex(ctx, failed)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(scans) > 0 && (err == nil || errors.Is(err, errFileFailure)) {
		s.fileFailure = err
	}
	return err
}

func (s *sweeper) completeScan(scan *fileScan, hasSparseRecords bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.getFileLocked(scan.extent.File)
	if file.needsSync = true; file.scan == scan {
		file.scan = nil
	}
	current := s.Log.GetExtent(scan.extent.File)
	file.observed.MissingBytes = max(file.observed.MissingBytes, current.MissingBytes) // So its return is a change.
	if hasSparseRecords {
		file.wasteBytes = current.AllocatedBytes
	}
}

// reclaimByIndex reads no shard file. It scans all unpacked entries for the records that the files must keep.
func (s *sweeper) reclaimByIndex(ctx context.Context, scans []*fileScan) (err error) {
	live := map[shardlog.FileID][]shardlog.Record{}
	for _, scan := range scans {
		live[scan.extent.File] = []shardlog.Record{}
	}
	for entry, err := range s.index.ScanEntries(segment.Key{}) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if record, isHolder := shardlog.FindRecord(entry, s.ID); isHolder && live[record.Address.GetFile()] != nil {
			live[record.Address.GetFile()] = append(live[record.Address.GetFile()], record)
		}
	}
	for _, scan := range scans {
		if reclaimError := s.Log.ReclaimExcept(scan.extent, live[scan.extent.File]); reclaimError != nil {
			err = fmt.Errorf("%w: %w", errFileFailure, reclaimError)
		} else {
			s.completeScan(scan, false)
		}
	}
	return err
}

func (r *Reclaimer) isReferenced(record shardlog.Record) (bool, error) {
	entry, err := r.index.Lookup(record.Key)
	if errors.Is(err, model.ErrNotFound) || errors.Is(err, model.ErrRetired) {
		return false, nil
	}
	referenced, isHolder := shardlog.FindRecord(entry, r.ID)
	return isHolder && referenced.Address == record.Address, err
}
