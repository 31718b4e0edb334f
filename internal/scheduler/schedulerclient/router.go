// Package schedulerclient sends a gateway's demand to the schedulers.
package schedulerclient

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/buildinfo"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/rendezvous"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

// Config configures a Router.
type Config struct {
	GatewayName string
	// Addresses lists every scheduler, in any order.
	Addresses []string
	Transport rpc.Transport
	Logger    *slog.Logger
	// OnFailure receives each failed segment or probe, with an error that
	// carries a problem.Code. It is called without any lock held.
	OnFailure func(key segment.Key, err error)
	// OnWorkers, if set, receives the addresses of the workers of all answering schedulers, with duplicates. It
	// must not block. It is not called when the last scheduler fails, so the list outlasts the schedulers.
	OnWorkers func(addresses []string)
	// OnGateways, if set, receives GatewayName and the names of all gateways, with duplicates, from each ExchangeReports.
	OnGateways func(ownName string, names []string)
	// OnPlayingSessions, if set, receives the arguments of AnnounceSession on other gateways. It is called without any lock held.
	// After a connection to a scheduler, it first receives those of the last minutes, also of an earlier process.
	OnPlayingSessions func(sessionIDs []uint64)
	// ReportRemuxes, if set, returns this gateway's part of OnPeerRemuxes on the others. It must not block or call the Router.
	ReportRemuxes func() (demand.Usage, demand.CapacityEstimate)
	// OnPeerRemuxes, if set, receives the total usage of the other gateways with each heartbeat, and the estimate of any gateway.
	// It must not block or call the Router.
	OnPeerRemuxes func(demand.Usage, demand.CapacityEstimate)
	// GetAdmissionRate, if set, returns the sessions per second that all schedulers together may admit
	// through this gateway, or +Inf. It must not block or call the Router.
	GetAdmissionRate func() float64
	// GetOwnDelay, if set, returns the time for which a message waits for the gateway's CPU. It must not block.
	GetOwnDelay func() time.Duration
}

// Router keeps each demand stated on the live scheduler that owns its title, and
// restates it elsewhere when that scheduler fails. No method waits for the network.
type Router struct {
	nodeState  atomic.Pointer[schedulerpb.NodeState]
	config     Config
	schedulers []*scheduler
	createdAt  time.Time

	mutex    sync.Mutex
	demands  map[demand.ID]*routedDemand
	sessions SessionStates
	// waitStarts has an entry for each session whose state is demand.Waiting.
	waitStarts map[demand.ID]time.Time
	deferred   deferredSessions
	// announcedIDs holds the arguments of AnnounceSession in the last sweep intervals, the latest first.
	announcedIDs [3][]uint64
}

type routedDemand struct {
	demand.Demand
	statedAt time.Time
	// owner is nil while no scheduler is reachable, and while isDeferred.
	owner      *scheduler
	isDeferred bool
	// isRerouted means that the set of available schedulers has changed since the demand was stated.
	isRerouted bool
}

func (d *routedDemand) isRepeatedBy(next *demand.Demand) bool {
	return d.Position == next.Position && d.Rate == next.Rate && d.Title == next.Title && d.Session.Stage == next.Session.Stage &&
		slices.Equal(d.Tracks, next.Tracks) && slices.Equal(d.Windows, next.Windows)
}

// NewRouter returns a router that sends nothing until Run is called.
func NewRouter(config Config) (*Router, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("--schedulers lists no address")
	}
	router := &Router{
		config: config, createdAt: time.Now(),
		demands: map[demand.ID]*routedDemand{}, sessions: SessionStates{}, waitStarts: map[demand.ID]time.Time{},
		deferred: deferredSessions{demandIDs: map[demand.ID][]demand.ID{}},
	}
	for _, address := range config.Addresses {
		connection, err := config.Transport.Dial(address)
		if err != nil {
			return nil, err
		}
		router.schedulers = append(router.schedulers, &scheduler{
			router: router, address: address, connection: connection,
			changedIDs: map[demand.ID]bool{}, workerAddresses: map[string]bool{}, hasChanges: wait.NewSignal(),
		})
	}
	return router, nil
}

// Run maintains a stream to every scheduler until ctx is done.
func (r *Router) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, scheduler := range r.schedulers {
		group.Go(func() { scheduler.run(ctx) })
	}
	for wait.Sleep(ctx, SessionSweepInterval) == nil {
		r.mutex.Lock()
		r.sessions.RemoveUnused()
		r.announcedIDs = [...][]uint64{nil, r.announcedIDs[0], r.announcedIDs[1]}
		r.mutex.Unlock()
	}
	group.Wait()
}

// ReportState sets what the gateway tells every scheduler about itself from now on.
func (r *Router) ReportState(fault string, isDraining bool) {
	r.nodeState.Store(
		&schedulerpb.NodeState{Version: buildinfo.GetVersion(), Fault: strings.ToValidUTF8(fault, "?"), IsDraining: isDraining})
	for _, scheduler := range r.schedulers {
		scheduler.hasChanges.Notify()
	}
}

// SetDemand states or replaces the demand with the given id.
func (r *Router) SetDemand(id demand.ID, stated demand.Demand) {
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	routed := r.demands[id]
	if routed == nil {
		routed = &routedDemand{}
		r.demands[id] = routed
		r.sessions.AddDemands(stated.Session.ID, 1)
	} else if routed.isRepeatedBy(&stated) &&
		(r.sessions.GetState(stated.Session.ID) == demand.Waiting || routed.owner.isCongestedLocked()) {
		return // Demand does not expire on a scheduler, so waiting and stalled sessions need not cost it anything.
	}
	routed.Demand, routed.statedAt, routed.isRerouted = stated, now.Add(-stated.Age), false
	routed.isDeferred = r.deferDemandLocked(id, routed)
	routed.owner.markChangedLocked(id)
	r.assignOwnerLocked(id, routed)
}

