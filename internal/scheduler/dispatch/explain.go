package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// ExplainSegment returns the scheduling state of one segment.
func (d *Dispatcher) ExplainSegment(now time.Duration, key segment.Key) client.SegmentExplanation {
	d.now = now
	explanation := client.SegmentExplanation{Track: key.Track.String(), State: client.StateUndemanded, Claims: []client.Claim{}}
	explained := d.titles.byVersion[key.Title]
	if explained == nil {
		return explanation
	} else if key.Track.IsCopied() && explained.isScanning(key) {
		explanation.State = client.StateScanning
	}
	current := explained.findTrack(key.Track)
	if current == nil {
		return explanation
	} else if current.ready.Contains(key.Index) {
		explanation.State = client.StateReady
		return explanation
	}
	d.explainDemand(current, key.Index, &explanation)
	pending := current.pending[key.Index]
	if pending == nil {
		return explanation
	}
	if pending.failure != nil {
		explanation.Failure = pending.failure.err.Error()
		if pending.failure.isFinal {
			explanation.State = client.StateFailed
		}
	}
	for _, held := range pending.leases {
		explanation.State, explanation.Rank = client.StateEncoding, 0
		if held.isHeld {
			explanation.State = client.StateScanning
		}
		explanation.Claims = append(explanation.Claims,
			client.Claim{Worker: held.holder.Name, AgeSeconds: (now - held.progressedAt).Seconds()})
	}
	return explanation
}

// explainDemand fills in the tier, viewers, deadline and rank of a missing segment.
func (d *Dispatcher) explainDemand(current *track, index uint32, explanation *client.SegmentExplanation) {
	tier, entersAt := demand.Background, d.now+claim.IdleSlack
	for _, candidate := range current.title.viewers {
		if candidate.findTier(index) < demand.TierCount && slices.Contains(candidate.Tracks, current.id) {
			if explanation.ViewerCount++; explanation.ViewerCount == 1 {
				explanation.Advice = d.planner.adviseWorkerSize(candidate, current, index)
			}
			tier = min(tier, candidate.findTier(index))
			entersAt = min(entersAt, (&cursor{viewer: candidate, track: current}).computeEntry(index))
		}
	}
	if explanation.ViewerCount == 0 {
		return
	}
	explanation.State, explanation.Tier = client.StateQueued, tier.String()
	explanation.DeadlineSeconds = (entersAt + demand.MustDeadline - d.now).Seconds()
	key := entersAt - d.costs.estimateCost(current.title.viewers[0], current, step{index: index}, nil)
	for _, queue := range d.queue.queues {
		for _, node := range queue {
			explanation.Rank += node.Value.countSegmentsBefore(key)
		}
	}
}

// countSegmentsBefore estimates the number of segments that the cursor hands out before its key reaches key.
func (c *cursor) countSegmentsBefore(key time.Duration) int {
	count := 0
	// Cursors advance only at the head of their queue, so the segment at c.index can be ready.
	ready := c.track.ready
	for index := ready.FindMissing(c.index); c.viewer.findTier(index) <= demand.Soon; index = ready.FindMissing(index + 1) {
		if c.node.Key+c.computeEntry(index)-c.entersAt >= key {
			break
		}
		count++
	}
	return count
}
