// Package chaos runs a cluster of real processes under load, injects a seeded
// schedule of faults, and records a history for package checker.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/bench/audit"
	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/wait"
)

// The first fault follows the start of the load by warmUpTime, and needs warmUpSegmentCount segments that it could damage.
const (
	warmUpTime         = 3 * time.Second
	warmUpSegmentCount = 3
)

// errNotRecovered ends a run whose history already records the cause.
var errNotRecovered = errors.New("the cluster did not recover")

type run struct {
	*cluster
	config   Config
	history  *history.Writer
	gateways *load.Gateways
	prober   *prober
	// hasDamage is set from a fault that destroys data until its repair is complete.
	hasDamage bool
	// overlapsRepair is set during a round that began with hasDamage.
	overlapsRepair bool
	// titles is nil with the fake encoder, and backup until the operator has made one.
	titles *calibration.Catalog
	backup *backup
	// sourceDisk is zero unless the scenario has one.
	sourceDisk sourceDisk
	// issuedVersions is versionTransport.versions.
	issuedVersions sync.Map
}

func executeRun(ctx context.Context, config Config, recorded *history.Writer) error {
	r, frames := &run{config: config, history: recorded, prober: newProber(config, recorded)}, newFrameChecker()
	if err := r.setUpCluster(ctx, frames); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	random := rand.New(rand.NewPCG(config.Seed, 0))
	err := r.runUnderLoad(ctx, config.getScenario().planRounds(config, random))
	if err == nil {
		err = r.auditStore(ctx, random)
	}
	if err != nil && !errors.Is(err, errNotRecovered) {
		return err
	}
	frames.verifyFrames(ctx, recorded)
	return nil
}

func (r *run) setUpCluster(ctx context.Context, frames *frameChecker) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*recoveryTimeout)
	defer cancel()
	if r.config.usesFFmpeg() {
		if r.titles, err = createSource(ctx, r.config); err != nil {
			return err
		}
	}
	if r.cluster, err = startCluster(ctx, r.config, r.history); err != nil {
		return err
	}
	if r.gateways, err = load.NewGateways(r.listGatewayURLs(), ""); err != nil {
		return err
	}
	for _, gateway := range r.gateways.ListClients() {
		gateway.HTTPClient.Transport = versionTransport{Transport: gateway.HTTPClient.Transport, versions: &r.issuedVersions}
	}
	r.prober.gateways = r.gateways.ListClients()
	if _, err := r.runCommand(ctx, "store", "init"); err != nil {
		return err
	}
	if err := cmp.Or(r.waitForRecovery(ctx, true), r.waitUntilColdTierIsWritable(ctx)); err != nil || !r.config.usesFFmpeg() {
		return err
	}
	for _, gateway := range r.gateways.ListClients() {
		gateway.HTTPClient.Transport = recordingTransport{Transport: gateway.HTTPClient.Transport, frames: frames}
	}
	if err := r.fetchInitSegments(ctx); err != nil || !r.config.getScenario().hasSourceDisk {
		return err
	}
	return r.mountSourceDisk(ctx)
}

func (r *run) runUnderLoad(ctx context.Context, rounds []round) error {
	replayed, err := chooseTrace(r.config, r.titles)
	if err != nil {
		return err
	}
	observerCtx, stopObservers := context.WithCancel(ctx)
	var observers sync.WaitGroup
	defer observers.Wait()
	defer stopObservers()
	observers.Go(func() { r.prober.sendRequests(observerCtx, r.config.computeProbeInterval()) })
	for _, sampled := range r.nodes {
		observers.Go(func() { sampled.recordSamples(observerCtx) })
	}
	group, ctx := errgroup.WithContext(ctx)
	var areRoundsComplete atomic.Bool
	group.Go(func() error {
		err := r.replayTrace(ctx, replayed, false)
		for seed := r.config.Seed + 1; err == nil && r.config.getScenario().extendsLoad && !areRoundsComplete.Load(); seed++ {
			err = r.extendLoad(ctx, seed)
		}
		return err
	})
	if r.config.Originals != originalsNone {
		group.Go(func() error {
			// A replay writes to its trace, so each has its own.
			copied, _ := chooseTrace(r.config, r.titles)
			return r.replayTrace(ctx, copied, true)
		})
	}
	group.Go(func() error {
		defer areRoundsComplete.Store(true)
		_ = wait.Sleep(ctx, warmUpTime)
		r.prober.waitForSegments(ctx, warmUpSegmentCount)
		end := time.Now().Add(r.config.Duration - warmUpTime - time.Second)
		for index := 0; index < len(rounds) && (time.Now().Before(end) || !rounds[index].isOptional); index++ {
			if err := r.runRound(ctx, rounds[index]); err != nil {
				return err
			}
		}
		if r.config.getScenario().fillsColdTier {
			return r.waitUntilColdTierIsFilled(ctx)
		}
		return nil
	})
	return group.Wait()
}

