// Package placement maps the members and a key to shard holders and a repair owner. Its functions are pure.
package placement

import (
	"slices"

	"github.com/dimora/playhead/internal/rendezvous"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// OrderByKey returns a copy of members in an order that depends only on key. Every process derives the same order, so a
// read starts at a node that has a copy. The keys of a title take turns in the first position. The other positions are
// shuffled, so the load of a member that is left out spreads evenly over all others.
func OrderByKey[Element any](members []Element, key segment.Key) []Element {
	if len(members) == 0 {
		return nil
	}
	keyHash := key.Title.TitleHash + uint64(key.Track) + uint64(key.Index)
	first := keyHash % uint64(len(members))
	ordered := slices.Concat(members[first:], members[:first])
	for last := len(ordered) - 1; last > 1; last-- {
		other := 1 + rendezvous.ComputeWeight(uint64(last), keyHash)%uint64(last)
		ordered[last], ordered[other] = ordered[other], ordered[last]
	}
	return ordered
}

// Policy holds everything that placements depend on.
type Policy struct {
	// Active holds the members that are neither lost nor draining.
	Active model.NodeSet
	// Spacious nodes take copies from NearlyFull ones. NearlyFull includes Full, whose nodes take no additional bytes.
	Spacious, NearlyFull, Full model.NodeSet
	// FaultTolerance is f, the size of the largest minority of all members.
	FaultTolerance int
	// MaxCopyBytes is the size of the largest object that is stored as whole
	// copies on f+1 nodes. A larger one has a shard on every available node.
	MaxCopyBytes int
	// IsChangingMembership is set until the repair after a change of the membership is complete.
	IsChangingMembership bool
}

// minCodedBytes is the size below which the headers of additional shards cancel the saving of a code.
const minCodedBytes = 1 << 10

// prefersCopies is false for small objects too while a membership change recodes a nearly full store.
// Copies put half of all bytes or more on the average node at any N, so growth would free little or nothing.
func (p Policy) prefersCopies(size int, previous model.Placement) bool {
	needsSpace := p.IsChangingMembership && p.Active&p.NearlyFull != 0 && previous.DataShardCount > 0
	return size <= p.MaxCopyBytes && (!needsSpace || size < minCodedBytes)
}

// PlanCode returns k for an object of size bytes, and the available nodes that then get one shard
// each. If k is 1, ListCopyCandidates applies instead. previous is zero, or the placement to replace.
//
// A full node takes part only if it holds a shard that does not grow. That is how growth frees its space.
func (p Policy) PlanCode(
	size int, available model.NodeSet, previous model.Placement,
) (dataShardCount int, holders model.NodeSet) {
	if p.prefersCopies(size, previous) {
		return 1, 0
	}
	holders = available & p.Active &^ (p.Full &^ previous.GetNodes())
	if holders.Len()-p.FaultTolerance < int(previous.DataShardCount) {
		holders &^= p.Full
	}
	return max(holders.Len()-p.FaultTolerance, 1), holders
}

// ListCopyCandidates returns the nodes that may get a whole copy of the object at key, most preferred first.
func (p Policy) ListCopyCandidates(key segment.Key, previous model.Placement) []model.NodeID {
	candidates := OrderByKey((p.Active &^ p.NearlyFull).ListIDs(), key)
	candidates = append(candidates, OrderByKey((p.Active&p.NearlyFull&^p.Full).ListIDs(), key)...)
	if previous.DataShardCount == 1 {
		candidates = append(candidates, OrderByKey((p.Active&p.Full&previous.GetNodes()).ListIDs(), key)...)
	}
	return candidates
}

// FindRepairOwner returns the one node that repairs the placement of key, or 0 if no node is active.
func (p Policy) FindRepairOwner(key segment.Key) model.NodeID {
	if p.Active == 0 {
		return 0
	}
	return OrderByKey(p.Active.ListIDs(), key)[0]
}

// IsDurable reports whether the active holders of entry survive the loss of any minority. A value is as durable as the index.
func (p Policy) IsDurable(entry model.Entry) bool {
	return entry.Value != nil || (entry.Placement.GetNodes()&p.Active).Len()-p.FaultTolerance >= int(entry.Placement.DataShardCount)
}

// CanImprove reports whether a new placement of entry would have a larger k, or would move a copy off a nearly full node.
func (p Policy) CanImprove(entry model.Entry) bool {
	if dataShardCount, _ := p.PlanCode(entry.Size, p.Active, entry.Placement); dataShardCount > 1 && entry.HasShards() {
		return dataShardCount > int(entry.Placement.DataShardCount)
	}
	holders := entry.Placement.GetNodes()
	return entry.Placement.DataShardCount == 1 && holders&p.NearlyFull != 0 && p.Active&p.Spacious&^holders != 0
}
