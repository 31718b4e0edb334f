package chaos

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/chaos/patch"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/launcher"
)

const (
	// faultDuration outlasts the deadline of P4, so a cluster cannot pass by waiting for the node.
	faultDuration = 4 * time.Second
	// partialFaultDuration outlasts the 8 s for which a gateway holds a request.
	partialFaultDuration = 10 * time.Second
	roundDelay           = 1500 * time.Millisecond
)

// scenario is a kind of run. Config.applyDefaults replaces a zero duration, cost or count.
type scenario struct {
	planRounds     func(Config, *rand.Rand) []round
	duration, cost time.Duration
	workerCount    int
	hasRealSizes   bool
	// waitsForRepair starts no round while a damaged node, which counts among the f, is being repaired.
	waitsForRepair bool
	// hasSpareStores starts the run with minStoreCount of the store nodes.
	hasSpareStores bool
	storeCount     int
	// drawsEncoder makes one seed in ffmpegSeedPeriod use ffmpeg, and lets the seed choose Config.Originals.
	drawsEncoder  bool
	requiredPatch string
	// extendsLoad adds viewers after the duration, until the mandatory rounds are complete.
	extendsLoad                  bool
	needsColdTier, fillsColdTier bool
	// hasSourceDisk mounts a sourceDisk, and needs ffmpeg.
	hasSourceDisk bool
	// gatewayCacheBytes, unless it is 0, limits the segment cache so that it fills during the resource check's warm-up.
	gatewayCacheBytes int
	// skipsScrubs takes a node for repaired as soon as it is healthy. No fault may flip bits.
	skipsScrubs bool
}

var scenarios = map[string]scenario{
	"random":          {planRounds: planRandomFaults, duration: 20 * time.Second, drawsEncoder: true},
	"random-minority": {planRounds: planMinorityFaults, duration: 20 * time.Second, waitsForRepair: true, drawsEncoder: true},
	"random-operator": {
		planRounds: planOperatorActions, duration: time.Minute, hasSpareStores: true, storeCount: 9, drawsEncoder: true,
	},
	"split-workers": {
		planRounds: planSplitFaults, duration: 40 * time.Second, cost: 300 * time.Millisecond, workerCount: 6, drawsEncoder: true,
		requiredPatch: string(failpoint.EagerSplits), extendsLoad: true,
	},
	"cold-moves": {
		planRounds: planMoveFaults, duration: 20 * time.Second, cost: 150 * time.Millisecond, hasRealSizes: true,
		requiredPatch: patch.CommitHook, extendsLoad: true, needsColdTier: true, fillsColdTier: true,
	},
	"interrupted-move": {
		planRounds: planInterruptedMove, duration: 6 * time.Second, hasRealSizes: true,
		requiredPatch: patch.CommitHook, extendsLoad: true, needsColdTier: true,
	},
	"each-fault": {planRounds: planEachFault, waitsForRepair: true},
	"soak":       {planRounds: planSoak, duration: 20 * time.Minute, gatewayCacheBytes: 4 << 20},
	"no-faults":  {planRounds: func(Config, *rand.Rand) []round { return nil }, duration: 40 * time.Second},
	"destroy-minority": {
		planRounds: planDestruction, duration: 45 * time.Second, cost: 150 * time.Millisecond, hasRealSizes: true,
	},
	"stall-minority": {
		planRounds: planStoreStalls, duration: 40 * time.Second, cost: 150 * time.Millisecond, hasRealSizes: true,
	},
	"partial-faults": {planRounds: planPartialFaults, storeCount: 3, waitsForRepair: true},
	"rejoin":         {planRounds: planRejoins, storeCount: 3, waitsForRepair: true, skipsScrubs: true},
	"hung-source":    {planRounds: planHungSource, drawsEncoder: true, hasSourceDisk: true},
	"power-loss":     {planRounds: planPowerLoss, duration: 15 * time.Second},
	"purge":          {planRounds: planActions("purge"), duration: 10 * time.Second},
	"restore": {
		planRounds: planActions("backup", "restore", "restore", "backup", "restore"), duration: 20 * time.Second,
	},
	"growth":       {planRounds: planGrowth, duration: 25 * time.Second, hasSpareStores: true},
	"declare-lost": {planRounds: planActions("declare-lost", "return", "declare-lost"), duration: 25 * time.Second},
	"reuse-id": {
		planRounds: planActions("reuse-id", "backup", "reuse-id", "restore"), duration: 25 * time.Second, storeCount: 5,
	},
	"paused-worker":      {planRounds: planWorkerPauses, duration: 90 * time.Second, cost: time.Second, workerCount: 9},
	"paused-coordinator": {planRounds: planCoordinatorPause, duration: 45 * time.Second, requiredPatch: patch.CommitHook},
	"scheduler-failover": {planRounds: planSchedulerFaults, duration: 50 * time.Second, cost: 25 * time.Millisecond},
	"gateway-failover":   {planRounds: planGatewayKills, duration: 15 * time.Second},
	"rolling-restart":    {planRounds: planRollingRestart, duration: 40 * time.Second},
}

