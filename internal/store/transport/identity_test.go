package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
)

func TestClientLeavesItsClusterOnlyForASuperset(t *testing.T) {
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
	require.NoError(t, acceptCluster(4, "", "a", "b", "c"))
	require.Error(t, acceptCluster(2, "", "a"))
}
