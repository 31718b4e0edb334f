package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// scanLookAhead extends a scan, so that it also covers the soon window of the viewer.
const scanLookAhead = uint32(demand.SoonHorizon / segment.ScanUnit)

// scanQueue turns the scan demands of workers into claims. A track has one claim at a time, which continues from its frontier.
type scanQueue struct {
	*environment
	titles *titleTable
	pool   *workerPool
	leases *leaseTable
	scans  []*scan
}

// scan is the demand for one scan track.
type scan struct {
	track   *track
	waiters []scanWaiter
	// dueAt is the earliest among those of waiters.
	dueAt time.Duration
	// demandedAt is the last time at which there was a waiter.
	demandedAt time.Duration
	// target is the index of the latest claim, and frontier that of the latest object, since advancedAt.
	target, frontier uint32
	advancedAt       time.Duration
}

type scanWaiter struct {
	claim.ScanDemand
	worker *worker
	dueAt  time.Duration
}

// setDemands replaces the demands of sender.
func (q *scanQueue) setDemands(sender *worker, demands []claim.ScanDemand) {
	for _, previous := range sender.scans {
		previous.waiters = slices.DeleteFunc(previous.waiters, func(waiter scanWaiter) bool { return waiter.worker == sender })
	}
	sender.scans = nil
	for _, stated := range demands {
		demanded := q.titles.ensureTitle(stated.Title).ensureTrack(stated.Track)
		if demanded.scan == nil {
			demanded.scan = &scan{track: demanded}
			q.scans = append(q.scans, demanded.scan)
		}
		demanded.scan.waiters = append(demanded.scan.waiters, scanWaiter{stated, sender, q.now + stated.Slack})
		demanded.scan.demandedAt, sender.scans, q.hasScanChanges = q.now, append(sender.scans, demanded.scan), true
		if expiry := &demanded.title.expiryNode; expiry.Owner != nil {
			q.titles.expiries.Set(expiry, q.now+q.tuning.RetentionTime)
		}
	}
}

// pushClaims answers the demands that are met or have failed, and claims the others in the order of their deadlines.
func (q *scanQueue) pushClaims() {
	if !q.hasScanChanges {
		return
	}
	q.scans = slices.DeleteFunc(q.scans, q.updateScan)
	slices.SortStableFunc(q.scans, func(left, right *scan) int { return cmp.Compare(left.dueAt, right.dueAt) })
	for _, queued := range q.scans {
		if len(queued.waiters) > 0 && queued.track.title.isSchedulable() {
			q.pushClaim(queued)
		}
	}
	q.hasScanChanges = false
}

// updateScan reports whether current has ended. It outlasts its demand, because a remux states that again after each refusal.
func (q *scanQueue) updateScan(current *scan) (hasEnded bool) {
	scanned := current.track
	if count := len(scanned.ready); count == 0 {
		current.frontier = 0
	} else if frontier := scanned.ready[count-1].End - 1; frontier != current.frontier {
		current.frontier, current.advancedAt = frontier, q.now
	}
	var err error
	if failed := current.findFailure(); scanned.title.isRetired {
		err = problem.Errorf(problem.VersionGone, "version %s of title %q was purged", scanned.title.Version, scanned.title.ID)
	} else if failed.getRetryTime(demand.Must) > q.now && failed.isFinal {
		err = failed.err
	}
	current.dueAt = q.now + claim.IdleSlack
	current.waiters = slices.DeleteFunc(current.waiters, func(waiter scanWaiter) bool {
		result := claim.ScanResult{Key: scanned.title.Key(scanned.id, current.frontier)}
		if current.demandedAt = q.now; waiter.End > current.frontier {
			if result.Key.Index, result.Err = waiter.End, err; err == nil || waiter.End < current.target && !scanned.title.isRetired {
				current.dueAt = min(current.dueAt, waiter.dueAt)
				return false
			}
		}
		assignment := q.pool.editAssignment(waiter.worker)
		assignment.ScanResults = append(assignment.ScanResults, result)
		return true
	})
	if hasEnded = q.now-current.demandedAt > q.tuning.UrgentSlack; hasEnded {
		for _, held := range slices.Backward(current.listLeases()) {
			q.leases.revokeLease(held, 0)
		}
		scanned.scan = nil
	}
	return hasEnded
}

func (s *scan) listLeases() []*lease {
	if pending := s.track.pending[s.target]; pending != nil {
		return pending.leases
	}
	return nil
}

func (s *scan) findFailure() *failure {
	if pending := s.track.pending[s.target]; pending != nil {
		return pending.failure
	}
	return nil
}

// pushClaim claims queued for its nearest waiter, or hedges a claim whose frontier has not advanced.
func (q *scanQueue) pushClaim(queued *scan) {
	nearest := slices.MinFunc(queued.waiters, func(left, right scanWaiter) int { return cmp.Compare(left.End, right.End) })
	var avoided []*worker
	running := queued.listLeases()
	switch {
	case len(running) > 1:
		return
	case len(running) == 1:
		if queued.dueAt > q.now || q.now-queued.advancedAt < demand.MustDeadline/2 || !q.leases.hasHedgeBudget(queued.track.title) {
			return
		}
		avoided = []*worker{running[0].holder}
	case queued.track.failureCount > 0: // The cause can lie in the look-ahead.
		queued.target = nearest.End
	default:
		queued.target = nearest.End + scanLookAhead
	}
	if failed := queued.findFailure(); failed.getRetryTime(demand.Must) > q.now {
		if !failed.awaitsOtherWorker {
			return
		}
		avoided = append(avoided, failed.workers...)
	}
	holder := q.selectWorker(nearest.worker, avoided)
	if holder == nil {
		return
	}
	granted := claim.Claim{
		ID: q.leases.allocateClaimIDs(1), Title: queued.track.title.TitleRef, Track: queued.track.id, ScanStart: queued.frontier,
		Segments: segment.Range{Start: queued.target, End: queued.target + 1}, Slack: queued.dueAt - q.now, IsInputBound: true,
	}
	assignment := q.pool.editAssignment(holder)
	assignment.Claims, queued.advancedAt = append(assignment.Claims, granted), q.now
	if added := q.leases.addLease(holder, queued.track, nil, granted); len(running) > 0 {
		q.leases.addHedge(added)
	}
}

// selectWorker prefers requester, which has the source and its index cached. It can return nil.
func (q *scanQueue) selectWorker(requester *worker, avoided []*worker) (selected *worker) {
	for attempt, candidate := 0, requester; attempt <= inputBoundChoiceCount; attempt++ {
		scanCount := candidate.countLeases(func(held *lease) bool { return held.Track.IsScan() && held.isEncoding() })
		if scanCount < q.tuning.ScansPerSlot*len(candidate.slots) && !slices.Contains(avoided, candidate) {
			if selected = candidate; !candidate.mayLackSource() {
				break
			}
		}
		candidate = q.pool.takeNextWorker()
	}
	return selected
}

// isScanning reports whether a job for the segment at key waits for a scan.
func (t *title) isScanning(key segment.Key) bool {
	return slices.ContainsFunc(t.tracks, func(listed *track) bool {
		return listed.scan != nil && slices.ContainsFunc(listed.scan.waiters, func(waiter scanWaiter) bool {
			return waiter.SegmentTrack == key.Track && waiter.SegmentIndex == key.Index
		})
	})
}
