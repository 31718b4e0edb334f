package workerclient

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/connectivity"
)

// DefaultSubsetSize is the default of Pool.SubsetSize.
const DefaultSubsetSize = 128

// sortByHash returns the distinct names, in an order that is unrelated to zones and to the order of starts.
func sortByHash(names []string) []string {
	hashes := make(map[string]uint64, len(names))
	for _, name := range names {
		hashes[name] = xxhash.Sum64String(name)
	}
	return slices.SortedFunc(maps.Keys(hashes), func(left, right string) int { return cmp.Compare(hashes[left], hashes[right]) })
}

// selectSubset returns at least minSize consecutive workers, or all. The subsets of the gateways start at equal distances
// and span a whole number of those, so each worker is in the same number of subsets. See journal/fleet-connections.md.
func selectSubset(workers []string, minSize, gatewayIndex, gatewayCount int) (subset []string) {
	if len(workers) <= minSize {
		return workers
	}
	span := (minSize*gatewayCount + len(workers) - 1) / len(workers)
	for index := gatewayIndex * len(workers) / gatewayCount; index < (gatewayIndex+span)*len(workers)/gatewayCount; index++ {
		subset = append(subset, workers[index%len(workers)])
	}
	return subset
}

// SetGateways replaces the list of all gateways, which can have duplicates. A list without ownName is ignored.
func (p *Pool) SetGateways(ownName string, names []string) {
	names = sortByHash(names)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(names, ownName); index >= 0 && (index != p.gatewayIndex || len(names) != p.gatewayCount) {
		p.gatewayIndex, p.gatewayCount = index, len(names)
		p.updateMembersLocked()
	}
}

// SetWorkers replaces the list of workers that the schedulers consider healthy. Calls to any other move to the next worker.
func (p *Pool) SetWorkers(addresses []string) {
	addresses = sortByHash(addresses)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.listedAddresses = addresses
	p.updateMembersLocked()
}

// extendSubsetLocked appends the next listed workers while the connections to most of subset fail.
// Dead workers stay listed while no scheduler answers, and so do those that only this gateway cannot reach.
func (p *Pool) extendSubsetLocked(subset []string) []string {
	if len(subset) == len(p.listedAddresses) {
		return subset
	}
	firstIndex, missingCount := slices.Index(p.listedAddresses, subset[0]), (len(subset)+1)/2
	for offset := 0; missingCount > 0 && offset < len(p.listedAddresses); offset++ {
		if offset == len(subset) {
			subset = append(subset, p.listedAddresses[(firstIndex+offset)%len(p.listedAddresses)])
		}
		if member := p.workers[subset[offset]]; member == nil || member.connection.GetState() != connectivity.TransientFailure {
			missingCount--
		}
	}
	return subset
}

// updateMembersLocked connects to the subset. Other listed members stay until most of the subset is reachable.
func (p *Pool) updateMembersLocked() {
	subset := selectSubset(p.listedAddresses, cmp.Or(p.SubsetSize, DefaultSubsetSize), p.gatewayIndex, p.gatewayCount)
	subset = p.extendSubsetLocked(subset)
	isInSubset, reachableCount := map[string]bool{}, 0
	for _, address := range subset {
		if isInSubset[address] = true; p.workers[address] == nil {
			p.addMemberLocked(address)
		} else if p.workers[address].isReachable() {
			reachableCount++
		}
	}
	for address, member := range p.workers {
		switch {
		case isInSubset[address]:
			member.connection.Connect()
		case !slices.Contains(p.listedAddresses, address):
			p.removeMemberLocked(member, 0)
		case 2*reachableCount > len(subset):
			p.removeMemberLocked(member, minRequestTimeout)
		}
	}
}
