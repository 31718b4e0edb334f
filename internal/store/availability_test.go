package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport/transporttest"
)

func TestOnlyAStallThatAMajorityLacksLeavesANodeOut(t *testing.T) {
	for _, test := range []struct {
		stallSeconds []float32
		expected     []model.NodeID
	}{
		{nil, nil},
		{[]float32{9, 0}, nil},
		{[]float32{0, 0.3, 0}, nil},
		{[]float32{0, 0.6, 0}, []model.NodeID{2}},
		{[]float32{3, 3.2, 0}, nil},
		{[]float32{9, 3, 3.2}, []model.NodeID{1}},
	} {
		var tracker availabilityTracker
		var states []*storepb.NodeState
		replicated := &model.State{Members: []model.Member{{ID: 1}, {ID: 2}, {ID: 3}}}
		var running model.NodeSet
		for index, seconds := range test.stallSeconds {
			// A node whose proposals hang still stores shards.
			states = append(states, &storepb.NodeState{
				AcceptsShards: true, Load: &storepb.NodeLoad{StallSeconds: seconds, ProposalSeconds: float32(index)},
			})
			running |= model.NewNodeSet(model.NodeID(index + 1))
		}
		vote := tracker.updateVote(&storepb.NodeState{}, transporttest.NewMembers(t, states...), replicated)
		require.Equal(t, test.expected, (running &^ vote.GetAvailable()).ListIDs(), "%v", test.stallSeconds)
	}
}

func TestOnlyALagThatMostNodesLackRedirectsCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker lagTracker
		updateVerdict := func(lagSeconds ...float32) bool {
			var states []*storepb.NodeState
			for _, seconds := range lagSeconds {
				states = append(states, &storepb.NodeState{Load: &storepb.NodeLoad{LagSeconds: seconds}})
			}
			return tracker.updateVerdict(states[0], transporttest.NewMembers(t, states...))
		}
		require.False(t, updateVerdict(9))
		require.False(t, updateVerdict(0.2, 0.05, 0.05))
		require.False(t, updateVerdict(5, 3, 3, 3, 0))
		require.True(t, updateVerdict(0.3, 0.05, 0.05, 0.05, 60))
		time.Sleep(lagRecoveryDuration / 2)
		require.True(t, updateVerdict(0.2, 0.05, 0.05))
		time.Sleep(lagRecoveryDuration / 2)
		require.True(t, updateVerdict(0.05, 0.05, 0.05))
		time.Sleep(lagRecoveryDuration / 2)
		require.False(t, updateVerdict(0.05, 0.05, 0.05))
	})
}
