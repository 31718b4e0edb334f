package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
)

func TestOnlyTheVotesOfAMajorityLeaveANodeOut(t *testing.T) {
	all, first := model.NodeSet(0b111110), model.NewNodeSet(1)
	pool := NewPool(Config{})
	t.Cleanup(pool.Close)
	combineVotes := func(voterCount int, vote model.Availability) model.NodeSet {
		var members []Member
		for index, id := range all.ListIDs() {
			members = append(members, Member{ID: id, Connection: &Connection{}})
			if index < voterCount {
				members[index].state.Store(&storepb.NodeState{LiveNodes: uint32(vote.Live), SlowNodes: uint32(vote.Slow)})
			}
		}
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		pool.updateViewLocked(members)
		return pool.GetView().GetAvailable()
	}
	for _, exclusion := range []model.Availability{{Live: all, Slow: first}, {Live: all &^ first}} {
		require.Equal(t, all, combineVotes(1, model.Availability{Live: all}))
		require.Equal(t, all, combineVotes(2, exclusion))
		require.Equal(t, all&^first, combineVotes(3, exclusion))
		require.Equal(t, all&^first, combineVotes(1, exclusion))
	}
}

type fixedStateHandler struct {
	Handler
	state *storepb.NodeState
}

func (h fixedStateHandler) GetState() *storepb.NodeState { return h.state }

func TestSilenceOfASlowNodeIsAnnouncedOnlyIfUploadsNeedThatNode(t *testing.T) {
	state := &storepb.NodeState{Members: make([]*storepb.Member, 3), SlowNodes: 0b0010}
	server := NewServer(fixedStateHandler{state: state})
	for _, step := range []struct {
		liveNodes   uint32
		isAnnounced bool
	}{{0b1110, true}, {0b1100, false}, {0b1110, false}, {0b0110, true}, {0b0100, true}, {0b0110, true}} {
		changed := server.stateChanges.GetChannel()
		state.LiveNodes = step.liveNodes
		server.AnnounceState()
		require.Equal(t, step.isAnnounced, changed != server.stateChanges.GetChannel(), "live nodes %04b", step.liveNodes)
	}
}
