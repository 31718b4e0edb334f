package transport

import (
	"cmp"
	"context"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
)

// getCoordinators returns the nodes that should get publishes and commits.
func (v *View) getCoordinators() model.NodeSet {
	return cmp.Or(v.Current&v.GetAvailable(), v.Writable&v.GetAvailable(), v.Writable)
}

// ListIndexReaders returns the members in the order in which to ask them for the entry of key. Those that lag come last.
func (p *Pool) ListIndexReaders(key segment.Key) []Member {
	members, current := placement.OrderByKey(p.GetMembers(), key), p.GetView().Current
	getRank := func(member Member) int { return (model.NewNodeSet(member.ID) &^ current).Len() }
	slices.SortStableFunc(members, func(left, right Member) int { return getRank(left) - getRank(right) })
	return members
}

// WaitUntilWritable returns the first View in which a member can commit.
func (p *Pool) WaitUntilWritable(ctx context.Context) (*View, error) {
	for {
		view := p.GetView()
		if view.Writable != 0 {
			return view, nil
		}
		select {
		case <-view.Outdated:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (v *View) selectCoordinator(candidates []Member) Member {
	coordinators := v.getCoordinators()
	return candidates[max(slices.IndexFunc(candidates, func(member Member) bool { return coordinators.Contains(member.ID) }), 0)]
}

// keepsCoordinator reports whether a request stays with node without a new selection. During an election no node is
// writable. The request then stays, and commits as soon as there is a leader.
func (v *View) keepsCoordinator(node model.NodeID, isWrite bool) bool {
	return v.Reachable.Contains(node) && (v.Writable == 0 || (isWrite && v.getCoordinators().Contains(node)))
}

// CallCoordinator sends a request to the first of listCandidates that can commit, and returns its response, or nil if
// ctx ends first or newRequest returns nil. It moves to another node when that one fails, lags or is left out.
//
// Nodes report a new leader one after another. So the success of an earlier node still counts,
// and a request without data is also sent to a better candidate that becomes writable.
func (p *Pool) CallCoordinator(
	ctx context.Context, listCandidates func() []Member, newRequest func(Member) *storepb.Request,
) *storepb.Response {
	// calls holds the unanswered call of each node. current is one of them, or nil.
	var calls [model.MaxNodeCount + 1]*Call
	var current *Call
	defer func() { current.Cancel() }()
	completed := make(chan *Call, len(calls))
	for isWrite := false; ctx.Err() == nil; {
		view := p.GetView()
		if current != nil && !view.keepsCoordinator(model.NodeID(current.Offset), isWrite) {
			current.Cancel()
			current = nil
		}
		if current == nil && view.Writable != 0 {
			member := view.selectCoordinator(listCandidates())
			request := newRequest(member)
			if request == nil {
				return nil
			}
			if calls[member.ID] == nil {
				calls[member.ID] = member.StartCall(request, int(member.ID), completed)
			}
			current, isWrite = calls[member.ID], request.IsWrite()
		}
		select {
		case call := <-completed:
			isUnreachable := call.IsDisconnected && !p.GetView().Reachable.Contains(model.NodeID(call.Offset))
			if call.Response.Code == storepb.Code_OK || (call == current && !isUnreachable) {
				return call.Response
			}
			if calls[call.Offset] = nil; call == current {
				current = nil
			}
		case <-view.Outdated:
		case <-ctx.Done():
		}
	}
	return nil
}
