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

// claimIdleWork gives holder a claim for the oldest demand of a job, or else background work, and reports whether there was one.
func (q *workQueue) claimIdleWork(holder *worker) bool {
	for q.canClaimJob() {
		oldest := q.jobs[0]
		if first := q.findBackgroundCursor(oldest.Value); first == nil {
			oldest.Remove()
		} else if q.leases.sendClaim(holder, first, q.planner.planClaim(holder, first, claim.BackgroundSlack)).isEncoding() {
			return true
		}
	}
	return q.claimBackground(holder, claim.BackgroundSlack)
}
