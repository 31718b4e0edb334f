package chaos

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/bench/chaos/faultfs"
	"github.com/dimora/playhead/internal/bench/chaos/patch"
	"github.com/dimora/playhead/internal/bench/chaos/virtualnet"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/wait"
)

const (
	packetLossRatio = 0.05
	slowSyncDelay   = 300 * time.Millisecond
	// maxUptime is about the time that a store node takes to recover.
	maxUptime = 500 * time.Millisecond
	// unsyncedTime is the time before a power loss during which no sync completes.
	unsyncedTime = 40 * time.Millisecond
)

type faultKind struct {
	// inject applies the fault, waits for its duration and removes it.
	inject func(*injection) error
	// role is empty if the fault applies to every role.
	role string
	// isDestructive faults destroy synced data, so only a minority may have one.
	isDestructive bool
	endsProcess   bool
	// isScripted faults need an otherwise healthy cluster, so random schedules leave them out.
	isScripted bool
	// needsOperator faults are alone in their round, and choose their own targets.
	needsOperator bool
	requiredPatch string
	needsColdTier bool
}

var faultKinds = map[string]faultKind{
	"kill":                {inject: killNodes, endsProcess: true},
	"restart":             {inject: drainNodes, endsProcess: true},
	"power-loss":          {inject: cutPower, endsProcess: true},
	"crash-loop":          {inject: cutPowerRepeatedly, role: launcher.RoleStore, endsProcess: true},
	"pause":               {inject: pauseNodes},
	"clock-jump":          {inject: stepClocks, requiredPatch: patch.ClockHook},
	"partition":           {inject: partitionNodes},
	"partial-partition":   {inject: partitionFromSomePeers},
	"drop-outgoing":       {inject: dropOutgoingPackets},
	"drop-incoming":       {inject: dropIncomingPackets},
	"packet-loss":         {inject: dropRandomPackets},
	"empty-disk":          {inject: eraseDisks, role: launcher.RoleStore, isDestructive: true, endsProcess: true},
	"interrupted-repair":  {inject: interruptRepair, role: launcher.RoleStore, isDestructive: true, endsProcess: true},
	"old-disk":            {inject: rollBackDisks, role: launcher.RoleStore, isDestructive: true, endsProcess: true},
	"torn-tail":           {inject: tearTails, role: launcher.RoleStore, isDestructive: true, endsProcess: true},
	"flipped-bits":        {inject: flipBits, role: launcher.RoleStore, isDestructive: true, endsProcess: true},
	"full-disk":           {inject: fillDisks, role: launcher.RoleStore},
	"slow-disk":           {inject: slowDisks, role: launcher.RoleStore},
	"stalled-disk":        {inject: stallDisks, role: launcher.RoleStore},
	"stalled-reads":       {inject: stallReads, role: launcher.RoleStore, isScripted: true},
	"cut-link-to-leader":  {inject: cutLinkToLeader, role: launcher.RoleStore, isScripted: true},
	"hung-source":         {inject: hangSourceDisk, isScripted: true},
	"new-address":         {inject: replaceAtNewAddress, isScripted: true, isDestructive: true, endsProcess: true},
	"growth":              withOperator(addAllSpares),
	"add":                 withOperator(addSomeSpares),
	"interrupted-growth":  withOperator(interruptGrowth),
	"declare-lost":        withOperator(loseMinority),
	"return":              withOperator(returnLostNodes),
	"remove":              withOperator(removeNode),
	"reuse-id":            withOperator(reuseNodeID),
	"purge":               withOperator(purgeTitles),
	"backup":              withOperator(backUpStore),
	"restore":             withOperator(restoreStore),
	"unmounted-disks":     withOperator(unmountDisks),
	"destroyed-majority":  withOperator(destroyMajority),
	"pause-before-commit": injectAtHook(failpoint.CommitHook, pauseNodes),
	"pause-in-part":       injectAtHook(failpoint.PartHook, pauseNodes),
	"kill-in-part":        injectAtHook(failpoint.PartHook, killNodes),
	"pause-in-join":       injectAtHook(failpoint.JoinHook, pauseNodes),
	"kill-in-join":        injectAtHook(failpoint.JoinHook, killNodes),
	"pause-mid-encode":    {inject: pauseMidEncode, isScripted: true},
	"pause-mid-publish":   {inject: pauseMidPublish, isScripted: true},

	"kill-before-upload":      injectAtHook(failpoint.PackBeginHook, killNodes),
	"kill-in-upload":          injectAtHook(failpoint.PackUploadHook, killNodes),
	"kill-before-pack-sync":   injectAtHook(failpoint.PackSyncHook, killNodes),
	"kill-before-pack-commit": injectAtHook(failpoint.PackCommitHook, killAgainBeforeDeletion),
	"kill-before-free":        injectAtHook(failpoint.PackFreeHook, killNodes),
	"lose-in-upload":          injectAtHook(failpoint.PackUploadHook, loseStoppedNode),
	"tier-power-loss":         injectAtHook(failpoint.PackCommitHook, cutTierPower),
	"tier-outage":             {inject: hideColdTier, role: launcher.RoleStore, needsColdTier: true},
}

