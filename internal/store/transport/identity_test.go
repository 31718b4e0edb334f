package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
)

func TestClientLeavesItsClusterOnlyForASuperset(t *testing.T) {
	pool := NewPool(Config{})
	defer pool.Close()
	admitCluster := func(clusterID uint64, waitingFor string, addresses ...string) error {
		state := &storepb.NodeState{ClusterId: clusterID, WaitingFor: waitingFor}
		for _, address := range addresses {
			state.Members = append(state.Members, &storepb.Member{Address: address})
		}
		return pool.admitState(state)
	}
	require.NoError(t, admitCluster(1, "recovering", "a", "b"))
	require.NoError(t, admitCluster(2, "", "a"), "a node with a foreign disk does not pin its cluster")
	require.Error(t, admitCluster(1, "recovering", "a", "b"))
	require.Error(t, admitCluster(3, "", "a"))
	require.Error(t, admitCluster(3, "", "x", "y", "z"))
	require.NoError(t, admitCluster(4, "", "a", "b", "c"))
	require.Error(t, admitCluster(2, "", "a"))
}