// ListScenarios returns the names of all scenarios.
func ListScenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

func (c Config) getScenario() scenario { return scenarios[c.Scenario] }

// newRound returns a round of one fault. Store ordinal 0 is the leader.
func newRound(kind, role string, duration time.Duration, ordinals ...int) round {
	planned := fault{kind: kind, role: role, duration: duration, ordinals: ordinals}
	return round{delay: roundDelay, isLeaderRelative: true, faults: []fault{planned}}
}

func listOrdinals(start, count int) (ordinals []int) {
	for offset := range count {
		ordinals = append(ordinals, start+offset)
	}
	return ordinals
}

func (c Config) listTolerated(role string) []int { return listOrdinals(0, c.countTolerated(role)) }

func planRandomFaults(config Config, random *rand.Rand) []round {
	return planRandomRounds(config, random, 0)
}

// planMinorityFaults has no outage, so P4 applies to every wait.
func planMinorityFaults(config Config, random *rand.Rand) []round {
	isOutage := func(planned round) bool {
		return len(planned.listOutageRoles(config, config.countTolerated(launcher.RoleStore))) > 0
	}
	return slices.DeleteFunc(planRandomFaults(config, random), isOutage)
}

// planEachFault applies each fault alone to each role, on as many nodes as P4 tolerates.
func planEachFault(config Config, _ *rand.Rand) (rounds []round) {
	for _, kind := range config.FaultKinds {
		for _, role := range launcher.Roles {
			if cmp.Or(faultKinds[kind].role, role) == role {
				rounds = append(rounds, newRound(kind, role, 2*faultDuration, config.listTolerated(role)...))
			}
		}
	}
	return rounds
}

// planRejoins destroys the disk of one node as soon as another is healthy on an old disk.
func planRejoins(Config, *rand.Rand) []round {
	rounds := []round{
		newRound("old-disk", launcher.RoleStore, 2*faultDuration, 1),
		newRound("interrupted-repair", launcher.RoleStore, 2*faultDuration, 2),
	}
	rounds[0].isLeaderRelative, rounds[1].isLeaderRelative = false, false
	return rounds
}

// planSoak keeps one process of each role alive, because a restart would hide a leak.
func planSoak(config Config, random *rand.Rand) []round { return planRandomRounds(config, random, 1) }

// planDestruction destroys f nodes with the leader, and after the repair f with the new leader.
// Then it publishes with f nodes down and destroys f of the others: first just after the
// absent nodes have returned, and then before they have.
func planDestruction(config Config, _ *rand.Rand) []round {
	count := config.countTolerated(launcher.RoleStore)
	withLeader := newRound("empty-disk", launcher.RoleStore, faultDuration, listOrdinals(0, count)...)
	absence := fault{kind: "kill", role: launcher.RoleStore, ordinals: listOrdinals(0, count), duration: faultDuration}
	destruction := fault{kind: "empty-disk", role: launcher.RoleStore, ordinals: listOrdinals(count, count), duration: faultDuration}
	overlapping := destruction
	overlapping.offset, overlapping.duration = faultDuration-time.Second, 2*time.Second
	return []round{
		{faults: []fault{absence}}, {faults: []fault{destruction}}, withLeader, withLeader,
		{delay: roundDelay, faults: []fault{absence, overlapping}},
	}
}

// planStoreStalls makes f store nodes slow without breaking their connections, so that clients depend on hedges.
func planStoreStalls(config Config, _ *rand.Rand) (rounds []round) {
	for _, kind := range []string{"stalled-disk", "partial-partition", "pause"} {
		for firstOrdinal := range 2 {
			ordinals := listOrdinals(firstOrdinal, config.countTolerated(launcher.RoleStore))
			rounds = append(rounds, newRound(kind, launcher.RoleStore, faultDuration, ordinals...))
		}
	}
	return rounds
}

