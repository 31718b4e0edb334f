// Package simulator replays a trace in virtual time. It models what every policy
// shares: the viewers, the store, held requests, worker machines and their
// faults. A Policy decides what the workers encode. Equal inputs give equal results.
package simulator

import (
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/eventqueue"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/segment"
)

// Delays of a cluster within one data centre.
const (
	DefaultRoundTrip    = 500 * time.Microsecond
	DefaultPublishDelay = 10 * time.Millisecond
)

// startupTime is the time that the nodes have to connect before the trace starts.
const startupTime = time.Second

// Config configures a simulation.
type Config struct {
	// Trace has only synthetic titles.
	Trace *trace.Trace
	// Cluster.WorkerSlots is a multiple of SlotsPerWorker.
	Cluster        report.Cluster
	SlotsPerWorker int
	// RoundTrip is the network delay between any two nodes, and between a viewer and its gateway.
	RoundTrip time.Duration
	// PublishDelay is the time from the end of an encode until the store reports the segment ready.
	PublishDelay time.Duration
	Player       viewer.Player
	Faults       []Fault
	NewPolicy    func(*Simulation) Policy
	// IsExcluded, if set, selects titles whose waits and playback are not counted.
	IsExcluded func(*trace.Title) bool
	// OnEncode, if set, is called with the trace time at which each encode completes or is cancelled.
	OnEncode func(at time.Duration, encode *Encode)
}

// Policy receives what a real gateway, store and set of workers would tell a scheduler.
type Policy interface {
	// StateDemand returns the number of the viewer's windows that are refused as busy.
	StateDemand(owner *viewer.Viewer) (busyCount int)
	CloseSession(owner *viewer.Viewer)
	// ObserveRequest receives every segment request. ReleaseRequest follows if it is held.
	ObserveRequest(fetch *viewer.Fetch, isHeld bool)
	ReleaseRequest(fetch *viewer.Fetch)
	// HandleReady reports the first publish of a segment.
	HandleReady(id trace.SegmentID)
	// AddWorker reports a started or restarted worker.
	AddWorker(machine *Machine)
	// RemoveWorker reports a killed worker, whose encodes are lost.
	RemoveWorker(machine *Machine)
}

// Simulation is the environment of a Policy.
type Simulation struct {
	Config
	now        time.Duration
	events     eventqueue.Queue[func()]
	policy     Policy
	population *viewer.Population
	recorder   *report.Recorder
	gateway    gateway
	// ready is indexed by title index and rendition ordinal.
	ready [][len(segment.Renditions)]segment.IndexSet
	// machines holds the latest process of each worker, and machineCount the number ever started.
	machines     []*Machine
	machineCount int
}

// Run simulates config.Trace to its end. It fails only if ctx ends.
func Run(ctx context.Context, config Config) (*report.Measurements, error) {
	s := newSimulation(config)
	for end := startupTime + config.Trace.Duration; s.now < end; s.runUntil(min(s.now+time.Second, end)) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	s.population.Finish()
	for _, machine := range s.machines {
		machine.kill()
	}
	return s.recorder.Measurements, nil
}

func newSimulation(config Config) *Simulation {
	s := &Simulation{
		Config: config, recorder: report.NewRecorder(config.Trace, trace.Shard{}, config.IsExcluded),
		ready:    make([][len(segment.Renditions)]segment.IndexSet, len(config.Trace.Titles)),
		machines: make([]*Machine, config.Cluster.WorkerSlots/config.SlotsPerWorker),
	}
	s.recorder.Cluster, s.gateway = config.Cluster, newGateway(s)
	for stream, indexes := range config.Cluster.ReadyAtStart {
		s.ready[stream.TitleIndex][stream.Track.Ordinal()] = slices.Clone(indexes)
	}
	s.population = viewer.NewPopulation(viewer.Config{
		Trace: config.Trace, Mode: config.Player.GetMode(), Service: &s.gateway, Recorder: s.recorder,
	})
	s.policy = config.NewPolicy(s)
	for index := range s.machines {
		s.startMachine(index)
	}
	for _, fault := range config.Faults {
		s.scheduleFault(fault)
	}
	return s
}

func (s *Simulation) runUntil(end time.Duration) {
	for {
		viewerTime := startupTime + min(s.population.NextTime(), end)
		s.now = min(viewerTime, s.events.NextTime(), end)
		s.population.AdvanceTo(s.now - startupTime)
		if s.events.NextTime() == s.now {
			s.events.Pop()()
		} else if s.now == end {
			return
		}
	}
}

// Now returns the time since the nodes started.
func (s *Simulation) Now() time.Duration { return s.now }

// RunAfter schedules action. Actions with equal delays run in the order of their calls.
func (s *Simulation) RunAfter(delay time.Duration, action func()) { s.events.Push(s.now+delay, action) }

// RunEvery calls action after firstDelay, and then once each period for as long as it returns true.
func (s *Simulation) RunEvery(firstDelay, period time.Duration, action func() bool) {
	var repeat func()
	repeat = func() {
		if action() {
			s.RunAfter(period, repeat)
		}
	}
	s.RunAfter(firstDelay, repeat)
}

// SendMessage calls receive after the one-way network delay.
func (s *Simulation) SendMessage(receive func()) { s.RunAfter(s.RoundTrip/2, receive) }

// GetReadyIndexes returns the ready segments of stream. The result is valid until the next event.
func (s *Simulation) GetReadyIndexes(stream trace.Stream) segment.IndexSet {
	return s.ready[stream.TitleIndex][stream.Track.Ordinal()]
}

func (s *Simulation) commitSegment(id trace.SegmentID) {
	if ready := &s.ready[id.TitleIndex][id.Track.Ordinal()]; !ready.Contains(id.Index) {
		ready.Add(id.Index)
		s.policy.HandleReady(id)
		s.gateway.serveHeldRequests(id)
	}
}
