package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
)

func TestClientNeverLeavesItsCluster(t *testing.T) {
	pool := NewPool(Config{})
	defer pool.Close()
	acceptCluster := func(clusterID uint64, waitingFor string, addresses ...string) error {
		state := &storepb.NodeState{ClusterId: clusterID, WaitingFor: waitingFor}
		for _, address := range addresses {
			state.Members = append(state.Members, &storepb.Member{Address: address})
		}
		return pool.acceptState(state)
	}
	require.NoError(t, acceptCluster(1, "recovering", "a", "b"))
	require.NoError(t, acceptCluster(2, "", "a"), "a node with a foreign disk does not pin its cluster")
	require.Error(t, acceptCluster(1, "recovering", "a", "b"))
	require.Error(t, acceptCluster(3, "", "a"))
	require.Error(t, acceptCluster(3, "", "x", "y", "z"))
	require.Error(t, acceptCluster(4, "", "a", "b", "c"))
	require.NoError(t, acceptCluster(2, "", "a", "b", "c"))
}

func TestClientPrefersTheLatestIncarnationToAConfiguredAddress(t *testing.T) {
	for _, oldIncarnation := range []uint64{0, 5} {
		pool := NewPool(Config{})
		pool.config.Addresses = []string{"old"}
		peer := &storepb.Member{Id: 2, Address: "peer", Incarnation: 3}
		members := []*storepb.Member{{Id: 1, Address: "new", Incarnation: 9}, peer}
		pool.connections["peer"] = &Connection{Address: "peer", stop: func() {}}
		for address, state := range map[string]*storepb.NodeState{
			"old": {Id: 1, Incarnation: oldIncarnation, Members: []*storepb.Member{{Id: 1, Address: "old", Incarnation: 5}, peer}},
			"new": {Id: 1, Incarnation: 9, Members: members, AppliedIndex: 9},
		} {
			pool.connections[address] = &Connection{Address: address, stop: func() {}}
			pool.connections[address].state.Store(state)
		}
		pool.UpdateMembers()
		require.Equal(t, "new", pool.GetMembers()[0].Address)
		pool.Close()
	}
}
