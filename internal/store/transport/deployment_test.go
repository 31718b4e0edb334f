package transport

import (
	"cmp"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
)

// deployment describes a store by the addresses of its members, one letter each.
type deployment struct {
	addresses, running string
	appliedIndex       uint64
}

// newOfflinePool returns a pool that is configured with the addresses a, b and c, and dials nothing.
func newOfflinePool() *Pool {
	pool := NewPool(Config{})
	pool.Close()
	pool.config.Addresses = []string{"a", "b", "c"}
	return pool
}

// observeDeployments sets the states of all connections, and returns the addresses of the reachable members.
func observeDeployments(pool *Pool, deployments ...deployment) (reachable string) {
	for address := range strings.SplitSeq("abcdxyz", "") {
		pool.connections[address] = cmp.Or(pool.connections[address], &Connection{Address: address, stop: func() {}})
		pool.connections[address].state.Store(nil)
	}
	for _, each := range deployments {
		var members []*storepb.Member
		for index, address := range strings.Split(each.addresses, "") {
			members = append(members, &storepb.Member{Id: uint32(index + 1), Address: address, Incarnation: each.appliedIndex})
		}
		for _, member := range members {
			if strings.Contains(each.running, member.Address) {
				pool.connections[member.Address].state.Store(&storepb.NodeState{
					Id: member.Id, Incarnation: member.Incarnation, AppliedIndex: each.appliedIndex, Members: members,
				})
			}
		}
	}
	connections := maps.Clone(pool.connections)
	for range 2 {
		pool.connections = maps.Clone(connections)
		pool.UpdateMembers()
	}
	for _, member := range pool.GetMembers() {
		if member.GetState() != nil {
			reachable += member.Address
		}
	}
	return reachable
}

func TestClientIgnoresACopyAtAConfiguredAddress(t *testing.T) {
	live, copied := deployment{"abd", "abd", 10}, deployment{"xyc", "xyc", 99}
	for name, test := range map[string]struct {
		steps    [][]deployment
		expected string
	}{
		"both answer at the start":      {[][]deployment{{live, copied}}, "abd"},
		"the copy answers first":        {[][]deployment{{copied}}, ""},
		"the copy starts later":         {[][]deployment{{live}, {live, copied}}, "abd"},
		"the store is down":             {[][]deployment{{live}, {copied}}, ""},
		"the copy has a member address": {[][]deployment{{live}, {{"abd", "ab", 10}, {"xyd", "xyd", 99}}}, "ab"},
		"most members have moved": {
			[][]deployment{{{"abc", "abc", 5}}, {live}, {{"azd", "azd", 20}}, {{"azd", "azd", 20}, {"xbc", "xbc", 99}}}, "azd",
		},
		"restore on new machines": {[][]deployment{{live}, {{"axy", "axy", 7}}}, "axy"},
	} {
		t.Run(name, func(t *testing.T) {
			pool, reachable := newOfflinePool(), ""
			for _, step := range test.steps {
				reachable = observeDeployments(pool, step...)
			}
			require.Equal(t, test.expected, reachable)
		})
	}
}

func TestRemovedNodeLeadsNoNewClientToTheStore(t *testing.T) {
	pool := newOfflinePool()
	observeDeployments(pool)
	members := []*storepb.Member{{Id: 4, Address: "x", Incarnation: 9}}
	for index, address := range pool.config.Addresses {
		pool.connections[address].state.Store(&storepb.NodeState{Id: uint32(index + 1), Members: members, RemovedNodes: 0b1110})
	}
	pool.UpdateMembers()
	require.Empty(t, pool.GetMembers())
	require.Contains(t, pool.DescribeLastFailure(), "was removed")
}
