package transport

import (
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
)

// stateSummary holds the parts of a storepb.NodeState that decide where publishes go.
type stateSummary struct {
	isReachable, canCommit, acceptsShards bool
	availability                          model.Availability
	diskLevel                             storepb.DiskLevel
	leaderID                              uint32
	clusterID, membershipIndex            uint64
}

func summarizeState(state *storepb.NodeState) stateSummary {
	if state == nil {
		return stateSummary{}
	}
	return stateSummary{
		isReachable: true, canCommit: state.WaitingFor == "", acceptsShards: state.AcceptsShards,
		availability: model.Availability{Live: model.NodeSet(state.LiveNodes), Slow: model.NodeSet(state.SlowNodes)},
		diskLevel:    state.DiskLevel, leaderID: state.LeaderId, membershipIndex: state.MembershipIndex, clusterID: state.ClusterId,
	}
}

// View is an immutable summary of the states of all members.
type View struct {
	// Availability is a store node's own. For a client it is that of most of the nodes that
	// can commit, so that neither the client's links nor those of one node can lower k.
	model.Availability
	// Reachable holds the members that answer this process, since ReachableSince.
	Reachable      model.NodeSet
	ReachableSince time.Time
	// Writable holds the reachable members that can commit.
	Writable model.NodeSet
	// Outdated is closed when the pool has a newer View.
	Outdated chan struct{}

	summaries [model.MaxNodeCount + 1]stateSummary
}

// GetView returns the current View.
func (p *Pool) GetView() *View { return p.view.Load() }

func (p *Pool) updateViewLocked(members []Member) {
	previous := p.GetView()
	var summaries [model.MaxNodeCount + 1]stateSummary
	for _, member := range members {
		summaries[member.ID] = summarizeState(member.GetReachableState())
	}
	if summaries == previous.summaries {
		return
	}
	view := &View{
		Availability: previous.Availability, ReachableSince: previous.ReachableSince,
		Outdated: make(chan struct{}), summaries: summaries,
	}
	var votes []model.Availability
	for _, member := range members {
		if summaries[member.ID].isReachable {
			view.Reachable |= model.NewNodeSet(member.ID)
		}
		if summaries[member.ID].canCommit {
			view.Writable |= model.NewNodeSet(member.ID)
			votes = append(votes, summaries[member.ID].availability)
		}
	}
	if p.config.Local != nil {
		view.Availability = summarizeState(p.config.Local.GetState()).availability
	} else if len(votes) > 0 {
		view.Availability = model.CombineVotes(votes)
	}
	if view.Reachable != previous.Reachable {
		view.ReachableSince = time.Now()
	}
	p.view.Store(view)
	close(previous.Outdated)
}
