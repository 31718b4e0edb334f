package executor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/segment"
)

const (
	frontierFormat = 1
	// maxDetachedCount bounds scanState.detached.
	maxDetachedCount = 64
)

var (
	// scanTracks is indexed by encoder.ScanKind.
	scanTracks = [...]segment.Track{encoder.ScanKeyframes: segment.TrackKeyframeScan, encoder.ScanPackets: segment.TrackPacketScan}

	errFrontierUnreadable = errors.New("the stored frontier of a scan is unreadable")
)

// frontier is the result of scanning the media times from 0 up to End. It is the object of a scan track, and immutable.
type frontier struct {
	Format int           `json:"format"`
	End    time.Duration `json:"end_ns"`
	// Records holds those with Damage or Findings.
	Records []encoder.ScanRecord `json:"records,omitempty"`
}

// scanState is what this worker knows of the scans of one title version. It is safe for concurrent use.
type scanState struct {
	indexRequests rate.Sometimes

	mutex     sync.Mutex
	frontiers [len(scanTracks)]frontier
	// storedEnds holds the End of the latest frontiers that are known to be in the store.
	storedEnds [len(scanTracks)]time.Duration
	// detached holds the records of jobs that start after their frontier, ordered by Start.
	detached []encoder.ScanRecord
	// changed is closed and replaced when a frontier advances.
	changed chan struct{}
	// rescans holds this worker's latest result for each damaged range.
	rescans map[scanRange]rescan
}

type scanRange struct {
	kind       encoder.ScanKind
	start, end time.Duration
}

type rescan struct {
	records   []encoder.ScanRecord
	expiresAt time.Time
}

func newScanStateCache(limit memory.Limit) *otter.Cache[cacheKey, *scanState] {
	return otter.Must(&otter.Options[cacheKey, *scanState]{
		MaximumWeight: uint64(scaleBudget(manifestCacheBytes, limit)),
		Weigher: func(_ cacheKey, state *scanState) uint32 {
			const fixedBytes, recordBytes = 4 << 10, 64
			size := fixedBytes
			for kind := range scanTracks {
				for _, record := range state.getFrontier(encoder.ScanKind(kind)).Records {
					size += recordBytes + len(record.Findings) + len(record.Damage)
				}
			}
			return uint32(size)
		},
	})
}

func (e *Executor) getScanKey(title segment.TitleRef) cacheKey {
	return e.newEpochKey(title.Key(segment.TrackKeyframeScan, 0))
}

func (e *Executor) ensureScanState(title segment.TitleRef) *scanState {
	state, _ := e.scanStates.ComputeIfAbsent(e.getScanKey(title), func() (*scanState, bool) {
		return &scanState{
			indexRequests: rate.Sometimes{Interval: indexRequestInterval}, changed: make(chan struct{}), rescans: map[scanRange]rescan{},
		}, false
	})
	return state
}

// updateScanWeight follows a change of the records of title.
func (e *Executor) updateScanWeight(title segment.TitleRef) {
	e.scanStates.ComputeIfPresent(e.getScanKey(title), func(state *scanState) (*scanState, otter.ComputeOp) {
		return state, otter.WriteOp
	})
}

func (s *scanState) getFrontier(kind encoder.ScanKind) frontier {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.frontiers[kind]
}

// waitForNeed returns once a frontier covers need, or ctx is done.
func (s *scanState) waitForNeed(ctx context.Context, need encoder.ScanNeed) {
	for ctx.Err() == nil {
		s.mutex.Lock()
		end, changed := s.frontiers[need.Kind].End, s.changed
		s.mutex.Unlock()
		if end >= need.Until {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// addRecord extends the frontier of record.Kind, now or once that reaches record.Start.
func (s *scanState) addRecord(record encoder.ScanRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if record.Damage != "" {
		s.rescans[getRange(record)] = rescan{[]encoder.ScanRecord{record}, time.Now().Add(minRescanInterval)}
	}
	s.detached = append(s.detached, record)
	slices.SortStableFunc(s.detached, func(left, right encoder.ScanRecord) int { return cmp.Compare(left.Start, right.Start) })
	s.advanceLocked(record.Kind, s.frontiers[record.Kind])
}

// advanceLocked adopts next and the detached records that follow it. A scan of packets covers one of keyframes.
func (s *scanState) advanceLocked(kind encoder.ScanKind, next frontier) {
	if next.End < s.frontiers[kind].End {
		next = s.frontiers[kind]
	}
	s.detached = slices.DeleteFunc(s.detached, func(record encoder.ScanRecord) bool {
		isAdjacent := record.Kind == kind && record.Start <= next.End
		if isAdjacent && record.End > next.End {
			if next.End = record.End; record.Damage != "" || record.Findings != nil {
				next.Records = append(slices.Clip(next.Records), record)
			}
		}
		return isAdjacent
	})
	s.detached, s.frontiers[kind] = s.detached[:min(len(s.detached), maxDetachedCount)], next
	close(s.changed)
	if s.changed = make(chan struct{}); kind == encoder.ScanPackets && next.End > s.frontiers[encoder.ScanKeyframes].End {
		s.advanceLocked(encoder.ScanKeyframes, next)
	}
}

// takeUnstoredFrontier returns the frontier of kind if it has passed a multiple of period since the last stored one.
func (s *scanState) takeUnstoredFrontier(kind encoder.ScanKind, period time.Duration) (_ frontier, isUnstored bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	margin := period / 1000 // The record of a job ends just before the next keyframe.
	if isUnstored = (s.frontiers[kind].End+margin)/period > (s.storedEnds[kind]+margin)/period; isUnstored {
		s.storedEnds[kind] = s.frontiers[kind].End
	}
	return s.frontiers[kind], isUnstored
}

func getRange(record encoder.ScanRecord) scanRange {
	return scanRange{record.Kind, record.Start, record.End}
}

// loadFrontier adds the object at index of a scan track to state. It fails with errFrontierUnreadable if the store has lost it.
func (e *Executor) loadFrontier(ctx context.Context, task Task, state *scanState, kind encoder.ScanKind, index uint32) error {
	var loaded frontier
	data, err := e.readSharedObject(ctx, task.Title.Key(scanTracks[kind], index), task.file.IsEncrypted())
	if err == nil {
		err = json.Unmarshal(data, &loaded)
	}
	if err != nil || loaded.Format != frontierFormat {
		return fmt.Errorf("%w: format %d, expected %d: %w", errFrontierUnreadable, loaded.Format, frontierFormat, err)
	}
	defer e.updateScanWeight(task.Title)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.storedEnds[kind] = max(state.storedEnds[kind], loaded.End)
	state.advanceLocked(kind, loaded)
	return nil
}

func (f frontier) encode() []byte {
	f.Format = frontierFormat
	encoded, _ := json.Marshal(f) // JSON can represent every field.
	return encoded
}

// storeFrontier publishes the result of takeUnstoredFrontier in the background. After a failure, a scan repeats the reads.
func (e *Executor) storeFrontier(task Task, state *scanState, kind encoder.ScanKind, period time.Duration) {
	if current, isUnstored := state.takeUnstoredFrontier(kind, period); isUnstored {
		e.publishes.Go(func() {
			ctx, cancel := context.WithTimeout(e.publishContext, publishTimeout)
			defer cancel()
			_ = e.publishObject(ctx, task, scanTracks[kind], toScanIndex(current.End), current.encode())
		})
	}
}

func toScanIndex(instant time.Duration) uint32 { return uint32(max(instant/segment.ScanUnit, 1)) }