// planPartialFaults applies faults under which a follower still answers heartbeats, for longer than a gateway holds a request.
// Then it replaces a node at a new address, which the others must still know after their restarts and the loss of one.
func planPartialFaults(Config, *rand.Rand) (rounds []round) {
	for _, kind := range []string{"cut-link-to-leader", "stalled-disk", "full-disk", "stalled-reads"} {
		rounds = append(rounds, newRound(kind, launcher.RoleStore, partialFaultDuration, 1))
	}
	for _, planned := range []fault{
		{kind: "new-address", ordinals: []int{2}}, {kind: "restart", ordinals: []int{0}}, {kind: "restart", ordinals: []int{1}},
		{kind: "kill", ordinals: []int{0}, duration: partialFaultDuration},
	} {
		planned.role = launcher.RoleStore
		rounds = append(rounds, round{delay: roundDelay, faults: []fault{planned}})
	}
	return rounds
}

// planHungSource counts as a fault of one worker, so P4 applies to all titles in the history.
func planHungSource(Config, *rand.Rand) []round {
	return []round{newRound("hung-source", launcher.RoleWorker, partialFaultDuration, 0)}
}

func planPowerLoss(config Config, _ *rand.Rand) []round {
	return []round{
		newRound("power-loss", launcher.RoleStore, faultDuration, 0),
		newRound("power-loss", launcher.RoleStore, time.Second, listOrdinals(0, config.StoreCount)...),
	}
}

// planGrowth destroys a minority of the grown store, the original nodes first, as soon as the growth is reported complete.
func planGrowth(config Config, _ *rand.Rand) []round {
	ordinals := config.listTolerated(launcher.RoleStore)
	return []round{
		{delay: config.Duration / 3, faults: []fault{{kind: "growth", role: launcher.RoleStore}}},
		{faults: []fault{{kind: "empty-disk", role: launcher.RoleStore, ordinals: ordinals, duration: faultDuration}}},
	}
}

// planActions returns the planRounds of a fixed sequence of the operator's actions.
func planActions(kinds ...string) func(Config, *rand.Rand) []round {
	return func(_ Config, random *rand.Rand) (rounds []round) {
		for _, kind := range kinds {
			rounds = append(rounds, newOperatorRound(kind, random))
		}
		return rounds
	}
}

func newOperatorRound(kind string, random *rand.Rand) round {
	action := fault{kind: kind, role: launcher.RoleStore, seed: random.Uint64(), duration: drawDuration(random, faultDuration)}
	return round{delay: drawDuration(random, time.Second), faults: []fault{action}}
}

// planOperatorActions replaces three in four random rounds with an action of the operator.
func planOperatorActions(config Config, random *rand.Rand) []round {
	rounds := planRandomFaults(config, random)
	for index := range rounds {
		if random.IntN(4) > 0 {
			rounds[index] = newOperatorRound(anyOperatorAction, random)
			rounds[index].isOptional = true
		}
	}
	return rounds
}

// planSplitFaults kills and pauses workers that have encoded a part and not reported it, or joined parts and not published them.
func planSplitFaults(config Config, random *rand.Rand) (rounds []round) {
	kinds := []string{"pause-in-join", "kill-in-part", "kill-in-join", "pause-in-part"}
	for index := range int(config.Duration / time.Second) {
		planned := newRound(kinds[index%len(kinds)], launcher.RoleWorker, drawDuration(random, faultDuration), 0)
		planned.delay, planned.isOptional = 0, index >= len(kinds)
		rounds = append(rounds, planned)
	}
	return rounds
}

func planWorkerPauses(config Config, _ *rand.Rand) []round {
	return []round{
		newRound("pause-mid-encode", launcher.RoleWorker, config.Duration/3, 0),
		newRound("pause-mid-publish", launcher.RoleWorker, config.Duration/3, 0),
	}
}

func planCoordinatorPause(config Config, random *rand.Rand) []round {
	return []round{newRound("pause-before-commit", launcher.RoleStore, config.Duration*2/3, random.IntN(2))}
}

func planSchedulerFaults(Config, *rand.Rand) (rounds []round) {
	for index, kind := range []string{"kill", "pause", "partition", "drop-outgoing", "drop-incoming", "power-loss"} {
		rounds = append(rounds, newRound(kind, launcher.RoleScheduler, faultDuration, index))
	}
	return append(rounds, newRound("kill", launcher.RoleScheduler, time.Second, listOrdinals(0, schedulerCount)...))
}

func planGatewayKills(Config, *rand.Rand) []round {
	return []round{
		newRound("kill", launcher.RoleGateway, faultDuration, 0), newRound("kill", launcher.RoleGateway, faultDuration, 1),
	}
}

// planRollingRestart restarts each node as soon as the previous one is ready.
func planRollingRestart(config Config, _ *rand.Rand) (rounds []round) {
	for _, role := range launcher.Roles {
		for ordinal := range config.countNodes(role) {
			restart := fault{kind: "restart", role: role, ordinals: []int{ordinal}, duration: time.Second}
			rounds = append(rounds, round{faults: []fault{restart}})
		}
	}
	return rounds
}
