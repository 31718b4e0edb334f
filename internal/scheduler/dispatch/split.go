package dispatch

import (
	"math/bits"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
)

// split is the state of a segment that is encoded in parts. The shard keeps the
// encoded parts until the segment is ready, so a lost worker costs only its own part or join.
type split struct {
	// partCost is the planned encode time of each part.
	partCost time.Duration
	// parts holds each encoded part at its first unit, and encodedUnits has a bit for each of their units.
	parts        [segment.PartUnits][]byte
	encodedUnits uint64
	// lostCount counts the parts whose worker has disconnected.
	lostCount int
}

const allUnits = 1<<segment.PartUnits - 1

func maskUnits(part segment.Part) uint64 { return 1<<part.End - 1<<part.Start }

func (s *split) isEncoded() bool { return s != nil && s.encodedUnits == allUnits }

// findUnclaimedPart returns the last range of units that are neither encoded nor claimed.
func (p *pendingSegment) findUnclaimedPart() (part segment.Part, isFound bool) {
	if p == nil || p.split == nil {
		return part, false
	}
	covered := p.split.encodedUnits
	for _, held := range p.leases {
		covered |= maskUnits(held.Part)
	}
	part.End = uint8(bits.Len64(allUnits &^ covered))
	part.Start = uint8(bits.Len64(covered & maskUnits(part)))
	return part, covered != allUnits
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

// recordPart keeps the part that held has encoded. Its holder joins the segment if that was the last one.
func (t *leaseTable) recordPart(held *lease, encoded []byte) {
	pending := held.track.pending[held.Segments.Start]
	pending.split.parts[held.Part.Start] = encoded
	pending.split.encodedUnits |= maskUnits(held.Part)
	if pending.split.isEncoded() && len(held.holder.slots) > 0 {
		t.sendJoin(held.holder, held.track, held.owner, held.Claim)
	}
	t.removeLease(held)
	for _, duplicate := range slices.Backward(pending.leases) {
		if duplicate.Part == held.Part {
			t.revokeLease(duplicate, 0)
		}
	}
}

// sendJoin has joiner join and publish the first segment of granted. The lease is that of an encoded segment.
func (t *leaseTable) sendJoin(joiner *worker, joined *track, owner *viewer, granted claim.Claim) *lease {
	granted.ID, granted.Part, granted.Segments.End = t.allocateClaimID(), segment.Part{}, granted.Segments.Start+1
	parts := slices.Clone(joined.pending[granted.Segments.Start].split.parts[:])
	parts = slices.DeleteFunc(parts, func(part []byte) bool { return part == nil })
	assignment := t.pool.editAssignment(joiner)
	assignment.Joins = append(assignment.Joins, claim.Join{Claim: granted, Parts: parts})
	added := t.addLease(joiner, joined, owner, granted)
	added.nextIndex = granted.Segments.End
	return added
}

// abandonSplit discards the parts of a segment, which is then encoded whole. It reports whether there was a split.
func (t *leaseTable) abandonSplit(pending *pendingSegment) bool {
	if pending == nil || pending.split == nil {
		return false
	}
	pending.split, pending.hasSplitFailed = nil, true
	for _, held := range slices.Backward(pending.leases) {
		if !held.Part.IsWhole() {
			t.revokeLease(held, 0)
		}
	}
	return true
}

// recordLostPart abandons a split that keeps losing workers. Only whole encodes count as failed attempts.
func (t *leaseTable) recordLostPart(held *lease) {
	pending := held.track.pending[held.Segments.Start]
	if pending.split.lostCount++; pending.split.lostCount > maxPartCount {
		t.abandonSplit(pending)
	}
}
