package transport

import (
	"maps"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
)

// A node that has missed a restore has the members' addresses, and usually the highest applied index.
// The pool takes it for unreachable.

// haveDiverged reports whether two states of one deployment cannot belong to one history.
func haveDiverged(left, right *storepb.NodeState) bool {
	sharedIndex := min(left.GetAppliedIndex(), right.GetAppliedIndex())
	for _, member := range left.GetMembers() {
		// An incarnation is a log index, so a state that has applied it records it or a later one.
		if other := findMember(right, member.Id); other != nil && other.Incarnation != member.Incarnation &&
			max(other.Incarnation, member.Incarnation) <= sharedIndex {
			return true
		}
	}
	return getEpochPosition(left).HasDivergedFrom(getEpochPosition(right))
}

func findMember(state *storepb.NodeState, id uint32) *storepb.Member {
	if offset := slices.IndexFunc(state.GetMembers(), func(member *storepb.Member) bool { return member.Id == id }); offset >= 0 {
		return state.Members[offset]
	}
	return nil
}

func getEpochPosition(state *storepb.NodeState) model.EpochPosition {
	return model.EpochPosition{AppliedIndex: state.GetAppliedIndex(), Lineage: storepb.DecodeLineage(state.GetEpochs())}
}

// removeUndoneStates deletes the states of all histories but one.
func removeUndoneStates(states map[*Connection]*storepb.NodeState) {
	var best *storepb.NodeState
	var bestRank []int
	for connection, state := range states {
		if rank, hasRival := rankHistory(connection, states); hasRival && slices.Compare(rank, bestRank) > 0 {
			best, bestRank = state, rank
		}
	}
	maps.DeleteFunc(states, func(_ *Connection, state *storepb.NodeState) bool { return haveDiverged(state, best) })
}

// rankHistory returns the criteria for the history of connection, most important first. A store node keeps its own.
// A client prefers a node that can commit, then the history of more nodes, and then one that does without the other nodes.
func rankHistory(connection *Connection, states map[*Connection]*storepb.NodeState) (rank []int, hasRival bool) {
	state, supporterCount, excludedCount := states[connection], 0, 0
	for other, otherState := range states {
		if haveDiverged(state, otherState) {
			rival := findMember(state, otherState.Id)
			hasRival, excludedCount = true, excludedCount+convertBool(rival == nil || rival.IsLost)
		} else {
			supporterCount += convertBool(!other.isSilent.Load())
		}
	}
	canCommit := state.WaitingFor == "" && !connection.isSilent.Load()
	return []int{
		convertBool(connection.local != nil), convertBool(canCommit), supporterCount, excludedCount, len(state.Epochs), int(state.Id),
	}, hasRival
}

func convertBool(isTrue bool) int {
	if isTrue {
		return 1
	}
	return 0
}