// requireRecovery records a cluster that does not recover.
func (r *run) requireRecovery(ctx context.Context, needsRepair bool) error {
	err := r.waitForRecovery(ctx, needsRepair)
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return r.abortRun(ctx, checker.Recovery, err)
}

// abortRun records that cause violates promise, and makes each node log its goroutines.
func (r *run) abortRun(ctx context.Context, promise string, cause error) error {
	r.history.WriteFailure(promise, fmt.Errorf("%w: %w", errNotRecovered, cause))
	for _, n := range r.nodes {
		n.dumpGoroutines()
	}
	_ = wait.Sleep(ctx, time.Second)
	return errNotRecovered
}

func (r *run) runRound(ctx context.Context, current round) error {
	current = r.fitRound(current)
	// P1 covers a minority of damaged disks at a time.
	isDestructive := current.countDamagedDisks() > 0
	needsRepair := r.hasDamage && (isDestructive || current.needsOperator() || r.config.getScenario().waitsForRepair)
	if err := r.requireRecovery(ctx, needsRepair); err != nil {
		return err
	}
	r.overlapsRepair = r.hasDamage && !needsRepair
	r.hasDamage = r.overlapsRepair || isDestructive
	outageRoles := current.listOutageRoles(r.config, r.spareTolerance)
	_ = wait.Sleep(ctx, current.delay)
	start, leaderOrdinal := time.Now(), 0
	if current.isLeaderRelative {
		leaderOrdinal = r.findLeaderOrdinal(ctx)
	}
	var group errgroup.Group
	for _, planned := range current.faults {
		group.Go(func() error { return r.runFault(ctx, planned, leaderOrdinal) })
	}
	err := group.Wait()
	for _, role := range outageRoles {
		r.recordOutage(role, start)
	}
	if err == nil && len(r.lostNodes) > 0 && !current.needsOperator() {
		return r.resumeAfterFaults(ctx)
	}
	return err
}

func (r *run) recordOutage(role string, start time.Time) {
	r.history.WriteEvent(history.Event{Interval: history.NewIntervalSince(start), Outage: &history.Outage{Role: role}})
}

func (r *run) runFault(ctx context.Context, planned fault, leaderOrdinal int) error {
	injection := &injection{run: r, ctx: ctx, duration: planned.duration, seed: planned.seed}
	injection.random = injection.newRandom(nil)
	candidates := r.listNodes(planned.role)
	for _, ordinal := range planned.ordinals {
		if planned.role == launcher.RoleStore {
			ordinal += leaderOrdinal
		}
		injection.targets = append(injection.targets, candidates[ordinal%len(candidates)])
	}
	_ = wait.Sleep(ctx, planned.offset)
	r.prober.waitForReadyReport()
	injection.start = time.Now()
	err := faultKinds[planned.kind].inject(injection)
	r.history.WriteEvent(history.Event{
		Interval: history.NewIntervalSince(injection.start),
		Fault: &history.Fault{
			Kind: planned.kind, Role: planned.role, Nodes: listNames(injection.targets), Peers: injection.peerNames,
			NeedsOperator: faultKinds[planned.kind].needsOperator, OverlapsRepair: r.overlapsRepair && planned.role == launcher.RoleStore,
		},
	})
	if injection.isOutage {
		r.recordOutage(planned.role, injection.start)
	}
	return err
}

// auditStore fetches every ready segment with no workers, empty gateway caches and a minority of the store nodes dead.
func (r *run) auditStore(ctx context.Context, random *rand.Rand) error {
	// A repair that never ends can mean lost segments, which only the audit names.
	if err := r.waitForRecovery(ctx, r.hasDamage); err != nil && ctx.Err() == nil {
		r.history.WriteFailure(checker.Recovery, fmt.Errorf("%w: %w", errNotRecovered, err))
		if err := r.requireRecovery(ctx, false); err != nil {
			return err
		}
	}
	if err := r.auditColdTier(ctx); err != nil {
		return err
	}
	stores, gateways := r.listNodes(launcher.RoleStore), r.listNodes(launcher.RoleGateway)
	random.Shuffle(len(stores), func(left, right int) { stores[left], stores[right] = stores[right], stores[left] })
	stopNodes(gateways, syscall.SIGKILL)
	r.gateways.Close()
	if err := cmp.Or(forEachNode(gateways, (*node).start), r.requireRecovery(ctx, false), r.history.Flush()); err != nil {
		return err
	}
	// Without their bytes, originals need a worker. The audit then recognizes a new encode by its wait.
	if stopNodes(stores[:r.spareTolerance], syscall.SIGKILL); r.config.Originals != originalsDigestOnly {
		stopNodes(r.listNodes(launcher.RoleWorker), syscall.SIGKILL)
	}
	return audit.Run(ctx, r.gateways.ListClients(), r.config.openHistory(), r.history)
}

// forEachNode calls action for all nodes at once.
func forEachNode(nodes []*node, action func(*node) error) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error { return action(n) })
	}
	return group.Wait()
}
