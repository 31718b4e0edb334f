// Package simulator replays a trace in virtual time. It models what every policy
// shares: the viewers, the store, held requests, worker machines and their
// faults. A Policy decides what the workers encode. Equal inputs give equal results.
package simulator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/segment"
)

// Delays of a cluster within one data centre.
const (
	DefaultRoundTrip    = 500 * time.Microsecond
	DefaultPublishDelay = 10 * time.Millisecond
)

// startupTime is the time that the nodes have to connect before the trace starts.
const startupTime = time.Second

// These counts make no loop of a concurrent simulation slower than one of two schedulers.
const concurrentGatewayCount, concurrentWorkerLoopCount = 4, 2

// Config configures a simulation.
type Config struct {
	// Trace has only synthetic and calibrated titles.
	Trace *trace.Trace
	// Cluster.WorkerSlots is a multiple of SlotsPerWorker, plus LargeWorkerSlots for each of LargeWorkerCount.
	Cluster          report.Cluster
	SlotsPerWorker   int
	LargeWorkerCount int
	// SpeedSpread makes the speeds of the workers uniform within 1 - SpeedSpread and 1 + SpeedSpread.
	SpeedSpread float64
	// RoundTrip is the network delay between any two nodes, and between a viewer and its gateway.
	RoundTrip time.Duration
	// PublishDelay is the time from the end of an encode until the store reports the segment ready.
	PublishDelay time.Duration
	Hardware
	// StoreBytesPerSecond limits publishes, unless it is zero.
	StoreBytesPerSecond float64
	// HasSharedCache hides from each gateway the requests for the segments that it has delivered before, as a CDN does.
	HasSharedCache bool
	// DemandDelay delays the statements of every second viewer, so that its segment requests overtake them.
	DemandDelay time.Duration
	// GatewayCount is at least 1, whatever its value.
	GatewayCount int
	Player       viewer.Player
	Download     viewer.Download
	Faults       []Fault
	NewPolicy    func(*Simulation) Policy
	// IsConcurrent spreads the nodes over several loops, which is faster from a few thousand viewers up.
	// OnEncode and OnDemand are then called concurrently.
	IsConcurrent bool
	// IsExcluded, if set, selects titles whose waits and playback are not counted.
	IsExcluded func(*trace.Title) bool
	// OnEncode, if set, is called with the trace time at which each encode completes or is cancelled.
	OnEncode func(at time.Duration, encode *Encode)
	// OnDemand, if set, is called with the trace time and the answer of each statement of demand.
	OnDemand func(at time.Duration, owner *viewer.Viewer, statuses WindowStatuses)
}

// CountWorkers returns the number of workers, with the large ones.
func (c *Config) CountWorkers() int {
	return c.LargeWorkerCount + (c.Cluster.WorkerSlots-LargeWorkerSlots*c.LargeWorkerCount)/c.SlotsPerWorker
}

// Policy receives what the store and the workers would tell a scheduler. Its methods run on the main loop.
type Policy interface {
	// AddGateway returns the receiver of the requests to a gateway that runs on loop.
	AddGateway(loop *Loop) RequestHandler
	// AddWorker reports a started or restarted worker.
	AddWorker(machine *Machine)
	// RemoveWorker reports a killed worker, whose encodes are lost.
	RemoveWorker(machine *Machine)
	// HandleReady reports the first publish of a segment.
	HandleReady(id trace.SegmentID)
}

// DistributedPolicy is a Policy whose schedulers and gateways can fail.
type DistributedPolicy interface {
	Policy
	CountSchedulers() int
	// SetSchedulerRunning kills a scheduler, or starts it without state.
	SetSchedulerRunning(index int, isRunning bool)
	// RemoveGateway ends a result of AddGateway.
	RemoveGateway(handler RequestHandler)
}

// WindowStatuses holds client.StatusAccepted or client.StatusBusy for each tier that has a window.
type WindowStatuses [demand.TierCount]string

// RequestHandler receives the requests of the viewers of one gateway.
type RequestHandler interface {
	StateDemand(owner *viewer.Viewer) WindowStatuses
	CloseSession(owner *viewer.Viewer)
	// ObserveRequest receives every segment request. If it is held, ReleaseRequest follows within timeout.
	ObserveRequest(fetch *viewer.Fetch, isHeld bool) (timeout time.Duration)
	ReleaseRequest(fetch *viewer.Fetch, outcome sessions.Outcome)
}

