package chaos

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/launcher"
)

const (
	maxFaultsPerRound = 3
	// One in outagePeriod random faults may affect any number of the nodes of its role.
	outagePeriod = 5
	// anyOperatorAction is the kind of a fault that is drawn when its round starts.
	anyOperatorAction = "operator"
)

// fault is one planned fault.
type fault struct {
	kind, role string
	ordinals   []int
	// offset is the time from the start of the round.
	offset, duration time.Duration
	seed             uint64
}

// round is a set of overlapping faults on distinct nodes. It starts delay after every node is ready.
type round struct {
	delay  time.Duration
	faults []fault
	// isLeaderRelative counts store ordinals from the current leader.
	isLeaderRelative bool
	// isOptional rounds do not start after the load has ended.
	isOptional bool
}

// listOutageRoles returns the roles of which the round disables more nodes than P4 tolerates: more than storeTolerance,
// so many workers that the load passes checker.PromisedLoad, or else more than one.
func (r round) listOutageRoles(config Config, storeTolerance int) []string {
	spareWorkerCount := int(float64(config.WorkerCount-1) * max(1-config.Load/checker.PromisedLoad, 0))
	nodeCounts := map[string]int{launcher.RoleStore: 1 - storeTolerance, launcher.RoleWorker: -spareWorkerCount}
	for _, planned := range r.faults {
		if planned.kind != "clock-jump" {
			nodeCounts[planned.role] += len(planned.ordinals)
		}
	}
	return slices.DeleteFunc(slices.Clone(launcher.Roles), func(role string) bool { return nodeCounts[role] <= 1 })
}

func (r round) needsOperator() bool {
	return slices.ContainsFunc(r.faults, func(planned fault) bool { return faultKinds[planned.kind].needsOperator })
}

// operatorActions lists each action that a random schedule draws, the more often the likelier it is.
var operatorActions = []string{
	"add", "add", "interrupted-growth", "interrupted-growth", "declare-lost", "declare-lost", "return", "return",
	"remove", "remove", "remove", "purge", "purge", "backup", "restore", "restore", "restore",
	"unmounted-disks", "destroyed-majority",
}

// isPossible reports whether the current members allow an action of the operator.
func (r *run) isPossible(action string) bool {
	switch action {
	case "add":
		return len(r.spareNodes) > 0
	case "interrupted-growth":
		return len(r.spareNodes) > 1
	case "declare-lost":
		return r.spareTolerance > 0
	case "return":
		return len(r.lostNodes) > 0
	case "remove":
		return len(r.lostNodes) == 0 && len(r.listNodes(launcher.RoleStore)) > minStoreCount
	case "restore":
		return r.backup != nil
	default:
		return true
	}
}

// fitRound adapts a round, which was planned for all store nodes, to those that the operator's actions have left.
func (r *run) fitRound(planned round) round {
	fitted, storeCount := planned, len(r.listNodes(launcher.RoleStore))
	fitted.faults = nil
	for _, added := range planned.faults {
		for random := rand.New(rand.NewPCG(added.seed, 1)); added.kind == anyOperatorAction || !r.isPossible(added.kind); {
			added.kind = operatorActions[random.IntN(len(operatorActions))]
		}
		if added.role == launcher.RoleStore {
			added.ordinals = slices.DeleteFunc(slices.Clone(added.ordinals), func(ordinal int) bool { return ordinal >= storeCount })
		}
		if faultKinds[added.kind].isDestructive {
			added.ordinals = added.ordinals[:min(len(added.ordinals), r.spareTolerance-fitted.countDamagedDisks())]
		}
		if len(added.ordinals) > 0 || faultKinds[added.kind].needsOperator {
			fitted.faults = append(fitted.faults, added)
		}
	}
	return fitted
}

func (r round) countDamagedDisks() (count int) {
	for _, planned := range r.faults {
		if faultKinds[planned.kind].isDestructive {
			count += len(planned.ordinals)
		}
	}
	return count
}

// listRandomKinds returns the faults that a random schedule can contain.
func (c Config) listRandomKinds() []string {
	return slices.DeleteFunc(ListFaultKinds(), func(name string) bool {
		kind := faultKinds[name]
		return kind.isScripted || !c.hasPatch(kind.requiredPatch) || (kind.needsColdTier && c.ColdTier == coldTierNone)
	})
}

// planRandomRounds plans more rounds than fit in the run.
// It never ends the process of a node whose ordinal is below sparedCount.
func planRandomRounds(config Config, random *rand.Rand, sparedCount int) (rounds []round) {
	kinds := config.FaultKinds
	for range 2 * config.Duration / time.Second {
		planned := round{
			delay: drawDuration(random, time.Second), isLeaderRelative: sparedCount == 0 && random.IntN(2) == 0, isOptional: true,
		}
		freeOrdinals := map[string][]int{}
		for _, role := range launcher.Roles {
			freeOrdinals[role] = random.Perm(config.countNodes(role))
		}
		if stores := freeOrdinals[launcher.RoleStore]; planned.isLeaderRelative {
			stores[slices.Index(stores, 0)], stores[0] = stores[0], 0
		}
		for range 1 + random.IntN(maxFaultsPerRound) {
			planned.addRandomFault(config, random, kinds[random.IntN(len(kinds))], freeOrdinals, sparedCount)
		}
		rounds = append(rounds, planned)
	}
	return rounds
}

func (r *round) addRandomFault(config Config, random *rand.Rand, name string, freeOrdinals map[string][]int, sparedCount int) {
	kind := faultKinds[name]
	added := fault{
		kind: name, role: cmp.Or(kind.role, launcher.Roles[random.IntN(len(launcher.Roles))]), seed: random.Uint64(),
		offset: drawDuration(random, time.Second),
		// Short faults end within failure detection, and long ones outlast the deadline of P4.
		duration: drawDuration(random, []time.Duration{1, 6, 6}[random.IntN(3)]*time.Second),
	}
	count := 1 + random.IntN(config.countTolerated(added.role))
	if kind.isDestructive {
		count = min(config.countTolerated(added.role)-r.countDamagedDisks(), 1+random.IntN(config.StoreCount))
	} else if random.IntN(outagePeriod) == 0 {
		count += 1 + random.IntN(config.countNodes(added.role))
	}
	freeOrdinals[added.role] = slices.DeleteFunc(freeOrdinals[added.role], func(ordinal int) bool {
		isTarget := len(added.ordinals) < count && (ordinal >= sparedCount || !kind.endsProcess)
		if isTarget {
			added.ordinals = append(added.ordinals, ordinal)
		}
		return isTarget
	})
	if len(added.ordinals) > 0 {
		r.faults = append(r.faults, added)
	}
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
