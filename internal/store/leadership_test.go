package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport/transporttest"
)

func TestOnlyALeaderThatAloneLacksCPUTimeAndDelaysCommitsHandsOver(t *testing.T) {
	for name, test := range map[string]struct {
		// The first node leads.
		timerDelaySeconds []float32
		proposalSeconds   float32
		expected          []model.NodeID
	}{
		"starved leader":   {[]float32{0.004, 0.001, 0.003, 0.0005, 0.001}, 0.05, []model.NodeID{2, 4, 5}},
		"prompt commits":   {[]float32{0.004, 0.001, 0.001, 0.001, 0.001}, 0.01, nil},
		"all are starved":  {[]float32{0.05, 0.03, 0.04, 0.03, 0.001}, 0.5, nil},
		"starved follower": {[]float32{0.001, 0.05, 0.001}, 0.5, nil},
		"no other quorum":  {[]float32{0.05, 0.001}, 0.5, nil},
	} {
		var states []*storepb.NodeState
		for _, seconds := range test.timerDelaySeconds {
			states = append(states, &storepb.NodeState{
				LeaderId: 1, Load: &storepb.NodeLoad{TimerDelaySeconds: seconds, ProposalSeconds: test.proposalSeconds},
			})
		}
		var tracker starvationTracker
		members := transporttest.NewMembers(t, states...)
		require.Zero(t, tracker.findSuccessors(states[0], members, maxStarvedTime-time.Second), name)
		require.Equal(t, test.expected, tracker.findSuccessors(states[0], members, time.Second).ListIDs(), name)
		require.Zero(t, tracker.findSuccessors(states[0], members, maxStarvedTime), "%s: a second handover", name)
		require.Zero(t, new(starvationTracker).findSuccessors(states[1], members, maxStarvedTime), "%s: a follower", name)
	}
}
