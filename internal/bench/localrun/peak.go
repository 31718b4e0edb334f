package localrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/histogram"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// startDelay lets the store finish the writes of the preparation, and every machine learn the start time.
	startDelay = 5 * time.Second
	// resultTimeout bounds the wait for one machine's result or failure.
	resultTimeout = 10 * time.Second
	// finishTimeout bounds each stage after the trace, so that a lost machine or a broken cluster still leaves a report.
	finishTimeout = 2 * time.Minute
	// auditSegmentTimeout is added to finishTimeout for each segment that a generator audits.
	auditSegmentTimeout = 10 * time.Millisecond
	// auditSpareInterval adds one segment in so many to an audit, because several generators can choose the same.
	auditSpareInterval = 20
	// remoteGatewayCount is the number of gateways of other zones to which a generator beside a gateway fails over.
	remoteGatewayCount = 4
)

// PeakConfig configures one machine of a peak. All machines need equal values, apart from Host and the directories.
type PeakConfig struct {
	Layout Layout
	Host   string
	// RunDirectory takes the logs, the stores and the results.
	RunDirectory string
	// Settings holds NAME=VALUE for the nodes that have such a flag.
	Settings []string
	Phases   []Phase
	// EncodeViewerCount of the viewers play encodes. With Config.PeakLoad, all do.
	EncodeViewerCount int
	AuditCount        int
	Failover          load.Failover
	// WorkerTimeout is how long a prepared run waits for the machines that are not required.
	WorkerTimeout time.Duration
	// HasSlowNodes takes half of the CPU time of the nodes of listSlowNodes.
	HasSlowNodes bool
}

// peakRun is the state of one machine.
type peakRun struct {
	*benchmark
	PeakConfig
	machine *Machine
	// storeEnvironment keeps the user's credentials, for the cold tier.
	storeEnvironment []string
	result           machineResult
	// stageTimes describes how long each finished stage took.
	stageTimes []string
}

// machineResult is what a machine sends to the coordinator.
type machineResult struct {
	// Samples has one element for each phase.
	Samples []sample
	// Measurements is nil without viewers. MoveTimes holds the time from the cut to each session's first answer in another zone.
	Measurements *report.Measurements
	MoveTimes    histogram.Histogram
	UnmovedCount int
}

func newPeakRun(config Config, peak PeakConfig) *peakRun {
	r := &peakRun{benchmark: &benchmark{Config: config}, PeakConfig: peak, storeEnvironment: os.Environ()}
	r.machine, r.storeAddresses = r.Layout.findMachine(r.Host), listAddresses(r.Layout.listNodes(launcher.RoleStore), "")
	r.clips = listPeakClips()
	return r
}

func (r *peakRun) isCoordinator() bool { return r.machine == r.Layout[0] }

// RunMachine runs the nodes, the viewers and the faults of peak.Host. The first machine writes the report to output.
func RunMachine(ctx context.Context, config Config, peak PeakConfig, output io.Writer) (err error) {
	r := newPeakRun(config, peak)
	if r.machine == nil {
		return fmt.Errorf("--host is %q, which --layout lacks", r.Host)
	} else if r.isCoordinator() {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", r.getCoordinatorAddress())
		if err != nil {
			return err
		}
		defer listener.Close()
		go func() { _ = http.Serve(listener, &valueTable{}) }()
	}
	runCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if cause := ""; r.getValue(runCtx, "failure", &cause) == nil {
			cancel(errors.New(cause))
		}
	}()
	if err = r.runStages(runCtx, output); err != nil && r.machine.isRequired() && runCtx.Err() == nil {
		reportCtx, cancel := context.WithTimeout(ctx, resultTimeout)
		defer cancel()
		_ = r.putValue(reportCtx, "failure", fmt.Sprint(r.Host, ": ", err)) // The first error is the cause.
	}
	if r.isCoordinator() {
		_ = wait.Sleep(ctx, time.Second) // The others are reading the last value.
	}
	return cmp.Or(context.Cause(runCtx), err)
}

