package dispatch

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// passCost stands for the time of an index pass, which depends on the size of the source.
	passCost = time.Minute
	// ownGateway holds the demand of requestPass, for up to maxRequestedPassCount titles. It gets no messages.
	ownGateway            GatewayID = math.MaxUint64
	maxRequestedPassCount           = 1000
)

func (t *track) isPass() bool { return t.id == segment.TrackIndexRecord }

func (l *lease) isPass() bool { return l.track.isPass() }

// requestPass states the demand for an index pass that a job of sender has asked for. That demand lasts until the pass ends.
func (d *Dispatcher) requestPass(sender *worker, stated claim.ScanDemand) {
	if id := demand.ID(stated.Title.Version); len(d.viewers[ownGateway]) < maxRequestedPassCount {
		d.SetDemand(d.now, ownGateway, id, demand.BuildIndexDemand(stated.Title, 0, demand.Background))
	}
	assignment := d.pool.editAssignment(sender)
	assignment.ScanResults = append(assignment.ScanResults, claim.ScanResult{Key: stated.Title.Key(stated.Track, stated.End)})
}

func (d *Dispatcher) withdrawEndedPasses() {
	for _, id := range slices.Sorted(maps.Keys(d.viewers[ownGateway])) {
		indexed := d.viewers[ownGateway][id].cursors[0].track
		pending := indexed.pending[0]
		if indexed.ready.Contains(0) || indexed.title.isRetired || pending != nil && pending.failure != nil && pending.failure.isFinal {
			d.WithdrawDemand(d.now, ownGateway, id)
		}
	}
}

func (q *workQueue) canClaimJob() bool {
	return len(q.jobs) > 0 && !q.storeBackpressure.IsBusy[demand.Background] && q.canPublishFarWork()
}

// claimIdleWork gives holder the work of a job, or else background work, and reports whether there was any.
func (q *workQueue) claimIdleWork(holder *worker) bool {
	return q.claimJob(holder, claim.BackgroundSlack) != nil || q.claimBackground(holder, claim.BackgroundSlack)
}

// claimJob gives holder a claim for the oldest demand of a job. It can return nil.
func (q *workQueue) claimJob(holder *worker, slack time.Duration) *lease {
	for q.canClaimJob() {
		oldest := q.jobs[0]
		if first := q.findBackgroundCursor(oldest.Value); first == nil {
			oldest.Remove()
		} else if granted := q.leases.sendClaim(holder, first, q.planner.planClaim(holder, first, slack)); granted.isEncoding() {
			return granted
		}
	}
	return nil
}

// jobShare is a second BackgroundShare, because the look-ahead of seeking viewers leaves no slot idle from about half
// the capacity on. Its claims are charged while they run, since the time of a pass is unknown.
type jobShare struct {
	credit time.Duration
	leases []*lease
}

func (q *workQueue) computeJobSlots() float64 {
	return q.tuning.BackgroundShare * float64(q.slotCount) / float64(q.ledger.CountSchedulers())
}

func (q *workQueue) accrueJobShare() {
	share := &q.jobShare
	share.leases = slices.DeleteFunc(share.leases, (*lease).hasEnded)
	share.credit += time.Duration((q.computeJobSlots() - float64(len(share.leases))) * float64(claim.TickInterval))
	share.credit = min(share.credit, time.Duration(q.computeJobSlots()*float64(q.tuning.MaxCarryOver)))
}

func (l *lease) hasEnded() bool { return !l.isEncoding() || !slices.Contains(l.holder.leases, l) }

func (q *workQueue) isJobShareDue() bool {
	if q.jobShare.credit <= 0 || !q.canClaimJob() || q.ledger.IsStoreSaturated() {
		return false
	}
	q.jobShare.leases = slices.DeleteFunc(q.jobShare.leases, (*lease).hasEnded)
	return float64(len(q.jobShare.leases)) < q.computeJobSlots()
}

// claimJobShare reports whether the share was due, and has given holder a claim.
func (q *workQueue) claimJobShare(holder *worker) bool {
	if !q.isJobShareDue() {
		return false
	}
	granted := q.claimJob(holder, q.tuning.ShareClaimSlack)
	if granted != nil {
		q.jobShare.leases = append(q.jobShare.leases, granted)
	}
	return granted != nil
}
