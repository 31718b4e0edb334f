package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/store/model"
)

const faultPhaseDuration = 15 * time.Second

// injector keeps at most f nodes damaged or declared lost at any instant. Other faults are unlimited.
type injector struct {
	*world
	faultTolerance int
	maxNodeCount   int
	// lostNodes stay down until the final phase has shown progress without them.
	lostNodes model.NodeSet
}

type fault struct {
	name   string
	inject func(*injector, *node)
}

var allFaults = []fault{
	{"crash", func(_ *injector, n *node) { n.crash() }},
	{"kill", func(_ *injector, n *node) { n.kill() }},
	{"power failure", (*injector).crashAllNodes},
	{"pause", (*injector).pauseNode},
	{"drain", (*injector).drainNode},
	{"disk stall", func(i *injector, n *node) { n.diskStallEndTime = i.now + i.drawDuration(time.Second) }},
	{"partition", func(i *injector, n *node) { i.isolateNodes(model.NewNodeSet(n.id) | i.drawSubset(i.drawNodeSet())) }},
	{"one-way partition", func(i *injector, _ *node) { i.blockLinks(i.drawNodeSet(), i.drawNodeSet()) }},
	{"empty disk", func(i *injector, n *node) { i.damageNode(n, vfs.NewCrashableMem()) }},
	{"old disk", func(i *injector, n *node) { i.damageNode(n, cloneDisk(pickOne(i.world, n.backups...))) }},
	{"new machine", (*injector).replaceFirstNode},
	{"lost database", (*injector).deleteDatabase},
	{"declare lost", (*injector).toggleLost},
	{"grow", (*injector).growCluster},
}

func runRandomFaults(w *world) {
	i := &injector{world: w, faultTolerance: (len(w.nodes) - 1) / 2, maxNodeCount: len(w.nodes) + 2}
	w.lossRate, w.duplicationRate, w.longDelayRate = pickOne(w, 0, 0.01, 0.1), pickOne(w, 0, 0.05), pickOne(w, 0, 0.002, 0.03)
	var faults []fault
	for _, kind := range allFaults {
		faults = append(faults, slices.Repeat([]fault{kind}, pickOne(w, 0, 1, 1, 4))...)
	}
	w.scheduleRepeatedly(pickOne[time.Duration](w, 100, 300, 1000)*time.Millisecond, faultPhaseDuration, func() {
		i.injectFault(pickOne(w, append(faults, allFaults[0])...))
	})
	w.scheduleRepeatedly(pickOne[time.Duration](w, 500, 2000)*time.Millisecond, faultPhaseDuration, w.healNetwork)
	w.scheduleRepeatedly(pickOne[time.Duration](w, 5, 100)*time.Millisecond, faultPhaseDuration, func() {
		pickOne(w, i.listSurvivors()...).start()
	})
	w.scheduleRepeatedly(30*time.Millisecond, faultPhaseDuration, w.runOperation)
	w.scheduleRepeatedly(50*time.Millisecond, time.Hour, i.proposeNewestMember)
	w.runFor(faultPhaseDuration)
	i.healAndCheck()
}

func (i *injector) injectFault(fault fault) {
	target, other := pickOne(i.world, i.nodes...), pickOne(i.world, i.nodes...)
	if leader := i.findLeader(); leader != nil && i.drawBool(0.25) {
		target = leader
	}
	for _, n := range []*node{target, other} {
		n.backups = append(n.backups, cloneDisk(n.disk))
	}
	i.logger.Info("injecting fault", "fault", fault.name, "node", target.id, "now", i.now)
	fault.inject(i, target)
}

func (i *injector) healAndCheck() {
	i.lossRate, i.longDelayRate = 0, 0
	i.healNetwork()
	for _, node := range i.listSurvivors() {
		node.start()
	}
	i.scheduleRepeatedly(200*time.Millisecond, time.Hour, i.declareLostNodes)
	i.checkFinalState(i.listSurvivors())
	i.lostNodes = 0
	for _, node := range i.nodes {
		node.start()
	}
	i.checkFinalState(i.nodes)
}