func (r *peakRun) runStages(ctx context.Context, output io.Writer) error {
	start := time.Now()
	if err := r.prepareMachine(ctx); err != nil {
		return err
	}
	defer r.startObjectServer(max(len(r.machine.listNodes(launcher.RoleWorker)), 1)).Close()
	r.isSourceUnlimited.Store(true)
	token, err := r.createToken(ctx)
	for _, node := range r.machine.nodes {
		if err == nil && node.role != roleViewers {
			err = r.startNode(ctx, node)
			defer node.killProcess()
		}
	}
	if err == nil && (r.isCoordinator() || r.machine.hasRole(roleViewers)) {
		r.gateways, _ = load.NewGateways(listAddresses(r.listGateways(), "http://"), token) // Those are URLs.
		err = r.generatePeakTrace(ctx)
	}
	for _, stage := range []struct {
		name string
		run  func(context.Context) error
		// timeout is that of waitForMachines.
		timeout time.Duration
	}{
		{"started", func(context.Context) error { return err }, 0}, {"indexed", r.initializeCluster, 0}, {"copied", r.copyIndexes, 0},
		{"joined", func(ctx context.Context) error {
			return r.waitForWorkers(ctx, len(r.Layout.listNodes(launcher.RoleWorker)), r.WorkerTimeout)
		}, 0},
		{"played", func(ctx context.Context) error { return r.playPhases(ctx, start.Add(startDelay)) }, finishTimeout},
		{"destroyed", r.destroyStores, finishTimeout}, {"audited", r.auditSegments, r.computeAuditTimeout() + resultTimeout},
		{"reported", func(ctx context.Context) error { return r.writeReport(ctx, output) }, resultTimeout},
	} {
		previous := start
		if err := stage.run(ctx); err != nil {
			return err
		} else if start, err = r.waitForMachines(ctx, stage.name, stage.timeout); err != nil {
			return err
		}
		r.stageTimes = append(r.stageTimes, fmt.Sprintf("%s=%.0f", stage.name, start.Sub(previous).Seconds()))
	}
	return nil
}

// prepareMachine fails at once if a program or a file that a later stage needs is missing.
func (r *peakRun) prepareMachine(ctx context.Context) error {
	readsSource := slices.ContainsFunc([]string{launcher.RoleWorker, launcher.RoleGateway, roleViewers}, r.machine.hasRole)
	for program, isNeeded := range map[string]bool{
		r.Program: true, "ffmpeg": readsSource, "ip": r.machine.Zone == r.getCutZone(),
	} {
		if _, err := exec.LookPath(program); err != nil && isNeeded {
			return err
		}
	}
	// A machine that measured its own costs would play another trace.
	if _, err := os.Stat(r.CalibrationPath); err != nil {
		return fmt.Errorf("--calibration: %w", err)
	} else if !readsSource {
		return nil
	}
	return r.restoreContents(ctx)
}

// listGateways returns all gateways, or the one on this machine and then the next ones of other zones.
func (r *peakRun) listGateways() []*node {
	gateways, own := r.Layout.listNodes(launcher.RoleGateway), r.machine.listNodes(launcher.RoleGateway)
	if len(own) == 0 {
		return gateways
	}
	remote := slices.DeleteFunc(slices.Concat(gateways[own[0].ordinal:], gateways[:own[0].ordinal]),
		func(gateway *node) bool { return gateway.machine.Zone == r.machine.Zone })
	return append(own[:1], remote[:min(len(remote), remoteGatewayCount)]...)
}

// initializeCluster creates the store, waits for a worker, and indexes one title of each content.
func (r *peakRun) initializeCluster(ctx context.Context) error {
	if !r.isCoordinator() {
		return nil
	}
	if _, err := r.runProgram(ctx, "env", append(r.listSettings(), r.Program, "store", "init")...); err != nil {
		return err
	}
	if err := r.waitForWorkers(ctx, 1, max(r.WorkerTimeout, finishTimeout)); err != nil {
		return err
	}
	var templates []*trace.Title
	for index := range r.clips {
		if r.PeakLoad == 0 || index >= peakOriginalCount {
			templates = append(templates, &trace.Title{ID: r.formatPeakID(0, index)})
		}
	}
	return r.indexTitles(ctx, templates)
}

