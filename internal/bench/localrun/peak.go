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
	"path/filepath"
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
	// workerTimeout is how long a run waits for machines that are not required.
	workerTimeout = time.Minute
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
}

// peakRun is the state of one machine.
type peakRun struct {
	*benchmark
	PeakConfig
	machine *Machine
	// storeEnvironment keeps the user's credentials, for the cold tier.
	storeEnvironment []string
	result           machineResult
}

// machineResult is what a machine sends to the coordinator.
type machineResult struct {
	// Samples has one element for each phase.
	Samples []sample
	// Measurements is nil without viewers. MoveTimes holds the time from the cut to each session's first answer in another zone.
	Measurements *report.Measurements
	MoveTimes    histogram.Histogram
}

func newPeakRun(config Config, peak PeakConfig) *peakRun {
	r := &peakRun{benchmark: &benchmark{Config: config}, PeakConfig: peak, storeEnvironment: os.Environ()}
	r.machine, r.storeAddresses = r.Layout.findMachine(r.Host), listAddresses(r.Layout.listNodes(launcher.RoleStore), "")
	r.clips = slices.Concat(listPeakOriginals(), listReferenceClips())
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
	if r.machine.formatRoles() != launcher.RoleStore && !r.hasFile(filepath.Join(contentDirectory, r.formatPlainName(0))) {
		if _, err := r.writeContents(ctx); err != nil {
			return err
		}
	}
	defer r.startObjectServer(max(len(r.machine.listNodes(launcher.RoleWorker)), 1)).Close()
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
	var start time.Time
	for _, stage := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"started", func(context.Context) error { return err }}, {"indexed", r.initializeCluster}, {"copied", r.copyIndexes},
		{"played", func(ctx context.Context) error { return r.playPhases(ctx, start.Add(startDelay)) }},
		{"destroyed", r.destroyStores}, {"audited", r.auditSegments},
		{"reported", func(ctx context.Context) error { return r.writeReport(ctx, output) }},
	} {
		if err := stage.run(ctx); err != nil {
			return err
		} else if start, err = r.waitForMachines(ctx, stage.name); err != nil {
			return err
		}
	}
	return nil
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

// initializeCluster creates the store, waits for the workers, and indexes one title of each content.
func (r *peakRun) initializeCluster(ctx context.Context) error {
	if !r.isCoordinator() {
		return nil
	}
	if _, err := r.runProgram(ctx, "env", append(r.listSettings(), r.Program, "store", "init")...); err != nil {
		return err
	}
	deadline, workerCount := time.Now().Add(workerTimeout), len(r.Layout.listNodes(launcher.RoleWorker))
	if err := wait.NewBackoff(time.Second, time.Second).Retry(ctx, func() bool {
		status, err := r.gateways.GetStatus(ctx)
		return err == nil && status.WorkerSlots >= workerCount || time.Now().After(deadline)
	}); err != nil {
		return err
	}
	var templates []*trace.Title
	for index := range r.clips {
		templates = append(templates, &trace.Title{ID: r.formatPeakID(0, index)})
	}
	return r.indexTitles(ctx, templates)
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
	for index := 0; hasViewers && index < len(r.clips) && err == nil; index++ {
		titles := slices.DeleteFunc(slices.Clone(r.trace.Titles), func(title *trace.Title) bool {
			return !subset.Contains(int(title.Index)) || title.ID != r.formatPeakID(title.Number, index) || !r.isIndexed(title.Number)
		})
		err = r.copyIndex(ctx, r.formatPeakID(0, index), titles)
	}
	return err
}

func (r *peakRun) playPhases(ctx context.Context, start time.Time) error {
	group, groupCtx := errgroup.WithContext(ctx)
	if subset, hasViewers := r.findSubset(); hasViewers {
		group.Go(func() (err error) {
			r.result.Measurements, err = load.Run(groupCtx, load.Config{
				Gateways: r.gateways, Trace: r.trace, Subset: subset, HashInterval: hashInterval, StartAt: start, Logger: r.Logger,
				Balancer: load.NewBalancer(r.gateways, r.machine.hasRole(launcher.RoleGateway)), Observer: r.observeMoves(start),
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
	for _, gateway := range r.machine.listNodes(launcher.RoleGateway) {
		gateway.killProcess()
		if err := r.startNode(ctx, gateway); err != nil {
			return err
		} else if err := gateway.describeNode().WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return wait.Sleep(ctx, discoveryDelay)
}

// auditSegments sends the result even if the audit fails, which the report then shows.
func (r *peakRun) auditSegments(ctx context.Context) error {
	if subset, hasViewers := r.findSubset(); hasViewers && r.AuditCount > 0 {
		limit := (r.AuditCount + subset.Count - 1) / subset.Count
		config := load.Config{Gateways: r.gateways, Trace: r.trace, AuditLimit: limit, Logger: r.Logger}
		if err := load.AuditMeasurements(ctx, config, r.result.Measurements); err != nil {
			r.result.Measurements.AddViolation(fmt.Sprint("audit: ", err))
		}
	}
	return r.putValue(ctx, "result/"+r.Host, r.result)
}