func (i *injector) drawNodeSet() model.NodeSet { return model.NodeSet(i.random.Uint32()) }

func (i *injector) drawSubset(nodes model.NodeSet) model.NodeSet { return nodes & i.drawNodeSet() }

func (i *injector) listSurvivors() []*node {
	return slices.DeleteFunc(slices.Clone(i.nodes), func(n *node) bool { return i.lostNodes.Contains(n.id) })
}

func (i *injector) crashAllNodes(*node) {
	for _, node := range i.nodes {
		node.crash()
	}
}

func (i *injector) pauseNode(n *node) {
	if n.process != nil {
		n.process.pauseEndTime = i.now + i.drawDuration(time.Second)
	}
}

func (i *injector) drainNode(n *node) {
	if p := n.process; p != nil && i.now+time.Second < faultPhaseDuration {
		p.execute(p.replica.Drain)
		i.schedule(i.drawDuration(50*time.Millisecond), n.kill)
	}
}

func (i *injector) canDamage(n *node) bool {
	return n.isDamaged || countNodes(i.nodes, func(other *node) bool { return other.isDamaged }) < i.faultTolerance
}

func (i *injector) damageNode(n *node, disk *vfs.MemFS) {
	if i.canDamage(n) {
		i.coverage["damaged disk"]++
		n.replaceDisk(disk)
	}
}

// replaceFirstNode changes an address that the other nodes keep in their configuration.
func (i *injector) replaceFirstNode(*node) {
	if n := i.nodes[0]; i.canDamage(n) {
		i.damageNode(n, vfs.NewCrashableMem())
		n.peers[n.id] += "-new"
	}
}

// deleteDatabase has the effect of quarantining a corrupt log or index.
func (i *injector) deleteDatabase(n *node) {
	disk := cloneDisk(n.disk)
	if directory, err := disk.OpenDir(dataDirectory); err == nil {
		requireNoError(errors.Join(disk.RemoveAll(disk.PathJoin(dataDirectory, pickOne(i.world, "log", "index"))), directory.Sync()))
		i.damageNode(n, disk)
	}
}

// toggleLost declares a node lost, or lets it return with the disk that it had.
func (i *injector) toggleLost(n *node) {
	if i.canDamage(n) {
		n.crash()
		n.isDamaged = true
		i.lostNodes ^= model.NewNodeSet(n.id)
		i.schedule(time.Second+i.drawDuration(time.Second), i.declareLostNodes)
	}
}

func (i *injector) declareLostNodes() {
	for _, id := range i.lostNodes.ListIDs() {
		for _, node := range i.nodes {
			if p := node.process; p != nil && p.replica.DeclareLost(id, func() {}) == nil {
				i.coverage["declared lost"]++
			}
		}
	}
}

func (i *injector) hasMember(id model.NodeID) func(*node) bool {
	return func(n *node) bool {
		return n.process != nil && n.process.storage.Index.GetState().GetMemberSet().Contains(id)
	}
}

func (i *injector) growCluster(*node) {
	if len(i.nodes) < i.maxNodeCount && slices.ContainsFunc(i.nodes, i.hasMember(model.NodeID(len(i.nodes)))) {
		i.coverage["added node"]++
		i.addNode(len(i.nodes) + 1)
	}
}

// proposeNewestMember also raises f once every node has applied the growth.
func (i *injector) proposeNewestMember() {
	id := model.NodeID(len(i.nodes))
	if p := pickOne(i.world, i.nodes...).process; p != nil {
		p.execute(func() { _ = p.replica.ProposeMember(id, i.nodes[id-1].getAddress()) })
	}
	if countNodes(i.nodes, i.hasMember(id)) == len(i.nodes) {
		i.faultTolerance = (len(i.nodes) - 1) / 2
		// An operator must extend a configuration that names only a minority.
		for _, n := range i.nodes {
			if len(n.peers) <= i.faultTolerance {
				n.peers[id] = formatAddress(id)
			}
		}
	}
}
