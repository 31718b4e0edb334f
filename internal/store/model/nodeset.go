package model

import "math/bits"

// NodeSet is a set of nodes as a bit mask, so | is the union and & the intersection.
type NodeSet uint16

// AllNodes holds every possible node.
const AllNodes = ^NodeSet(1)

// NewNodeSet returns the set that holds only id.
func NewNodeSet(id NodeID) NodeSet { return 1 << id }

// Contains reports whether id is in the set.
func (s NodeSet) Contains(id NodeID) bool { return s&NewNodeSet(id) != 0 }

// Len returns the number of nodes.
func (s NodeSet) Len() int { return bits.OnesCount16(uint16(s)) }

// GetFaultTolerance returns f, the size of the largest minority of the set.
func (s NodeSet) GetFaultTolerance() int { return (s.Len() - 1) / 2 }

// HasMajorityOf reports whether the set holds more than half of all.
func (s NodeSet) HasMajorityOf(all NodeSet) bool { return 2*(s&all).Len() > all.Len() }

// ListIDs returns the nodes in ascending order.
func (s NodeSet) ListIDs() (ids []NodeID) {
	for id := NodeID(1); id <= MaxNodeCount; id++ {
		if s.Contains(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
