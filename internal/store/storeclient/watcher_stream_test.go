package storeclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport/transporttest"
)

func TestWatchesMoveToAllNodesThatDoNotLag(t *testing.T) {
	members := transporttest.NewMembers(t, &storepb.NodeState{ClusterId: 1, IsLagging: true}, &storepb.NodeState{ClusterId: 1},
		&storepb.NodeState{ClusterId: 1, WaitingFor: "copying the log"}, &storepb.NodeState{ClusterId: 1})
	var selected model.NodeSet
	for range 100 {
		member, _ := selectNode(members, "")
		selected |= model.NewNodeSet(member.ID)
	}
	require.Equal(t, []model.NodeID{2, 4}, selected.ListIDs())
}

func TestWatchLeavesAFollowerSoonOnlyIfHalfOfTheCurrentNodesAreAhead(t *testing.T) {
	const leaderIndex, followerIndex = 90, 50
	for name, test := range map[string]struct {
		third              *storepb.NodeState
		expectedCheckCount int
	}{
		"current":   {&storepb.NodeState{AppliedIndex: leaderIndex}, lagCheckCount},
		"isolated":  {&storepb.NodeState{WaitingFor: "electing a leader"}, lagCheckCount},
		"lagging":   {&storepb.NodeState{IsLagging: true}, lagCheckCount},
		"as behind": {&storepb.NodeState{AppliedIndex: followerIndex}, longLagCheckCount},
	} {
		members := transporttest.NewMembers(t,
			&storepb.NodeState{AppliedIndex: leaderIndex}, &storepb.NodeState{AppliedIndex: followerIndex}, test.third)
		var history appliedHistory
		for range test.expectedCheckCount {
			require.NoError(t, history.checkMember(members[1], members), name)
		}
		require.Error(t, history.checkMember(members[1], members), name)
	}
}
