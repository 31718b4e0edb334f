package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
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
		var members []transport.Member
		replicated := &model.State{Members: []model.Member{{ID: 1}, {ID: 2}, {ID: 3}}}
		var running model.NodeSet
		for index, seconds := range test.stallSeconds {
			node, id := &server{}, model.NodeID(index+1)
			node.state.Store(&storepb.NodeState{
				Id: uint32(id), Members: []*storepb.Member{{Id: uint32(id)}}, AcceptsShards: true,
				Load: &storepb.NodeLoad{StallSeconds: seconds},
			})
			pool := transport.NewPool(transport.Config{Local: node})
			t.Cleanup(pool.Close)
			pool.UpdateMembers()
			members, running = append(members, pool.GetMembers()...), running|model.NewNodeSet(id)
		}
		vote := tracker.updateVote(&storepb.NodeState{}, members, replicated)
		require.Equal(t, test.expected, (running &^ vote.GetAvailable()).ListIDs(), "%v", test.stallSeconds)
	}
}