// WithdrawDemand removes the demand with the given id, if there is one.
func (r *Router) WithdrawDemand(id demand.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if routed := r.demands[id]; routed != nil {
		routed.owner.markChangedLocked(id)
		delete(r.demands, id)
		r.deferred.removeDemand(routed.Session.ID, id)
		r.sessions.AddDemands(routed.Session.ID, -1)
		r.updateWaitStartLocked(routed.Session.ID)
	}
}

// AnnounceSession tells the other gateways that session sessionID plays. One scheduler relays that, and all retain it.
func (r *Router) AnnounceSession(sessionID demand.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.announcedIDs[0] = append(r.announcedIDs[0], uint64(sessionID))
	owner := r.findOwnerLocked(uint64(sessionID))
	for _, scheduler := range r.schedulers {
		if scheduler == owner {
			scheduler.playingSessionIDs = append(scheduler.playingSessionIDs, uint64(sessionID))
		} else if scheduler.availability != unreachable {
			scheduler.retainedSessionIDs = append(scheduler.retainedSessionIDs, uint64(sessionID))
		}
	}
}

// GetBackpressure returns the latest backpressure of the scheduler that owns the
// title. Every tier is busy while no scheduler accepts demand.
func (r *Router) GetBackpressure(titleHash uint64) demand.Backpressure {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if owner := r.findOwnerLocked(titleHash); owner != nil && owner.availability == accepting {
		return owner.backpressure.ResolveForTitle(titleHash)
	}
	return demand.Backpressure{IsBusy: [demand.TierCount]bool{true, true, true}, RetryAfter: time.Second}
}

// GetSessionWait returns the time for which the session has waited for admission.
func (r *Router) GetSessionWait(sessionID demand.ID) (wait time.Duration, isWaiting bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if start, isWaiting := r.waitStarts[sessionID]; isWaiting {
		return time.Since(start), true
	}
	return 0, false
}

func (r *Router) applySessionStates(states map[uint64]uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for sessionID, state := range states {
		r.sessions.SetState(demand.ID(sessionID), demand.SessionState(state))
		r.updateWaitStartLocked(demand.ID(sessionID))
		r.forwardSessionLocked(demand.ID(sessionID))
	}
}

func (r *Router) updateWaitStartLocked(sessionID demand.ID) {
	if r.sessions.GetState(sessionID) != demand.Waiting {
		delete(r.waitStarts, sessionID)
	} else if _, wasWaiting := r.waitStarts[sessionID]; !wasWaiting {
		r.waitStarts[sessionID] = time.Now()
	}
}

// HasReachableScheduler reports whether any scheduler answers, even if it refuses demand.
func (r *Router) HasReachableScheduler() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.findOwnerLocked(0) != nil
}

// HasAcceptingScheduler reports whether any scheduler accepts demand.
func (r *Router) HasAcceptingScheduler() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owner := r.findOwnerLocked(0)
	return owner != nil && owner.availability == accepting
}

func (r *Router) findOwnerLocked(titleHash uint64) *scheduler {
	var owner *scheduler
	var highestWeight uint64
	highestAvailability := refusing
	for _, scheduler := range r.schedulers {
		weight := rendezvous.ComputeWeight(scheduler.nameHash, titleHash)
		if scheduler.availability > highestAvailability || scheduler.availability == highestAvailability && weight >= highestWeight {
			owner, highestWeight, highestAvailability = scheduler, weight, scheduler.availability
		}
	}
	return owner
}

func (r *Router) assignOwnerLocked(id demand.ID, routed *routedDemand) {
	if owner := r.findOwnerLocked(routed.Title.TitleHash); owner != routed.owner && !routed.isDeferred {
		routed.owner.markChangedLocked(id)
		owner.markChangedLocked(id)
		routed.owner = owner
	}
}

// setAvailabilityLocked records the state of changed, and moves the demand that this affects.
func (r *Router) setAvailabilityLocked(changed *scheduler, state availability) {
	if changed.availability == state {
		return
	}
	if changed.availability == unreachable { // It may have restarted.
		changed.retainedSessionIDs = slices.Concat(r.announcedIDs[:]...)
	}
	changed.availability = state
	r.config.Logger.Info("scheduler state changed",
		"address", changed.address, "is_reachable", state != unreachable, "is_accepting", state == accepting)
	for _, scheduler := range r.schedulers {
		scheduler.isStateDue.Store(true)
	}
	for id, routed := range r.demands {
		routed.isRerouted = true
		r.assignOwnerLocked(id, routed)
	}
}

// publishWorkersLocked calls OnWorkers if hasChanges, or if a scheduler has become silent or has resumed. The longer timeout
// of a congested scheduler does not apply, because one in a lost zone would keep the workers of that zone listed.
func (r *Router) publishWorkersLocked(hasChanges bool) {
	hasOtherListers := false
	for _, scheduler := range r.schedulers {
		listsWorkers := scheduler.availability != unreachable && scheduler.missedHeartbeats.Load() <= maxMissedHeartbeats
		hasOtherListers, scheduler.listsWorkers = hasOtherListers || listsWorkers != scheduler.listsWorkers, listsWorkers
	}
	if !hasChanges && !hasOtherListers || r.config.OnWorkers == nil {
		return
	}
	var addresses []string
	for _, scheduler := range r.schedulers {
		if scheduler.listsWorkers {
			addresses = slices.AppendSeq(addresses, maps.Keys(scheduler.workerAddresses))
		}
	}
	if hasChanges || len(addresses) > 0 {
		r.config.OnWorkers(addresses)
	}
}
