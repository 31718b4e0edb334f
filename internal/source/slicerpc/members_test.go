package slicerpc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryWorkerIsTwoHopsAwayOverFewConnections(t *testing.T) {
	for workerCount, maxNeighborCount := range map[int]int{100: 99, 200: 40, 800: 75} {
		var addresses []string
		for index := range workerCount {
			addresses = append(addresses, fmt.Sprintf("worker-%d.invalid:7200", index))
		}
		lists := map[string]*memberList{}
		for _, address := range addresses {
			lists[address] = newMemberList(address, addresses, DefaultMaxDirectCount)
		}
		for _, list := range lists {
			require.LessOrEqual(t, len(list.listNeighbors()), maxNeighborCount)
			for address, listed := range list.byAddress {
				hop := listed.nextHop
				if list.byAddress[hop].nextHop != hop || lists[hop].byAddress[address].nextHop != address {
					t.Fatalf("the route from %s over %s to %s leaves the neighbors", list.ownAddress, hop, address)
				}
			}
		}
	}
}
