package dispatch

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
)

// split is the state of a segment that is encoded in parts. Each part stays on its worker, so a lost worker costs only its own.
type split struct {
	// encoded holds the ended leases of the encoded parts.
	encoded []*lease
	// prefetcher is the latest worker that got claim.Claim.OtherParts.
	prefetcher    *worker
	hasDuplicates bool
	// lostCount counts the parts whose worker has disconnected. hasMissedPart means that a join could not get a part.
	lostCount     int
	hasMissedPart bool
}

const allUnits = 1<<segment.PartUnits - 1

func maskUnits(part segment.Part) uint64 { return 1<<part.End - 1<<part.Start }

func maskLeases(leases []*lease) (units uint64) {
	for _, held := range leases {
		units |= maskUnits(held.Part)
	}
	return units
}

// maskEncodedUnits also discards the parts of silent and disconnected workers.
func (s *split) maskEncodedUnits() uint64 {
	s.encoded = slices.DeleteFunc(s.encoded, func(part *lease) bool {
		return part.holder.isSilent() || part.holder.node.Owner == nil
	})
	return maskLeases(s.encoded)
}

func (s *split) isEncoded() bool { return s != nil && s.maskEncodedUnits() == allUnits }

// findUnclaimedPart returns the last range of units that are neither encoded nor claimed.
func (p *pendingSegment) findUnclaimedPart() (part segment.Part, isFound bool) {
	if p == nil || p.split == nil {
		return part, false
	}
	covered := p.split.maskEncodedUnits() | maskLeases(p.leases)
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

// locateOtherParts returns claim.Claim.OtherParts for a new claim for part.
func (p *pendingSegment) locateOtherParts(part segment.Part) []claim.PartLocation {
	others := slices.DeleteFunc(slices.Concat(p.split.encoded, p.leases), func(held *lease) bool { return held.Part.IsWhole() })
	if maskLeases(others)|maskUnits(part) != allUnits {
		return nil
	}
	return locateParts(others)
}

func locateParts(parts []*lease) (locations []claim.PartLocation) {
	for _, part := range parts {
		locations = append(locations, claim.PartLocation{ID: part.ID, Address: part.holder.Address})
	}
	return locations
}

// selectJoiner returns the prefetcher or else lastHolder, if it takes claims, or nil.
func (s *split) selectJoiner(lastHolder *worker) *worker {
	for _, candidate := range []*worker{s.prefetcher, lastHolder} {
		if candidate != nil && len(candidate.slots) > 0 {
			return candidate
		}
	}
	return nil
}

// recordPart notes the part that held has encoded, and starts the join if that was the last one.
// held continues with its next part, unless another worker has encoded some of that.
func (t *leaseTable) recordPart(held *lease) {
	pending := held.track.pending[held.Segments.Start]
	encoded := *held
	encoded.ID += claim.ID(held.partOffset)
	if pending.split.encoded = append(pending.split.encoded, &encoded); pending.split.isEncoded() {
		t.costs.recordStragglers(pending.split)
		if joiner := pending.split.selectJoiner(held.holder); joiner != nil {
			t.sendJoin(joiner, held.track, held.owner, held.Claim)
		}
	}
	if len(held.NextParts) == 0 {
		t.removeLease(held)
	} else {
		held.Part, held.NextParts, held.progressedAt = held.NextParts[0], held.NextParts[1:], t.now
		held.partOffset++
	}
	for _, duplicate := range slices.Backward(pending.leases) {
		if maskUnits(duplicate.Part)&maskLeases(pending.split.encoded) != 0 {
			t.revokeLease(duplicate, 0)
		}
	}
}

// sendJoin has joiner join and publish the first segment of granted. The lease is that of an encoded segment.
func (t *leaseTable) sendJoin(joiner *worker, joined *track, owner *viewer, granted claim.Claim) *lease {
	granted.ID, granted.Part, granted.Segments.End = t.allocateClaimIDs(1), segment.Part{}, granted.Segments.Start+1
	granted.OtherParts, granted.NextParts, granted.Age = nil, nil, 0
	parts := joined.pending[granted.Segments.Start].split.encoded
	slices.SortFunc(parts, func(left, right *lease) int { return cmp.Compare(left.Part.Start, right.Part.Start) })
	assignment := t.pool.editAssignment(joiner)
	assignment.Joins = append(assignment.Joins, claim.Join{Claim: granted, Parts: locateParts(parts)})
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

// recordMissingPart ends a join that could not get the part of the claim id. That part is
// encoded again once. After that the segment is encoded whole, which needs no connection between workers.
func (t *leaseTable) recordMissingPart(join *lease, id claim.ID) {
	defer t.removeLease(join)
	pending := join.track.pending[join.Segments.Start]
	isMissing := func(part *lease) bool { return part.ID == id }
	switch {
	case pending == nil || pending.split == nil || !slices.ContainsFunc(pending.split.encoded, isMissing):
	case pending.split.hasMissedPart:
		t.abandonSplit(pending)
	default:
		pending.split.encoded, pending.split.hasMissedPart = slices.DeleteFunc(pending.split.encoded, isMissing), true
	}
}
