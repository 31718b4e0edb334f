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
	*cluster
	// members is the last membership that all its nodes have applied. The operator is changing it to targetMembers.
	members, targetMembers model.NodeSet
	backup                 *backup
	// remountDisks is set while disks are unmounted.
	remountDisks func()
	maxNodeCount int
	// lostNodes stay down until the final phase has shown progress without them.
	lostNodes model.NodeSet
	// lossReportDeadline is the time until which a node may report replica.MajorityLost.
	lossReportDeadline time.Duration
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
	{"index stall", func(i *injector, n *node) { n.applyStallEndTime = i.now + i.drawDuration(time.Second) }},
	{"partition", func(i *injector, n *node) { i.isolateNodes(model.NewNodeSet(n.id) | i.drawSubset(i.drawNodeSet())) }},
	{"one-way partition", func(i *injector, _ *node) { i.blockLinks(i.drawNodeSet(), i.drawNodeSet()) }},
	{"empty disk", func(i *injector, n *node) { i.damageNode(n, vfs.NewCrashableMem()) }},
	{"old disk", func(i *injector, n *node) { i.damageNode(n, cloneDisk(pickOne(i.cluster, n.backups...))) }},
	{"new machine", (*injector).replaceFirstNode},
	{"lost database", (*injector).deleteDatabase},
	{"declare lost", (*injector).toggleLost},
	{"declare a paused node lost", (*injector).declarePausedNodeLost},
	{"grow", (*injector).growCluster},
	{"interrupted growth", (*injector).interruptGrowth},
	{"remove", (*injector).removeMember},
	{"reuse ID", (*injector).reuseRemovedID},
	{"back up or restore", (*injector).backUpOrRestore},
	{"unmount", (*injector).unmountDisks},
	{"move", (*injector).moveDisks},
}

func runRandomFaults(sim *cluster) {
	members := newNodeSet(sim.nodes...)
	i := &injector{cluster: sim, members: members, targetMembers: members, maxNodeCount: len(sim.nodes) + 2}
	sim.lossRate, sim.duplicationRate = pickOne(sim, 0, 0.01, 0.1), pickOne(sim, 0, 0.05)
	sim.longDelayRate = pickOne(sim, 0, 0.002, 0.03)
	var faults []fault
	for _, kind := range allFaults {
		faults = append(faults, slices.Repeat([]fault{kind}, pickOne(sim, 0, 1, 1, 4))...)
	}
	sim.scheduleRepeatedly(pickOne[time.Duration](sim, 100, 300, 1000)*time.Millisecond, faultPhaseDuration, func() {
		i.injectFault(pickOne(sim, append(faults, allFaults[0])...))
	})
	sim.scheduleRepeatedly(pickOne[time.Duration](sim, 500, 2000)*time.Millisecond, faultPhaseDuration, sim.healNetwork)
	sim.scheduleRepeatedly(pickOne[time.Duration](sim, 5, 100)*time.Millisecond, faultPhaseDuration, func() {
		pickOne(sim, i.listNodes(^i.lostNodes)...).start()
	})
	sim.scheduleRepeatedly(30*time.Millisecond, faultPhaseDuration, sim.runOperation)
	sim.scheduleRepeatedly(50*time.Millisecond, time.Hour, i.advanceMembership)
	sim.runFor(faultPhaseDuration)
	i.healAndCheck()
}

func (i *injector) injectFault(fault fault) {
	target, other := pickOne(i.cluster, i.nodes...), pickOne(i.cluster, i.nodes...)
	if leader := i.findLeader(); leader != nil && i.drawBool(0.25) {
		target = leader
	}
	for _, n := range []*node{target, other} {
		n.backups = append(n.backups, cloneDisk(n.disk))
	}
	i.logger.Info("injecting fault", "fault", fault.name, "node", target.id, "now", i.now)
	fault.inject(i, target)
}

func (i *injector) drawNodeSet() model.NodeSet { return model.NodeSet(i.random.Uint32()) }

func (i *injector) drawSubset(nodes model.NodeSet) model.NodeSet { return nodes & i.drawNodeSet() }

func (sim *cluster) listNodes(ids model.NodeSet) []*node {
	return slices.DeleteFunc(slices.Clone(sim.nodes), func(n *node) bool { return !ids.Contains(n.id) })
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
	return i.remountDisks == nil && (n.isDamaged || i.countDamagedMembers() < i.getFaultTolerance())
}

func (i *injector) countDamagedMembers() int {
	return countNodes(i.listNodes(i.members|i.targetMembers), func(n *node) bool { return n.isDamaged })
}

func (i *injector) getFaultTolerance() int {
	return min(i.members.GetFaultTolerance(), i.targetMembers.GetFaultTolerance())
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
	i.deleteNamedDatabase(n, pickOne(i.cluster, "log", "index"))
}

func (i *injector) deleteNamedDatabase(n *node, name string) {
	disk := cloneDisk(n.disk)
	if directory, err := disk.OpenDir(dataDirectory); err == nil {
		requireNoError(errors.Join(disk.RemoveAll(disk.PathJoin(dataDirectory, name)), directory.Sync()))
		i.damageNode(n, disk)
	}
}