// waitForWorkers makes the coordinator wait until count workers have registered, or for timeout.
func (r *peakRun) waitForWorkers(ctx context.Context, count int, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	return wait.NewBackoff(time.Second, time.Second).Retry(ctx, func() bool {
		if !r.isCoordinator() || time.Now().After(deadline) {
			return true
		}
		status, err := r.gateways.GetStatus(ctx)
		return err == nil && status.WorkerSlots >= count
	})
}

// findSubset returns the viewers of this machine's generator.
func (r *peakRun) findSubset() (subset trace.Subset, hasViewers bool) {
	for _, generator := range r.machine.listNodes(roleViewers) {
		return trace.Subset{Index: generator.ordinal, Count: len(r.Layout.listNodes(roleViewers))}, true
	}
	return subset, false
}

func (r *peakRun) copyIndexes(ctx context.Context) (err error) {
	subset, hasViewers := r.findSubset()
	if !hasViewers {
		return nil
	}
	groups := findDigestGroups(r.trace, r.ChunkBytes)
	for index := 0; index < len(r.clips) && err == nil; index++ {
		titles := slices.DeleteFunc(slices.Clone(r.trace.Titles), func(title *trace.Title) bool {
			return !subset.Contains(int(title.Index)) || title.ID != r.formatPeakID(title.Number, index) || !r.isIndexed(title.Number)
		})
		err = r.copyIndex(ctx, r.formatPeakID(0, index), titles, groups)
	}
	return err
}

func (r *peakRun) playPhases(ctx context.Context, start time.Time) error {
	r.isSourceUnlimited.Store(false)
	group, groupCtx := errgroup.WithContext(ctx)
	if subset, hasViewers := r.findSubset(); hasViewers {
		group.Go(func() (err error) {
			r.result.Measurements, err = load.Run(groupCtx, load.Config{
				Gateways: r.gateways, Trace: r.trace, Subset: subset, HashInterval: hashInterval, StartAt: start, Logger: r.Logger,
				Balancer: load.NewBalancer(r.gateways, r.machine.hasRole(launcher.RoleGateway)), Observer: r.observeMoves(start),
				Failover: r.Failover,
			})
			return err
		})
	}
	return errors.Join(r.runPhases(ctx, start), group.Wait())
}

// destroyStores ends the largest minority of the store nodes, and empties the caches of the gateways.
func (r *peakRun) destroyStores(ctx context.Context) error {
	for _, store := range r.machine.listNodes(launcher.RoleStore) {
		if r.AuditCount > 0 && store.ordinal < (len(r.storeAddresses)-1)/2 {
			store.killProcess()
		}
	}
	readyCtx, cancel := context.WithTimeout(ctx, finishTimeout/2)
	defer cancel()
	for _, gateway := range r.machine.listNodes(launcher.RoleGateway) {
		gateway.killProcess()
		if err := r.startNode(ctx, gateway); err != nil {
			return err
		} else if err := gateway.describeNode().WaitUntilReady(readyCtx); err != nil {
			r.Logger.Warn("the audit lacks a gateway", "name", gateway.getName(), "error", err)
		}
	}
	return wait.Sleep(ctx, discoveryDelay)
}

// computeAuditLimit returns the number of segments that each generator audits.
func (r *peakRun) computeAuditLimit() int {
	generatorCount := len(r.Layout.listNodes(roleViewers))
	limit := (r.AuditCount + generatorCount - 1) / generatorCount
	if generatorCount > 1 {
		limit += limit/auditSpareInterval + 1
	}
	return limit
}

func (r *peakRun) computeAuditTimeout() time.Duration {
	return finishTimeout + time.Duration(r.computeAuditLimit())*auditSegmentTimeout
}

// auditSegments sends the result even if the audit fails, which the report then shows.
func (r *peakRun) auditSegments(ctx context.Context) error {
	if r.machine.hasRole(roleViewers) && r.AuditCount > 0 {
		auditCtx, cancel := context.WithTimeout(ctx, r.computeAuditTimeout())
		defer cancel()
		config := load.Config{Gateways: r.gateways, Trace: r.trace, AuditLimit: r.computeAuditLimit(), Logger: r.Logger}
		if err := load.AuditMeasurements(auditCtx, config, r.result.Measurements); err != nil {
			r.result.Measurements.AddViolation(fmt.Sprint("audit: ", err))
		}
	}
	return r.putValue(ctx, "result/"+r.Host, r.result)
}
