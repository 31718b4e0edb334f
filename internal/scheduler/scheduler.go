// Package scheduler is the role that decides which segment is encoded next. It
// connects the deterministic core in package dispatch to gateways, workers and the store.
package scheduler

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/rpc/stream"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// registrationPeriod delays demand after a start until all workers have
	// reconnected and restated their claims. It exceeds the backoff of rpc.Transport.Dial.
	registrationPeriod = 350 * time.Millisecond
	// drainPeriod is the time in which gateways move their demand off a scheduler that is stopping.
	drainPeriod     = 300 * time.Millisecond
	maxQueuedInputs = 4096
	inputsPerUpdate = 64
	// defaultGCPercent trades memory for fewer collections, which cause the tail of the claim latency.
	defaultGCPercent = 400
	// maxStoreOutageTicks is the time without the store after which the scheduler refuses demand.
	maxStoreOutageTicks = int(300 * time.Millisecond / claim.TickInterval)
	// maxWatchOutageTicks is the same for the store's events. It exceeds a move of the watch to another node.
	maxWatchOutageTicks = int(1500 * time.Millisecond / claim.TickInterval)
)

// Watcher is the part of storeclient.Watcher that the scheduler uses.
type Watcher interface {
	Subscribe(title segment.TitleVersion)
	Unsubscribe(title segment.TitleVersion)
	IsCurrent() bool
	Close()
}

// Store is the part of storeclient.Client that the scheduler polls. No method blocks.
type Store interface {
	GetBackpressure() demand.Backpressure
	GetPublishCapacity() model.PublishCapacity
	CheckReadiness() error
}

// Config configures a scheduler.
type Config struct {
	// Listener accepts gateways and workers. Run closes it.
	Listener net.Listener
	Store    Store
	// NewWatcher follows storeclient.Client.NewWatcher.
	NewWatcher func(onEvent func(model.Event)) Watcher
	// BackgroundBytesPerSecond is dispatch.Config.BackgroundBytesPerSecond.
	BackgroundBytesPerSecond int64
}

// server implements the scheduler's gRPC services and dispatch.Effects.
type server struct {
	schedulerpb.UnimplementedDemandServiceServer
	schedulerpb.UnimplementedClaimServiceServer
	schedulerpb.UnimplementedInspectionServiceServer
	Watcher
	node      *node.Node
	store     Store
	startedAt time.Time
	// lifetime ends after the drain.
	lifetime context.Context
	inputs   chan func(now time.Duration)

	mutex      sync.Mutex
	dispatcher *dispatch.Dispatcher
	gateways   map[dispatch.GatewayID]*gateway
	workers    map[dispatch.WorkerID]*workerStream
	// workerAddresses holds the number of listed streams of each worker address.
	workerAddresses           map[string]int
	gatewayNodes, workerNodes nodeTable
	audiences                 map[string]reportedAudience
	relay                     admissionRelay
	// externalHost is the first address of this machine, other than loopback, that a node has dialled.
	externalHost string
	// unflushedGateways lists the gateways that have unsent session states.
	unflushedGateways []*gateway
	// connectionCount numbers the streams of gateways and workers.
	connectionCount                    uint64
	isDraining                         bool
	storeErr                           error
	storeOutageTicks, watchOutageTicks int
	// isAccepting is the result of checkAcceptanceLocked at the last tick.
	isAccepting bool
}

