// Package transporttest supplies store nodes with fixed states to tests.
package transporttest

import (
	"testing"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/transport"
)

type fixedNode struct {
	transport.Handler
	state *storepb.NodeState
}

func (n fixedNode) GetState() *storepb.NodeState { return n.state }

// NewPool returns a pool whose only member has state, and sets its Members. That member accepts no requests.
func NewPool(t *testing.T, state *storepb.NodeState) *transport.Pool {
	state.Members = []*storepb.Member{{Id: state.Id}}
	pool := transport.NewPool(transport.Config{Local: fixedNode{state: state}})
	t.Cleanup(pool.Close)
	pool.UpdateMembers()
	return pool
}

// NewMembers returns a reachable member for each of states, and sets their IDs, starting at 1.
func NewMembers(t *testing.T, states ...*storepb.NodeState) (members []transport.Member) {
	for index, state := range states {
		state.Id = uint32(index + 1)
		members = append(members, NewPool(t, state).GetMembers()...)
	}
	return members
}
