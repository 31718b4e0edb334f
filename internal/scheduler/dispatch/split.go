package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/claim"
	"github.com/dimora/playhead/internal/segment"
)

var (
	// minWaitTarget is the wait for a cold must segment that splitting aims at while capacity is spare.
	minWaitTarget = xd("TARGET", 0.75)
	// spareSlack is the slack of a slot's work from which the slot counts as spare capacity.
	spareSlack    = xd("SPARE", 1)
	targetSlope   = xf("SLOPE", 1)
	blockingRatio = xf("BLOCK", 1)
	// minPartGain is the share of the wait that one more part must save.
	minPartGain = xf("GAIN", 0.08)
)

// split is the state of a segment that is encoded in parts. The shard keeps the
// encoded parts until the segment is ready, so a lost worker costs only its own part or join.
type split struct {
	// parts holds nil for each part that is not encoded yet.
	parts [][]byte
	// lostCount counts the parts whose worker has disconnected.
	lostCount int
}

func (s *split) isEncoded() bool {
	return s != nil && !slices.ContainsFunc(s.parts, func(part []byte) bool { return part == nil })
}

// findUnclaimedPart returns a part that is neither encoded nor claimed. The last
// part has the longest pre-roll, so it comes first and goes to the best worker.
func (p *pendingSegment) findUnclaimedPart() (part segment.Part, isFound bool) {
	if p == nil || p.split == nil {
		return part, false
	}
	for index, encoded := range slices.Backward(p.split.parts) {
		if part = (segment.Part{Index: uint8(index), Count: uint8(len(p.split.parts))}); encoded == nil && p.countLeases(part) == 0 {
			return part, true
		}
	}
	return segment.Part{}, false
}

func (p *pendingSegment) countLeases(part segment.Part) (count int) {
	for _, held := range p.leases {
		if held.Part == part {
			count++
		}
	}
	return count
}

// isClaimed reports whether the current leases will make the segment ready.
func (p *pendingSegment) isClaimed() bool {
	_, hasUnclaimedPart := p.findUnclaimedPart()
	return len(p.leases) > 0 && !hasUnclaimedPart
}

// updateWaitTarget lengthens the target by the slack that the slots lack on average. Parts
// cost extra CPU, so a cluster without spare capacity splits only its costliest segments.
func (d *Dispatcher) updateWaitTarget() {
	var shortfall time.Duration
	for _, node := range d.targets {
		for _, slack := range node.value.slots {
			if slack != claim.ReservedSlack {
				shortfall += min(max(spareSlack-slack, 0), spareSlack+demand.MustDeadline)
			}
		}
	}
	d.waitTarget = minWaitTarget + max(time.Duration(targetSlope*float64(shortfall))/time.Duration(max(d.slotCount, 1))-xOffset, 0)
}

var xOffset = xd("OFFSET", 0.75)

// GetWaitTarget returns the estimated wait for a cold must segment above which the segment is split.
func (d *Dispatcher) GetWaitTarget() time.Duration { return d.waitTarget }

// choosePartCount returns the fewest parts that encode a segment within timeLimit, or else the
// count from which more parts gain little, and the resulting time. holder would encode a whole segment.
func (d *Dispatcher) choosePartCount(first *cursor, holder *worker, timeLimit time.Duration) (count uint8, latency time.Duration) {
	count, latency = 1, d.costs.estimateCost(first.viewer, first.track, step{index: first.index}, holder)
	pending := first.track.pending[first.index]
	if first.track.id.Kind() != segment.KindVideo || pending != nil && pending.hasSplitFailed {
		return count, latency
	}
	for latency > timeLimit && int(count) < min(segment.MaxPartCount, len(d.targets)/2) {
		var next time.Duration
		for index := range count + 1 {
			planned := step{index: first.index, part: segment.Part{Index: index, Count: count + 1}}
			next = max(next, d.costs.estimateCost(first.viewer, first.track, planned, nil))
		}
		if float64(next) > (1-minPartGain)*float64(latency) {
			break
		}
		count, latency = count+1, next
	}
	return count, latency
}

// choosePart returns what holder should encode of the cursor's segment: a part, or the whole.
func (d *Dispatcher) choosePart(first *cursor, holder *worker, slack time.Duration) segment.Part {
	if part, isFound := first.track.pending[first.index].findUnclaimedPart(); isFound || slack >= 0 {
		return part
	}
	limit := max(first.entersAt-d.now, 0) + d.waitTarget
	if first.isBlocking() {
		limit = time.Duration(float64(limit) * blockingRatio)
	}
	count, _ := d.choosePartCount(first, holder, limit)
	// Threads are as fast as parts, and need no extra keyframes.
	if int(count) <= max(min(holder.CoreCount, holder.slots.CountAtLeast(0)), 1) && (count == 1 || first.isBlocking()) {
		return segment.Part{}
	}
	return segment.Part{Index: count - 1, Count: count}
}

// recordPart keeps the part that held has encoded. Its holder joins the segment if that was the last one.
func (d *Dispatcher) recordPart(held *lease, encoded []byte) {
	pending := held.track.pending[held.Segments.Start]
	pending.split.parts[held.Part.Index] = encoded
	if pending.split.isEncoded() && len(held.holder.slots) > 0 {
		d.sendJoin(held.holder, held.track, held.owner, held.Claim)
	}
	d.removeLease(held)
	for _, duplicate := range slices.Backward(pending.leases) {
		if duplicate.Part == held.Part {
			d.revokeLease(duplicate, 0)
		}
	}
}

// sendJoin has joiner join and publish the first segment of granted. The lease is that of an encoded segment.
func (d *Dispatcher) sendJoin(joiner *worker, joined *track, owner *viewer, granted claim.Claim) *lease {
	granted.ID, granted.Part, granted.Segments.End = d.allocateClaimID(), segment.Part{}, granted.Segments.Start+1
	assignment := d.editAssignment(joiner)
	assignment.Joins = append(assignment.Joins, claim.Join{Claim: granted, Parts: joined.pending[granted.Segments.Start].split.parts})
	added := d.addLease(joiner, joined, owner, granted)
	added.nextIndex = granted.Segments.End
	return added
}

// abandonSplit discards the parts of a segment, which is then encoded whole. It reports whether there was a split.
func (d *Dispatcher) abandonSplit(pending *pendingSegment) bool {
	if pending == nil || pending.split == nil {
		return false
	}
	pending.split, pending.hasSplitFailed = nil, true
	for _, held := range slices.Backward(pending.leases) {
		if !held.Part.IsWhole() {
			d.revokeLease(held, 0)
		}
	}
	return true
}

// recordLostPart abandons a split that keeps losing workers. Only whole encodes count as failed attempts.
func (d *Dispatcher) recordLostPart(held *lease) {
	pending := held.track.pending[held.Segments.Start]
	if pending.split.lostCount++; pending.split.lostCount > len(pending.split.parts) {
		d.abandonSplit(pending)
	}
}
