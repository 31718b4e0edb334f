package transport

import (
	"context"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
)

// getCoordinators returns the nodes that should get publishes and commits.
func (v *View) getCoordinators() model.NodeSet {
	if preferred := v.Writable & v.GetAvailable(); preferred != 0 {
		return preferred
	}
	return v.Writable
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

// CallCoordinator sends a request to the first of listCandidates that can commit, and returns its response, or nil if
// ctx ends first or newRequest returns nil. It moves to another node when that one fails or is left out, not if it is slow.
func (p *Pool) CallCoordinator(
	ctx context.Context, listCandidates func() []Member, newRequest func(Member) *storepb.Request,
) *storepb.Response {
	for {
		view, err := p.WaitUntilWritable(ctx)
		if err != nil || ctx.Err() != nil {
			return nil
		}
		candidates, coordinators := listCandidates(), view.getCoordinators()
		index := slices.IndexFunc(candidates, func(member Member) bool { return coordinators.Contains(member.ID) })
		member := candidates[max(index, 0)]
		request := newRequest(member)
		if request == nil {
			return nil
		}
		if response := p.callWhileCoordinator(ctx, view, member, request); response != nil {
			return response
		}
	}
}

func (p *Pool) callWhileCoordinator(ctx context.Context, view *View, member Member, request *storepb.Request) *storepb.Response {
	completed := make(chan *Call, 1)
	call := member.StartCall(request, 0, completed)
	defer call.Cancel()
	// During an election no node is writable. The request then stays, and commits as soon as there is a leader.
	for view.Reachable.Contains(member.ID) && (view.Writable == 0 || view.getCoordinators().Contains(member.ID)) {
		select {
		case <-completed:
			if call.IsDisconnected && !p.GetView().Reachable.Contains(member.ID) {
				return nil
			}
			return call.Response
		case <-view.Outdated:
			view = p.GetView()
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}
