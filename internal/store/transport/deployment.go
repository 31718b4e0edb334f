package transport

import (
	"errors"
	"maps"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

// A copy of the store has its cluster ID, and may answer at a configured address that a member has left. Its log indexes
// say nothing about which is newer. The members' addresses tell the two apart, and the pool follows only one deployment.

var errRemovedNode = errors.New("the node was removed from the store; pass the address of a member")

// isSameDeployment reports whether two states have at least half of their common members at the same addresses, or
// left comes from a process that right has as a member.
func isSameDeployment(left, right *storepb.NodeState) bool {
	balance := 0
	for _, member := range left.GetMembers() {
		other := findMember(right, member.Id)
		if member.Incarnation == 0 || other.GetIncarnation() == 0 {
			continue // An empty node knows only its --peers.
		}
		switch {
		case member.Address != other.Address:
			balance--
		case member.Id == left.Id && left.Incarnation == other.Incarnation:
			return true
		default:
			balance++
		}
	}
	return balance >= 0
}

// countConfiguredAddressesLocked counts those that are members in state, or at which a node of its deployment answers.
func (p *Pool) countConfiguredAddressesLocked(state *storepb.NodeState) (count int) {
	for _, address := range p.config.Addresses {
		answer := p.connections[address].GetState()
		if slices.ContainsFunc(state.Members, func(member *storepb.Member) bool { return member.Address == address }) ||
			(answer != nil && isSameDeployment(answer, state)) {
			count++
		}
	}
	return count
}

// selectDeploymentLocked returns a state of the deployment to use, or nil. states holds those that have members.
//
// A client keeps its deployment while that answers, unless another has more of the configured addresses than it ever had.
// Otherwise it follows a restore: to a member's address, or to as many of the configured ones.
func (p *Pool) selectDeploymentLocked(states map[*Connection]*storepb.NodeState) *storepb.NodeState {
	if p.config.Local != nil {
		return p.config.Local.GetState()
	}
	current := p.GetNewestState()
	isAnswering := false
	for _, state := range states {
		isAnswering = isAnswering || (current != nil && isSameDeployment(state, current))
	}
	var best *storepb.NodeState
	bestCount := 0
	for connection, state := range states {
		if current != nil && isSameDeployment(state, current) {
			continue
		}
		count := p.countConfiguredAddressesLocked(state)
		isEligible := count > p.configuredCount || (!isAnswering && (count == p.configuredCount || p.isMemberAddress(connection)))
		if current == nil && p.isConnecting && 2*count <= len(p.config.Addresses) {
			isEligible = false // The other configured nodes may be about to answer.
		}
		if isEligible && (best == nil || count > bestCount) {
			best, bestCount = state, count
		}
	}
	if best == nil {
		return current
	}
	p.configuredCount = 0
	return best
}

func (p *Pool) isMemberAddress(connection *Connection) bool {
	return slices.ContainsFunc(p.GetMembers(), func(member Member) bool { return member.Address == connection.Address })
}

// collectStatesLocked returns the state of each connection to the deployment and the history that the pool uses.
func (p *Pool) collectStatesLocked() map[*Connection]*storepb.NodeState {
	states := map[*Connection]*storepb.NodeState{}
	for _, connection := range p.connections {
		switch state := connection.GetState(); {
		case len(state.GetMembers()) == 0 || p.checkClusterLocked(state) != nil:
		case connection.local == nil && model.NodeSet(state.RemovedNodes).Contains(model.NodeID(state.Id)) && p.GetNewestState() == nil:
			// A restored copy at the addresses of removed nodes learns of its removal. It must not lead its clients to the store.
			p.lastStreamError.Store(&errRemovedNode)
		default:
			states[connection] = state
		}
	}
	selected := p.selectDeploymentLocked(states)
	maps.DeleteFunc(states, func(_ *Connection, state *storepb.NodeState) bool {
		return selected == nil || !isSameDeployment(state, selected)
	})
	removeUndoneStates(states)
	return states
}

// finishConnecting ends the wait for a majority of the configured addresses.
func (p *Pool) finishConnecting() {
	if wait.Sleep(p.ctx, connectTimeout/2) != nil {
		return
	}
	p.mutex.Lock()
	p.isConnecting = false
	p.mutex.Unlock()
	p.UpdateMembers()
}
