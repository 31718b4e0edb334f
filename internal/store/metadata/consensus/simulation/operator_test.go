package simulation

import (
	"fmt"
	"maps"
	"math"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// healAndCheck ends the faults. From then on the operator only finishes the change of
// membership and follows the advice in the nodes' statuses, so a dead end is a timeout.
func (i *injector) healAndCheck() {
	i.lossRate, i.longDelayRate = 0, 0
	i.healNetwork()
	if i.remountDisks != nil {
		i.remountDisks()
	}
	for _, node := range i.listNodes(^i.lostNodes) {
		node.start()
	}
	i.scheduleRepeatedly(200*time.Millisecond, time.Hour, i.followAdvice)
	i.waitUntilWritable(i.listNodes(i.targetMembers &^ i.lostNodes))
	i.runFor(time.Second) // A pending declaration can still expel a node.
	i.checkFinalState(i.listNodes(i.targetMembers &^ i.lostNodes))
	i.lostNodes = 0
	for _, node := range i.nodes {
		node.start()
	}
	description := fmt.Sprintf("the change of members %v to %v", i.members.ListIDs(), i.targetMembers.ListIDs())
	i.requireProgress(description, func() bool { return i.members == i.targetMembers })
	i.checkFinalState(i.listNodes(i.members))
}

// followAdditionAdvice acts on the errors of `store add`, which no status repeats.
func (i *injector) followAdditionAdvice() {
	leader := i.findLeader()
	if leader == nil || i.now < faultPhaseDuration+8*time.Second {
		return
	}
	for _, added := range i.listNodes(i.targetMembers &^ i.members) {
		refusal := fmt.Sprint(leader.process.replica.ProposeMember(added.id, added.getAddress(), math.MaxInt))
		for _, id := range i.lostNodes.ListIDs() {
			if strings.Contains(refusal, fmt.Sprintf("declare-lost %d`", id)) {
				i.declareLost(id)
			}
		}
		if strings.Contains(refusal, "directory of a removed node") {
			added.restartWithDisk(vfs.NewCrashableMem())
		}
	}
}

func (i *injector) followAdvice() {
	i.followAdditionAdvice()
	for _, n := range i.listNodes(i.members | i.targetMembers) {
		status := n.getStatus()
		for _, id := range status.WaitingFor {
			switch {
			case !i.lostNodes.Contains(id):
			case strings.Contains(status.Reason, fmt.Sprintf("declare-lost %d`", id)):
				i.declareLost(id)
			case strings.Contains(status.Reason, "start them") && i.now > faultPhaseDuration+8*time.Second:
				i.coverage["advised replacement"]++
				i.lostNodes &^= model.NewNodeSet(id)
				i.nodes[id-1].restartWithDisk(vfs.NewCrashableMem())
			}
		}
		if strings.Contains(status.Reason, "delete them from --peers") {
			maps.DeleteFunc(n.peers, func(id model.NodeID, _ string) bool {
				return n.process.storage.Index.GetState().RemovedNodes.Contains(id)
			})
		}
		if n.hasAbandonedDisk && strings.Contains(status.Reason, "another history") {
			n.emptyAbandonedDisk()
		}
		if status.Blocker == replica.MajorityLost && i.now > faultPhaseDuration+8*time.Second {
			// A node that has never voted is indistinguishable from one that has lost its disk.
			blankCount := countNodes(i.nodes, func(n *node) bool { return n.isDamaged || !n.hasVoted })
			if blankCount > i.getFaultTolerance() {
				i.lossReportDeadline = i.now + time.Second // A status can be based on poll replies of this age.
			}
			checkProperty(i.now < i.lossReportDeadline, "node %d reports a lost majority for %d nodes", n.id, blankCount)
			i.coverage["accepted loss"]++
			n.process.replica.AcceptLoss()
		}
	}
}

// toggleLost declares a node lost, or lets it return with the disk that it had.
func (i *injector) toggleLost(n *node) {
	if i.canDamage(n) && !n.hasAbandonedDisk {
		n.crash()
		n.isDamaged = true
		i.lostNodes ^= model.NewNodeSet(n.id)
		i.schedule(time.Second+i.drawDuration(time.Second), i.declareLostNodes)
	}
}

func (i *injector) declarePausedNodeLost(n *node) {
	if p := n.process; p != nil && i.canDamage(n) && i.now+4*time.Second < faultPhaseDuration {
		n.isDamaged, p.pauseEndTime = true, i.now+3*time.Second
		i.schedule(2*time.Second, func() {
			if n.process == p && i.now < p.pauseEndTime {
				i.declareLost(n.id)
			}
		})
	}
}

func (i *injector) declareLostNodes() {
	for _, id := range i.lostNodes.ListIDs() {
		i.declareLost(id)
	}
}

func (i *injector) declareLost(id model.NodeID) {
	for _, node := range i.nodes {
		if p := node.process; p != nil && p.replica.DeclareLost(id, func() {}) == nil {
			i.coverage["declared lost"]++
		}
	}
}

func (i *injector) isSettled() bool {
	return len(i.checker.leaders) > 0 && i.members == i.targetMembers && i.remountDisks == nil
}

func (i *injector) growCluster(*node) {
	if i.isSettled() && len(i.nodes) < i.maxNodeCount {
		i.addNode(len(i.nodes) + 1)
		i.targetMembers |= model.NewNodeSet(model.NodeID(len(i.nodes)))
	}
}

// interruptGrowth starts two nodes and lists them in all configurations. It loses the second, and may add the first.
func (i *injector) interruptGrowth(*node) {
	peerCount := len(i.nodes) + 2
	if !i.isSettled() || peerCount > i.maxNodeCount {
		return
	}
	i.coverage["interrupted growth"]++
	for range 2 {
		i.addNode(peerCount)
		for _, n := range i.nodes {
			n.peers[model.NodeID(len(i.nodes))] = formatAddress(model.NodeID(len(i.nodes)))
		}
	}
	i.targetMembers |= i.drawSubset(model.NewNodeSet(model.NodeID(peerCount - 1)))
	i.lostNodes |= model.NewNodeSet(model.NodeID(peerCount))
	i.schedule(min(i.drawDuration(200*time.Millisecond), faultPhaseDuration-i.now-1), i.nodes[peerCount-1].crash)
}

func (i *injector) removeMember(n *node) {
	remaining := i.members &^ model.NewNodeSet(n.id)
	if i.isSettled() && remaining.Len() > i.members.GetFaultTolerance() && i.countDamagedMembers() <= remaining.GetFaultTolerance() {
		i.targetMembers = remaining
	}
}

// advanceMembership takes the next step toward targetMembers through a random node.
func (i *injector) advanceMembership() {
	if i.members == i.targetMembers {
		return
	}
	if p := pickOne(i.cluster, i.nodes...).process; p != nil {
		for _, added := range i.listNodes(i.targetMembers &^ i.members) {
			p.execute(func() { _ = p.replica.ProposeMember(added.id, added.getAddress(), 0) })
		}
		if removed := i.members &^ i.targetMembers; removed != 0 && p.status.Reason == "" {
			state := p.storage.Index.GetState()
			p.propose(func([]index.Result) {}, index.SetDraining{Nodes: removed, IsDraining: true, ObservedIndex: state.AppliedIndex},
				index.CompleteRepair{MembershipIndex: state.MembershipIndex})
		}
	}
	for _, n := range i.listNodes(i.targetMembers) {
		if n.process == nil {
			return
		}
		state := n.process.storage.Index.GetState()
		if state.AppliedIndex < n.process.startCommit {
			return // The replay of the log can pass through the same members, before an ID was reused.
		}
		if state.GetMemberSet() != i.targetMembers || i.members&^i.targetMembers&^state.RemovedNodes != 0 {
			return
		}
	}
	i.coverage["added node"] += (i.targetMembers &^ i.members).Len()
	i.coverage["removed node"] += (i.members &^ i.targetMembers).Len()
	i.members = i.targetMembers
	// An operator must extend a configuration that names only a minority.
	for _, n := range i.nodes {
		for _, id := range i.members.ListIDs() {
			isNamed := func(member *node) bool { return n.peers[member.id] != "" }
			if n.peers[id] == "" && countNodes(i.listNodes(i.members), isNamed) <= i.members.GetFaultTolerance() {
				n.peers[id] = formatAddress(id)
			}
		}
	}
}
