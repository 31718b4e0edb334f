package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// passCost stands for the time of an index pass, which depends on the size of the source.
const passCost = time.Minute

func (t *track) isPass() bool { return t.id == segment.TrackIndexRecord }

func (l *lease) isPass() bool { return l.track.isPass() }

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
