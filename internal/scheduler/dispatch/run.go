package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// A run is a claim of consecutive segments. They share one start-up and one decode from the previous keyframe.
// assumedKeyframeInterval, in segments, fits sources with a keyframe every 1, 2, 4, 5 or 10 s.
const assumedKeyframeInterval = 10

// isAccumulatingRun reports whether the cursor is near the end of a window that
// advances. Claiming each segment as it enters would make every run one segment long.
func (p *claimPlanner) isAccumulatingRun(current *cursor) bool {
	return current.viewer.isAdvancing && current.entersAt-p.now > p.tuning.MinAccumulationSlack &&
		current.viewer.findTier(current.index+p.tuning.AccumulatedRunLength-1) == demand.TierCount
}

// isRunBoundary reports whether a run that starts at index decodes little of what the previous run has decoded.
// It is false if a boundary with much less pre-roll follows soon.
func (v *viewer) isRunBoundary(id segment.Track, index uint32) bool {
	preroll, isKnown := v.findPreroll(index)
	if !isKnown || id.Kind() != segment.KindVideo {
		return index%assumedKeyframeInterval == 0
	}
	for later := index + 1; later <= index+uint32(v.tuning.AmortizedRunLength) && preroll > segment.Duration/4; later++ {
		if laterPreroll, _ := v.findPreroll(later); preroll >= segment.Duration || laterPreroll < preroll-segment.Duration/4 {
			return false
		}
	}
	return true
}

// planContinuations returns the further segments of a run that starts with planned, at the segment of first.
// The run grows with its slack and ends at a keyframe, but holds only segments that it will finish in time.
func (p *claimPlanner) planContinuations(
	first *cursor, holder *worker, planned *claim.Claim, threadCount int,
) []claim.Continuation {
	var continuations []claim.Continuation
	minLength, alignedCount := min(int(max(planned.Slack, 0)/p.tuning.SlackPerSegment), p.tuning.AmortizedRunLength), -1
	// Short runs repeat the pre-roll and add claims, which would keep a lagging queue lagging.
	if first.track.id.Kind() != segment.KindVideo || first.viewer.hasPreroll(first.index) || p.ledger.IsSchedulerSaturated() {
		minLength = p.tuning.AmortizedRunLength
	} else if first.viewer.findTier(first.index) == demand.Soon && p.ledger.IsNearCapacity() ||
		p.ledger.HasLastingPeak() && !first.isPaced() {
		minLength = max(minLength, p.tuning.MinLookAheadRunLength)
	}
	entersAt, endsAt, backpressure := first.entersAt, p.now+planned.Cost, p.storeBackpressure
	for index := first.index + 1; ; index++ {
		if first.viewer.isRunBoundary(first.track.id, index) {
			if alignedCount = len(continuations); alignedCount+1 >= minLength {
				break
			}
		}
		if len(continuations)+1 == claim.MaxSegmentCount {
			if alignedCount >= 0 {
				continuations = continuations[:alignedCount]
			}
			break
		}
		if tier := first.viewer.findTier(index); tier == demand.TierCount || backpressure.IsBusy[tier] ||
			!first.track.isUntried(index) || first.awaitsVideo(index) || first.exceedsMustRead(tier) {
			break
		}
		next := claim.Continuation{
			Cost:     applyThreads(threadCount, p.costs.estimateContinuation(first.viewer, first.track, index, holder)),
			Interval: max(first.computeEntry(index)-entersAt, 0),
		}
		entersAt, endsAt = entersAt+next.Interval, endsAt+next.Cost
		if p.isWorthRestart(cursor{viewer: first.viewer, track: first.track, index: index, entersAt: entersAt}, endsAt-p.now) {
			break
		}
		// The slack of a run that is slower than playback already allows for its last segment, and must not fall again.
		// A background run regains the slack that it has lost to preemptions. Either would become unpreemptible.
		if next.Interval = max(next.Interval, next.Cost); planned.Slack == p.tuning.ShareClaimSlack {
			next.Interval = max(next.Interval, next.Cost+p.tuning.UrgentSlack)
		}
		continuations = append(continuations, next)
	}
	return continuations
}

// exceedsMustRead reports whether a run from the cursor excludes a segment of tier. A job can read its whole run before its
// first output. At a high bit rate, must work therefore includes no look-ahead, and its audio segments are read in parallel.
func (c *cursor) exceedsMustRead(tier demand.Tier) bool {
	return (tier != demand.Must || c.track.id.Kind() != segment.KindVideo) && c.viewer.findTier(c.index) == demand.Must &&
		c.viewer.getWorkModel().MeanBytes > 2*segment.TypicalSourceBytes
}

// isWorthRestart reports whether a new claim should encode the segment of needed, which a run would finish after remaining.
func (p *claimPlanner) isWorthRestart(needed cursor, remaining time.Duration) bool {
	timeLeft, waited := p.computeTimeLeft(&needed), p.now-needed.entersAt+needed.getProbeWait()
	wait := remaining - timeLeft
	// One encode in a hundred takes twice its estimate.
	isLate := waited < demand.MustDeadline && waited+remaining+max(wait, 0) > demand.MustDeadline
	if wait <= p.waitTarget && !isLate {
		return false
	}
	planned := p.planPartition(&needed, nil, 1)
	// A new claim lags as much as the queue.
	newWait := max(planned.longestCost-timeLeft, -p.getQueueSlack())
	overhead := planned.totalCost - p.costs.estimateContinuation(needed.viewer, needed.track, needed.index, nil)
	penalty := waitPenalty{weight: p.buildPenalty(&needed).weight, costMargin: 1}
	return isLate && newWait < min(wait, demand.MustDeadline-p.tuning.OverdueMargin) ||
		penalty.compute(wait)-penalty.compute(newWait) > float64(overhead)
}

// computeRunLead returns the time by which a run from index to the next keyframe
// must precede the entry of its first segment, so that it finishes each one before its entry.
func (p *claimPlanner) computeRunLead(owner *viewer, planned *track, index uint32) time.Duration {
	lag := p.costs.estimateCost(owner, planned, step{index: index}, nil)
	lead := lag
	for next := index + 1; planned.id.Kind() == segment.KindVideo && owner.findTier(index) != demand.Must &&
		next < index+claim.MaxSegmentCount && !owner.isRunBoundary(planned.id, next); next++ {
		lag += p.costs.estimateContinuation(owner, planned, next, nil)
		lag -= owner.computePlayTime(segment.Duration)
		lead = max(lead, lag)
	}
	if owner.findTier(index) != demand.Must {
		lead += p.costs.estimateStragglerDelay(p.tuning.StragglerHorizon)
	}
	return lead
}
