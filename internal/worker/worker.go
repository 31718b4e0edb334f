// Package worker is the role that encodes. It connects the deterministic core in
// package slots to the schedulers and to an executor.
package worker

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/rpc/stream"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/stage"
	"github.com/dimora/playhead/internal/worker/executor"
	"github.com/dimora/playhead/internal/worker/parts"
	"github.com/dimora/playhead/internal/worker/slots"
)

const (
	// drainTimeout bounds the time in which a stopping worker finishes its segments.
	drainTimeout = 4 * time.Second
	// MaxSlots is the upper limit of Config.Slots.
	MaxSlots = 1024
)

// Executor runs claims. It follows executor.Executor.
type Executor interface {
	Execute(ctx context.Context, task executor.Task) error
}

// Config configures a worker.
type Config struct {
	// Schedulers lists the address of every scheduler.
	Schedulers []string
	// Slots is the number of concurrent encodes, from 1 to MaxSlots.
	Slots int
	// Cores is the number of cores that one urgent encode may use.
	Cores    int
	Settings profile.Settings
	Executor Executor
	// IsStoreReachable, if set, must not block.
	IsStoreReachable func() bool
	// Stalls, if set, is reported to the schedulers.
	Stalls source.StallReporter
	// Listener, if set, accepts gateways for Remuxer, and other workers. Run closes it.
	Listener net.Listener
	Remuxer  Remuxer
	// IsBusy is UrgencyMonitor.IsBusy. Listener requires it.
	IsBusy func() bool
	// Slices, if set, is served to other workers.
	Slices workerpb.SliceServiceServer
	// Peers holds the connections to other workers.
	Peers *rpc.ConnectionPool
	// FindNextHop, if set, bounds the workers from which parts are requested.
	FindNextHop parts.Router
	// OnPeers, if set, receives each new sorted list of the healthy workers' addresses, one call at a time. It must not block.
	OnPeers func(ownAddress string, addresses []string)
}

// worker implements slots.Effects.
type worker struct {
	node                       *node.Node
	executor                   Executor
	parts                      *parts.Exchange
	address                    string
	startedAt                  time.Time
	encodesStarted             [demand.TierCount]prometheus.Counter
	partsStarted, joinsStarted prometheus.Counter
	stageSeconds               *stage.Histogram
	// lifetime ends after the drain. It bounds everything in goroutines.
	lifetime   context.Context
	goroutines sync.WaitGroup
	isDraining atomic.Bool
	load       remuxLoad
	peers      peerList
	stalls     source.StallReporter

	mutex      sync.Mutex
	manager    *slots.Manager
	remuxShare float64
	// remuxFaults holds the next claim.Report.RemuxFault for each scheduler.
	remuxFaults []string
	// outboxes holds the outbox of the current stream to each scheduler.
	outboxes []*stream.Outbox[claim.Report]
	jobs     map[claim.ID]*job
	// scanResults holds the channel for the answer to each scan demand.
	scanResults    map[*claim.ScanDemand]chan<- claim.ScanResult
	unclaimedScans map[segment.TitleVersion]bool
}

// Run encodes claims until ctx is done, and then finishes and publishes the segments in progress.
func Run(ctx context.Context, self *node.Node, config Config) error {
	if len(config.Schedulers) == 0 {
		return errors.New("--schedulers lists no address")
	}
	if config.Settings.Name == profile.NameFake {
		config.Cores = 1
	}
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	running := newWorker(lifetime, self, config)
	defer running.goroutines.Wait()
	defer stop()
	if config.Listener != nil {
		running.address = config.Listener.Addr().String()
		running.goroutines.Go(func() { running.serveNodes(config) })
	}
	for scheduler, address := range config.Schedulers {
		connection, err := self.Transport.Dial(address)
		if err != nil {
			return fmt.Errorf("--schedulers: %w", err)
		}
		running.goroutines.Go(func() { running.maintainStream(scheduler, connection) })
	}
	tick := func(now time.Duration) {
		running.manager.RecordStoreState(config.IsStoreReachable == nil || config.IsStoreReachable())
		running.manager.Tick(now)
	}
	running.goroutines.Go(func() { stream.RunTicker(lifetime, func() { running.update(tick) }) })
	self.SetReadinessCheck(running.checkReadiness)
	<-ctx.Done()
	running.drain()
	return nil
}

func newWorker(lifetime context.Context, self *node.Node, config Config) *worker {
	created := &worker{
		node: self, executor: config.Executor, startedAt: time.Now(), lifetime: lifetime,
		outboxes: make([]*stream.Outbox[claim.Report], len(config.Schedulers)), jobs: map[claim.ID]*job{},
		remuxFaults: make([]string, len(config.Schedulers)),
		parts:       parts.NewExchange(config.Peers, config.FindNextHop),
		stalls:      config.Stalls,
		scanResults: map[*claim.ScanDemand]chan<- claim.ScanResult{}, unclaimedScans: map[segment.TitleVersion]bool{},
		peers: peerList{onChange: config.OnPeers, byScheduler: map[int]*schedulerPeers{}},
	}
	created.manager = slots.NewManager(slots.Config{
		Name: self.Name, SlotCount: config.Slots, CoreCount: config.Cores,
		SchedulerCount: len(config.Schedulers), Settings: config.Settings,
	}, created)
	metrics := promauto.With(self.Metrics)
	created.stageSeconds = stage.NewHistogram("playhead_worker_stage_seconds",
		"Time that a must claim spends in a stage, up to its first segment.", stage.Queue, stage.Publish)
	self.Metrics.MustRegister(created.stageSeconds)
	encodesStarted := metrics.NewCounterVec(
		prometheus.CounterOpts{Name: "playhead_encodes_started_total", Help: "Segment encodes started."}, []string{"tier"})
	for tier := range created.encodesStarted {
		created.encodesStarted[tier] = encodesStarted.WithLabelValues(demand.Tier(tier).String())
	}
	created.partsStarted = metrics.NewCounter(
		prometheus.CounterOpts{Name: "playhead_parts_started_total", Help: "Encodes started for parts of split segments."})
	created.joinsStarted = metrics.NewCounter(
		prometheus.CounterOpts{Name: "playhead_joins_started_total", Help: "Joins started for split segments."})
	metrics.NewGauge(prometheus.GaugeOpts{Name: "playhead_worker_slots", Help: "Concurrent encodes offered."}).
		Set(float64(config.Slots))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "playhead_worker_busy_slots", Help: "Slots that hold a claim."},
		func() (count float64) {
			created.update(func(time.Duration) { count = float64(created.manager.CountBusySlots()) })
			return count
		})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "playhead_worker_remux_share", Help: "Slot share of remuxes and scans."},
		func() (share float64) {
			created.update(func(time.Duration) { share = created.remuxShare })
			return share
		})
	return created
}

// update calls the manager under the mutex.
func (w *worker) update(callManager func(now time.Duration)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	callManager(time.Since(w.startedAt))
}

func (w *worker) checkReadiness() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.manager.IsRegistered() {
		return errors.New("no scheduler is reachable")
	}
	return nil
}

func (w *worker) drain() {
	w.isDraining.Store(true)
	w.update(w.manager.Drain)
	ctx, cancel := context.WithTimeout(w.lifetime, drainTimeout)
	defer cancel()
	stream.RunTicker(ctx, func() {
		w.update(func(time.Duration) {
			if w.manager.IsIdle() {
				cancel()
			}
		})
	})
}