// Run serves one scheduler until ctx is done, and then hands its demand over to the others.
func Run(ctx context.Context, self *node.Node, config Config) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(defaultGCPercent)
	}
	lifetime, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	scheduler := &server{
		lifetime: lifetime, inputs: make(chan func(time.Duration), maxQueuedInputs),
		node: self, store: config.Store, startedAt: time.Now(),
		gatewayNodes: nodeTable{}, workerNodes: nodeTable{}, workerAddresses: map[string]int{},
		audiences: map[string]reportedAudience{},
		gateways:  map[dispatch.GatewayID]*gateway{}, workers: map[dispatch.WorkerID]*workerStream{},
	}
	scheduler.dispatcher = dispatch.New(
		dispatch.Config{FirstClaimID: claim.ID(rand.Uint64()), BackgroundBytesPerSecond: config.BackgroundBytesPerSecond}, scheduler)
	scheduler.Watcher = config.NewWatcher(func(event model.Event) {
		if event.Kind == model.EventReset {
			scheduler.enqueueInput(func(now time.Duration) { scheduler.dispatcher.ResetReadiness(now) })
		} else if event.Kind != model.EventSeries {
			scheduler.enqueueInput(func(now time.Duration) { scheduler.dispatcher.ApplyStoreEvent(now, event) })
		}
	})
	defer scheduler.Close()
	defer stopServing()
	scheduler.registerMetrics()
	self.SetReadinessCheck(func() error { return readLocked(scheduler, scheduler.checkAcceptanceLocked) })

	grpcServer := self.Transport.NewServer()
	schedulerpb.RegisterDemandServiceServer(grpcServer, scheduler)
	schedulerpb.RegisterClaimServiceServer(grpcServer, scheduler)
	schedulerpb.RegisterInspectionServiceServer(grpcServer, scheduler)
	defer context.AfterFunc(ctx, func() {
		scheduler.update(scheduler.startDrainLocked)
		time.AfterFunc(drainPeriod, stopServing)
	})()
	go scheduler.applyInputs()
	go scheduler.sampleInputDelays()
	go stream.RunTicker(lifetime, scheduler.tick)
	return rpc.Serve(lifetime, grpcServer, config.Listener)
}

// update applies one batch of inputs under the mutex, and sends the resulting messages.
func (s *server) update(applyInputs func(now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Since(s.startedAt)
	applyInputs(now)
	s.dispatcher.Flush(now)
	s.flushSessionStatesLocked()
}

// enqueueInput is update without the wait, for inputs that come from many goroutines
// or at a high rate. A thousand goroutines that contend for the mutex form a convoy.
func (s *server) enqueueInput(input func(now time.Duration)) {
	select {
	case s.inputs <- input:
	case <-s.lifetime.Done():
	}
}

func (s *server) applyInputs() {
	for {
		select {
		case first := <-s.inputs:
			s.update(func(now time.Duration) {
				first(now)
				for range min(len(s.inputs), inputsPerUpdate) {
					(<-s.inputs)(now)
				}
			})
		case <-s.lifetime.Done():
			return
		}
	}
}

func (s *server) sampleInputDelays() {
	for s.lifetime.Err() == nil {
		dueAt := time.Since(s.startedAt) + claim.TickInterval
		time.Sleep(claim.TickInterval)
		s.enqueueInput(func(now time.Duration) { s.dispatcher.AddDelaySample(max(now-dueAt, 0)) })
	}
}

func readLocked[Value any](s *server, read func() Value) Value {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return read()
}

func (s *server) tick() {
	backpressure, capacity, storeErr := s.store.GetBackpressure(), s.store.GetPublishCapacity(), s.store.CheckReadiness()
	isWatchCurrent := s.IsCurrent()
	s.update(func(now time.Duration) {
		if s.watchOutageTicks++; isWatchCurrent {
			s.watchOutageTicks = 0
		}
		s.storeOutageTicks++
		if s.storeErr = storeErr; storeErr == nil {
			s.storeOutageTicks = 0
		}
		s.closeSilentGatewaysLocked()
		s.updateRelayLocked(now)
		s.dispatcher.SetStoreBackpressure(backpressure)
		s.dispatcher.SetStoreCapacity(capacity)
		s.dispatcher.Tick(now)
		s.updateWorkerAddressesLocked()
		s.isAccepting = s.checkAcceptanceLocked() == nil
	})
}

// checkAcceptanceLocked returns why gateways should prefer another scheduler, or nil.
func (s *server) checkAcceptanceLocked() error {
	switch {
	case s.isDraining:
		return errors.New("the scheduler is shutting down")
	case s.dispatcher.CountSlots() == 0 && !s.dispatcher.IsWaitingForStore():
		return errors.New("no worker takes claims")
	case s.storeOutageTicks > maxStoreOutageTicks:
		return fmt.Errorf("the store is not ready: %w", s.storeErr)
	case s.watchOutageTicks > maxWatchOutageTicks:
		return errors.New("no store node sends its events")
	}
	return nil
}
