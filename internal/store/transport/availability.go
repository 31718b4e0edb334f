package transport

import (
	"cmp"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
)

// stateSummary holds the parts of a storepb.NodeState that decide where publishes go.
type stateSummary struct {
	isReachable, canCommit, acceptsShards   bool
	isColdTierReachable, isColdTierWritable bool
	hasStalledReads, isLagging              bool
	availability                            model.Availability
	diskLevel                               storepb.DiskLevel
	blocker                                 storepb.Blocker
	leaderID                                uint32
	clusterID, membershipIndex              uint64
}

func summarizeState(state *storepb.NodeState) stateSummary {
	if state == nil {
		return stateSummary{}
	}
	return stateSummary{
		isReachable: true, canCommit: state.WaitingFor == "", acceptsShards: state.AcceptsShards, blocker: state.Blocker,
		availability: model.Availability{Live: model.NodeSet(state.LiveNodes), Slow: model.NodeSet(state.SlowNodes)},
		diskLevel:    state.DiskLevel, leaderID: state.LeaderId, membershipIndex: state.MembershipIndex, clusterID: state.ClusterId,
		isColdTierReachable: state.ColdTier.GetIsReachable(), isColdTierWritable: state.ColdTier.GetIsWritable(),
		hasStalledReads: state.HasStalledReads, isLagging: state.IsLagging,
	}
}

// View is an immutable summary of the states of all members.
type View struct {
	// Availability is the majority vote of the reachable nodes, so that the links of one
	// client or node cannot lower k. A store node has no other path to its peers, and keeps its own Live.
	model.Availability
	// Reachable holds the members that answer this process, since ReachableSince.
	Reachable      model.NodeSet
	ReachableSince time.Time
	// Writable holds the reachable members that can commit. Current holds those of them that are not lagging.
	Writable, Current model.NodeSet
	// HasWritableColdTier means that some nodes can move objects to the cold tier.
	HasWritableColdTier bool
	// ColdTierChangeTime is when HasWritableColdTier last changed, or else when the pool was created.
	ColdTierChangeTime time.Time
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
		Outdated: make(chan struct{}), summaries: summaries, HasWritableColdTier: findColdTierNodes(members).Writable != 0,
	}
	var votes []model.Availability
	for _, member := range members {
		if summaries[member.ID].isReachable {
			view.Reachable |= model.NewNodeSet(member.ID)
		}
		if summaries[member.ID].canCommit {
			view.Writable |= model.NewNodeSet(member.ID)
		}
		if summaries[member.ID].canCommit && !summaries[member.ID].isLagging {
			view.Current |= model.NewNodeSet(member.ID)
		}
		// During an election few nodes can commit, and their votes alone could lower k.
		if summaries[member.ID].canCommit || summaries[member.ID].acceptsShards {
			votes = append(votes, summaries[member.ID].availability)
		}
	}
	if len(votes) > 0 {
		view.Availability = model.CombineVotes(votes)
	}
	// After an outage the nodes answer one by one. The first few can include a node, but are no majority for leaving it out.
	if 2*len(votes) <= len(members) && p.config.Local == nil {
		view.Live, view.Slow = view.Live|previous.Live, view.Slow&previous.Slow
	}
	if p.config.Local != nil {
		view.Live = model.NodeSet(p.config.Local.GetState().GetLiveNodes())
	}
	view.ColdTierChangeTime = cmp.Or(previous.ColdTierChangeTime, p.creationTime)
	if view.HasWritableColdTier != previous.HasWritableColdTier {
		view.ColdTierChangeTime = time.Now()
	}
	if view.Reachable != previous.Reachable {
		view.ReachableSince = time.Now()
	}
	p.view.Store(view)
	close(previous.Outdated)
}
