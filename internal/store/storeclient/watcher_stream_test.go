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

func TestWatchMustKeepUpOnlyWithHalfOfTheNodesThatCanCommit(t *testing.T) {
	leader, follower := &storepb.NodeState{AppliedIndex: 90}, &storepb.NodeState{AppliedIndex: 50}
	isolated := &storepb.NodeState{AppliedIndex: 10, WaitingFor: "electing a leader"}
	require.EqualValues(t, 50, findMedianAppliedIndex(transporttest.NewMembers(t, leader, follower, follower)))
	require.EqualValues(t, 90, findMedianAppliedIndex(transporttest.NewMembers(t, leader, isolated, isolated)))
	require.EqualValues(t, 10, findMedianAppliedIndex(transporttest.NewMembers(t, isolated)))
}
