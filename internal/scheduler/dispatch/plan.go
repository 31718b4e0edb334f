package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// claimPlanner chooses the extent of a claim: a part of a segment, or a run of segments.
type claimPlanner struct {
	*environment
	pool *workerPool
	// waitTarget is the time after its entry into a must window by which a segment should be encoded.
	waitTarget time.Duration
	// waitWeight is the usual waitPenalty.weight.
	waitWeight float64
	// queueSlack is the moving average of the slack of the most urgent queued work, up to UsualLag.
	queueSlack average.Moving
	// burstEndsAt is the deadline of the last must work that arrived during a backlog.
	burstEndsAt time.Duration
}

// planClaim returns the claim that holder would get at the segment of first: a part or a run.
func (p *claimPlanner) planClaim(holder *worker, first *cursor, slack time.Duration) claim.Claim {
	planned := claim.Claim{
		Title: first.track.title.TitleRef, Track: first.track.id, Tier: first.viewer.findTier(first.index),
		Slack: slack, Age: p.now - first.entersAt, IsBlocking: first.isBlocking() && !first.viewer.session.isBulk(),
	}
	if first.track.isPass() {
		planned.Segments, planned.Cost = segment.Range{Start: first.index, End: first.index + 1}, passCost
		planned.Slack = max(slack, demand.MustHorizon) // Must work always preempts it.
		return planned
	}
	planned.IsInputBound = p.isInputBound(first) && holder.takesInputBoundClaim()
	if planned.IsExclusive = p.isWorthAllCores(first, holder); planned.IsExclusive {
		planned.IsBlocking = false // The rest of a blocking run would repeat the pre-roll.
	} else {
		planned.Part = p.choosePart(first, holder)
	}
	planned.Cost = p.costs.estimateCost(first.viewer, first.track, step{index: first.index, part: planned.Part}, holder)
	planned.Segments.Start = first.index
	threadCount := p.pool.countRunThreads(holder, first.viewer, &planned)
	planned.Cost = applyThreads(threadCount, planned.Cost)
	if planned.Part.IsWhole() && first.track.isUntried(first.index) {
		planned.Continuations = p.planContinuations(first, holder, &planned, threadCount)
	}
	planned.Segments.End = first.index + 1 + uint32(len(planned.Continuations))
	addCopiedAudio(&planned, first.viewer)
	return planned
}