// ListFaultKinds returns the names of all faults.
func ListFaultKinds() []string { return slices.Sorted(maps.Keys(faultKinds)) }

// injection is one fault in progress. No other fault has any of its targets.
type injection struct {
	*run
	operation
	ctx      context.Context
	targets  []*node
	start    time.Time
	duration time.Duration
	seed     uint64
	// random is for the goroutine that calls faultKind.inject.
	random *rand.Rand
	// peerNames is set by a fault that affects only some links of its targets.
	peerNames []string
}

// holdFault waits for the duration of the fault, and then calls removeFault.
func (i *injection) holdFault(removeFault func()) error {
	_ = wait.Sleep(i.ctx, i.duration)
	removeFault()
	return i.ctx.Err()
}

func (i *injection) newRandom(target *node) *rand.Rand {
	return rand.New(rand.NewPCG(i.config.Seed^i.seed, uint64(slices.Index(i.targets, target))))
}

// diskChange is applied to an unmounted disk.
type diskChange func(*faultfs.Disk, *rand.Rand)

// restartTargets stops the targets, calls changeDisk for those that have a disk, and starts them after downtime.
func (i *injection) restartTargets(signal syscall.Signal, downtime time.Duration, changeDisk diskChange) error {
	return forEachNode(i.targets, func(target *node) error {
		target.stop(signal)
		if changeDisk != nil && target.disk != nil {
			if err := target.remountDisk(func() { changeDisk(target.disk, i.newRandom(target)) }); err != nil {
				return err
			}
		}
		_ = wait.Sleep(i.ctx, downtime)
		return target.start()
	})
}

func killNodes(i *injection) error { return i.restartTargets(syscall.SIGKILL, i.duration, nil) }

func drainNodes(i *injection) error { return i.restartTargets(syscall.SIGTERM, i.duration, nil) }

func pauseNodes(i *injection) error {
	signalNodes(i.targets, syscall.SIGSTOP)
	return i.holdFault(func() { signalNodes(i.targets, syscall.SIGCONT) })
}

func stepClocks(i *injection) error {
	signalNodes(i.targets, syscall.SIGUSR1)
	return i.holdFault(func() { signalNodes(i.targets, syscall.SIGUSR1) })
}

// haltMachines is a kill after which peers receive no FIN or RST until the restart.
func (i *injection) haltMachines(changeDisk diskChange) error {
	time.AfterFunc(i.duration, i.dropBothWays(append(i.listPeerHosts(), i.network.Local), 1))
	return i.restartTargets(syscall.SIGKILL, i.duration, changeDisk)
}

func cutPower(i *injection) error {
	i.changeDisks(func(disk *faultfs.Disk) { disk.SetSyncDelay(time.Hour) })
	_ = wait.Sleep(i.ctx, unsyncedTime)
	return i.haltMachines(func(disk *faultfs.Disk, random *rand.Rand) {
		disk.CutPower(random)
		disk.SetSyncDelay(0)
	})
}

// cutPowerRepeatedly interrupts each node at random steps of its start-up and recovery.
func cutPowerRepeatedly(i *injection) error {
	return forEachNode(i.targets, func(target *node) (err error) {
		random := i.newRandom(target)
		for start := time.Now(); err == nil && time.Since(start) < i.duration &&
			wait.Sleep(i.ctx, drawDuration(random, maxUptime)) == nil; {
			err = cutPower(&injection{run: i.run, ctx: i.ctx, targets: []*node{target}, seed: random.Uint64()})
		}
		return err
	})
}

func listHosts(nodes []*node) (hosts []*virtualnet.Host) {
	for _, n := range nodes {
		hosts = append(hosts, n.host)
	}
	return hosts
}

// listPeerHosts returns the hosts of all other nodes. It leaves out the viewers, who still reach a partitioned gateway.
func (i *injection) listPeerHosts() []*virtualnet.Host {
	return listHosts(excludeNodes(i.nodes, i.targets))
}

func (i *injection) dropBothWays(peers []*virtualnet.Host, lossRatio float64) (removeRules func()) {
	return i.network.AddRules(
		virtualnet.Rule{Sources: listHosts(i.targets), Destinations: peers, LossRatio: lossRatio},
		virtualnet.Rule{Sources: peers, Destinations: listHosts(i.targets), LossRatio: lossRatio})
}

func partitionNodes(i *injection) error { return i.holdFault(i.dropBothWays(i.listPeerHosts(), 1)) }

