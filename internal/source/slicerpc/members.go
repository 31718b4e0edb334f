package slicerpc

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/dimora/playhead/internal/rendezvous"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/sealed"
)

// memberList is one state of the list of healthy workers. It is immutable.
type memberList struct {
	ownAddress string
	byAddress  map[string]member
}

type member struct {
	hash uint64
	// nextHop is the address to which this worker sends its calls for the member.
	nextHop string
}

// newMemberList routes calls directly among up to maxDirectCount workers. More are divided by hash into about
// sqrt(len(addresses)) groups. A worker then calls those of its own group, and one relay in each other group.
func newMemberList(ownAddress string, addresses []string, maxDirectCount int) *memberList {
	groupCount := uint64(1)
	if len(addresses) > maxDirectCount {
		groupCount <<= bits.Len(uint(len(addresses))) / 2 // A power of two, so that it rarely changes.
	}
	list, ownHash := &memberList{ownAddress: ownAddress, byAddress: map[string]member{}}, segment.HashTitle(ownAddress)
	relays, relayWeights := make([]string, groupCount), make([]uint64, groupCount)
	for _, address := range addresses {
		hash := segment.HashTitle(address)
		list.byAddress[address] = member{hash: hash, nextHop: address}
		if group, weight := hash%groupCount, rendezvous.ComputeWeight(hash, ownHash); weight >= relayWeights[group] {
			relays[group], relayWeights[group] = address, weight
		}
	}
	for address, listed := range list.byAddress {
		if group := listed.hash % groupCount; group != ownHash%groupCount {
			list.byAddress[address] = member{hash: listed.hash, nextHop: relays[group]}
		}
	}
	return list
}

// findOwner returns the worker outside excluded with the highest rendezvous weight, or "" if that is this one.
func (l *memberList) findOwner(id sealed.SliceID, excluded []string) (owner string) {
	var maxWeight uint64
	for address, listed := range l.byAddress {
		weight := rendezvous.ComputeWeight(listed.hash, binary.BigEndian.Uint64(id[:]))
		if weight >= maxWeight && !slices.Contains(excluded, address) {
			owner, maxWeight = address, weight
		}
	}
	if owner == l.ownAddress {
		return ""
	}
	return owner
}

// listNeighbors returns the workers that this one calls directly.
func (l *memberList) listNeighbors() (neighbors []string) {
	for address, listed := range l.byAddress {
		if listed.nextHop == address && address != l.ownAddress {
			neighbors = append(neighbors, address)
		}
	}
	return neighbors
}