// Simulation is the environment of a Policy.
type Simulation struct {
	Config
	// Loop is the main loop, which runs the store and the faults while all other loops are stopped.
	*Loop
	concurrentLoops []*Loop
	workerLoops     []*Loop
	policy          Policy
	gateways        []*gateway
	// gops is indexed by title index.
	gops [][]gop
	// ready is indexed by title index and rendition ordinal.
	ready [][len(segment.Renditions)]segment.IndexSet
	// machines is indexed by Machine.ID, and latestMachines by worker index.
	machines, latestMachines []*Machine
	// storeIdleAt is the time at which the store has received all queued publishes.
	storeIdleAt time.Duration
}

// Run simulates config.Trace to its end. It fails only if ctx ends.
func Run(ctx context.Context, config Config) (*report.Measurements, error) {
	if slices.ContainsFunc(config.Trace.Events, func(event trace.Event) bool { return event.Track.IsCopied() }) {
		return nil, errors.New("the trace plays an original, which no scheduling policy handles")
	}
	config.DescribeTitleCosts()
	s := newSimulation(config)
	for _, fault := range config.Faults {
		if _, isDistributed := s.policy.(DistributedPolicy); !isDistributed &&
			(fault.Kind == FaultKillScheduler || fault.Kind == FaultKillGateway) {
			return nil, fmt.Errorf("fault %s needs the production schedulers and gateways, which a baseline policy lacks", fault.Kind)
		}
	}
	pool, step := startLoopPool(s.concurrentLoops), time.Second
	defer pool.close()
	if config.IsConcurrent {
		step = s.networkDelay
	}
	for end := startupTime + config.Trace.Duration; s.now < end; {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		s.runUntil(min(s.now+step, end))
		s.flushOutbox()
		pool.runStep(s.now)
	}
	return s.collectMeasurements()
}

func newSimulation(config Config) *Simulation {
	s := &Simulation{
		Config: config, Loop: &Loop{networkDelay: config.RoundTrip / 2},
		ready:          make([][len(segment.Renditions)]segment.IndexSet, len(config.Trace.Titles)),
		latestMachines: make([]*Machine, config.CountWorkers()),
	}
	for stream, indexes := range config.Cluster.ReadyAtStart {
		s.ready[stream.TitleIndex][stream.Track.Ordinal()] = slices.Clone(indexes)
	}
	for _, title := range config.Trace.Titles {
		s.gops = append(s.gops, drawGOPs(title))
	}
	s.policy = config.NewPolicy(s)
	gatewayCount, workerLoopCount := max(config.GatewayCount, 1), 1
	if config.IsConcurrent {
		gatewayCount, workerLoopCount = concurrentGatewayCount, concurrentWorkerLoopCount
	}
	for index := range gatewayCount {
		s.gateways = append(s.gateways, newGateway(s, trace.Subset{Index: index, Count: gatewayCount}))
	}
	for range workerLoopCount {
		s.workerLoops = append(s.workerLoops, s.AllocateLoop())
	}
	for index := range s.latestMachines {
		s.startMachine(index)
	}
	for _, fault := range config.Faults {
		s.RunAfter(startupTime+fault.At, func() { s.startFault(fault) })
	}
	return s
}

// AllocateLoop returns the loop for a new node: the main loop unless IsConcurrent. It is called only during set-up.
func (s *Simulation) AllocateLoop() *Loop {
	if !s.IsConcurrent {
		return s.Loop
	}
	loop := &Loop{networkDelay: s.networkDelay}
	s.concurrentLoops = append(s.concurrentLoops, loop)
	return loop
}

func (s *Simulation) collectMeasurements() (*report.Measurements, error) {
	cluster := s.Cluster
	for _, machine := range s.machines {
		machine.kill()
		for tier, busyTime := range machine.encodeTime {
			cluster.EncodeTime[tier] += busyTime
		}
	}
	var parts []*report.Measurements
	for _, finished := range s.gateways {
		finished.population.Finish()
		finished.recorder.Cluster, finished.recorder.DownloadedCount = cluster, finished.population.CountDownloadedSegments()
		parts = append(parts, finished.recorder.Measurements)
	}
	return report.Merge(s.Trace, parts)
}