func dropRandomPackets(i *injection) error {
	return i.holdFault(i.dropBothWays(i.listPeerHosts(), packetLossRatio))
}

func partitionFromSomePeers(i *injection) error {
	random := i.newRandom(i.targets[0])
	peers := slices.DeleteFunc(i.listPeerHosts(), func(*virtualnet.Host) bool { return random.IntN(2) == 0 })
	for _, n := range i.nodes {
		if slices.Contains(peers, n.host) {
			i.peerNames = append(i.peerNames, n.Name)
		}
	}
	return i.holdFault(i.dropBothWays(peers, 1))
}

func dropOutgoingPackets(i *injection) error {
	rule := virtualnet.Rule{Sources: listHosts(i.targets), Destinations: i.listPeerHosts(), LossRatio: 1}
	return i.holdFault(i.network.AddRules(rule))
}

func dropIncomingPackets(i *injection) error {
	rule := virtualnet.Rule{Sources: i.listPeerHosts(), Destinations: listHosts(i.targets), LossRatio: 1}
	return i.holdFault(i.network.AddRules(rule))
}

// cutLinkToLeader drops the connections that the targets open to the leader. Those that the leader opens keep working.
func cutLinkToLeader(i *injection) error {
	leader := i.listNodes(launcher.RoleStore)[i.findLeaderOrdinal(i.ctx)]
	i.peerNames = []string{leader.Name}
	return i.holdFault(i.network.AddRules(virtualnet.Rule{
		Sources: listHosts(i.targets), Destinations: []*virtualnet.Host{leader.host}, DestinationPort: servicePort, LossRatio: 1,
	}))
}

// replaceAtNewAddress restarts the targets with empty disks on replacementPort. The flags of other nodes stay.
func replaceAtNewAddress(i *injection) error {
	stopNodes(i.targets, syscall.SIGKILL)
	for _, target := range i.targets {
		address := fmt.Sprint(target.host.Address, ":", replacementPort)
		target.Argv[slices.Index(target.Argv, target.Address)], target.Address = address, address
	}
	i.updatePeers(i.targets)
	return cmp.Or(replaceDisks(i.targets, nil), forEachNode(i.targets, (*node).start))
}

func stallReads(i *injection) error {
	i.changeDisks(func(disk *faultfs.Disk) { disk.SetReadsStalled(true) })
	return i.holdFault(func() { i.changeDisks(func(disk *faultfs.Disk) { disk.SetReadsStalled(false) }) })
}

func (i *injection) changeDisks(change func(*faultfs.Disk)) {
	for _, target := range i.targets {
		if target.disk != nil {
			change(target.disk)
		}
	}
}

func eraseDisks(i *injection) error {
	return i.haltMachines(func(disk *faultfs.Disk, _ *rand.Rand) { disk.RestoreSnapshot(faultfs.Snapshot{}) })
}

func interruptRepair(i *injection) error {
	return cmp.Or(eraseDisks(&injection{run: i.run, ctx: i.ctx, targets: i.targets}), cutPowerRepeatedly(i))
}

// rollBackDisks restarts at once, so that peers have had no time to notice.
func rollBackDisks(i *injection) error {
	snapshots := map[*faultfs.Disk]faultfs.Snapshot{}
	i.changeDisks(func(disk *faultfs.Disk) { snapshots[disk] = disk.TakeSnapshot() })
	_ = wait.Sleep(i.ctx, i.duration)
	return i.restartTargets(syscall.SIGKILL, 0, func(disk *faultfs.Disk, _ *rand.Rand) { disk.RestoreSnapshot(snapshots[disk]) })
}

func tearTails(i *injection) error {
	return i.restartTargets(syscall.SIGKILL, i.duration, (*faultfs.Disk).TearTails)
}

// flipBits damages the disks under running nodes. The restart makes them read everything.
func flipBits(i *injection) error {
	for _, target := range i.targets {
		target.disk.FlipBits(i.newRandom(target))
	}
	_ = wait.Sleep(i.ctx, i.duration)
	return i.restartTargets(syscall.SIGKILL, 0, nil)
}

func fillDisks(i *injection) error {
	i.coldTier.mayFillStore.Store(true)
	i.changeDisks(func(disk *faultfs.Disk) { disk.SetFull(true) })
	return i.holdFault(func() { i.changeDisks(func(disk *faultfs.Disk) { disk.SetFull(false) }) })
}

func (i *injection) delaySyncs(delay time.Duration) error {
	i.changeDisks(func(disk *faultfs.Disk) { disk.SetSyncDelay(delay) })
	return i.holdFault(func() { i.changeDisks(func(disk *faultfs.Disk) { disk.SetSyncDelay(0) }) })
}

func slowDisks(i *injection) error { return i.delaySyncs(slowSyncDelay) }

func stallDisks(i *injection) error { return i.delaySyncs(time.Hour) }
