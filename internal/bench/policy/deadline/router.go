package deadline

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/rendezvous"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/scheduler/ledger"
	"github.com/dimora/playhead/internal/scheduler/schedulerclient"
)

// heartbeatInterval is the period at which gateways and schedulers exchange their states.
const heartbeatInterval = 100 * time.Millisecond

// router is schedulerclient.Router in virtual time. It implements viewer.Sink.
type router struct {
	*simulator.Loop
	id dispatch.GatewayID
	// schedulerStates is indexed by scheduler.
	schedulerStates []schedulerState
	demands         map[demand.ID]*routedDemand
	sessionStates   schedulerclient.SessionStates
	isDead          bool
}

// schedulerState is zero for an unreachable scheduler.
type schedulerState struct {
	scheduler    *scheduler
	backpressure demand.Backpressure
	balance      ledger.Balance
}

type routedDemand struct {
	demand.Demand
	statedAt time.Duration
	owner    *scheduler
}

func newRouter(loop *simulator.Loop, id dispatch.GatewayID, schedulerCount int) *router {
	r := &router{
		Loop: loop, id: id, schedulerStates: make([]schedulerState, schedulerCount),
		demands: map[demand.ID]*routedDemand{}, sessionStates: schedulerclient.SessionStates{},
	}
	loop.RunEvery(0, heartbeatInterval, func() bool {
		r.sendStates()
		return !r.isDead
	})
	loop.RunEvery(0, schedulerclient.SessionSweepInterval, func() bool {
		r.sessionStates.RemoveUnused()
		return !r.isDead
	})
	return r
}

func (r *router) close() {
	for _, state := range r.schedulerStates {
		r.sendInput(state.scheduler, func(now time.Duration) { state.scheduler.core.RemoveGateway(now, r.id) })
	}
	clear(r.schedulerStates)
	r.isDead = true
}

func (r *router) sendInput(receiver *scheduler, input func(now time.Duration)) {
	if receiver != nil && !r.isDead {
		receiver.sendInput(r.Loop, input)
	}
}

func (r *router) sendStates() {
	for _, receiver := range r.schedulerStates {
		state := ledger.GatewayState{AdmissionRate: math.Inf(1)}
		for _, other := range r.schedulerStates {
			if other.scheduler != nil && other.scheduler != receiver.scheduler {
				state.Balances = append(state.Balances, other.balance)
			}
		}
		r.sendInput(receiver.scheduler, func(time.Duration) { receiver.scheduler.core.SetGatewayState(r.id, state) })
	}
}

func (r *router) applySchedulerState(index int, state schedulerState) {
	hasChanged := r.schedulerStates[index].scheduler != state.scheduler
	if r.schedulerStates[index] = state; !hasChanged {
		return
	}
	r.sendStates()
	for _, id := range slices.Sorted(maps.Keys(r.demands)) {
		if routed := r.demands[id]; routed.owner != r.findOwner(routed.Title.TitleHash).scheduler {
			r.sendDemand(id, routed)
		}
	}
}

func (r *router) findOwner(titleHash uint64) *schedulerState {
	owner, highestWeight := &r.schedulerStates[0], uint64(0)
	for index := range r.schedulerStates {
		if candidate := &r.schedulerStates[index]; candidate.scheduler != nil {
			if weight := rendezvous.ComputeWeight(candidate.scheduler.nameHash, titleHash); weight >= highestWeight {
				owner, highestWeight = candidate, weight
			}
		}
	}
	return owner
}

func (r *router) SetDemand(id demand.ID, stated demand.Demand) {
	routed := r.demands[id]
	if routed == nil {
		routed = &routedDemand{}
		r.demands[id] = routed
		r.sessionStates.AddDemands(stated.Session.ID, 1)
	}
	routed.Demand, routed.statedAt = stated, r.Now()-stated.Age
	if previous := routed.owner; previous != r.findOwner(stated.Title.TitleHash).scheduler {
		routed.owner = nil
		r.sendInput(previous, func(now time.Duration) { previous.core.WithdrawDemand(now, r.id, id) })
	}
	r.sendDemand(id, routed)
}

func (r *router) sendDemand(id demand.ID, routed *routedDemand) {
	previous, owner, stated := routed.owner, r.findOwner(routed.Title.TitleHash).scheduler, routed.Demand
	if routed.owner = owner; previous != owner {
		r.sendInput(previous, func(now time.Duration) { previous.core.HandOverDemand(now, r.id, id) })
	}
	stated.Age, stated.Session.State = r.Now()-routed.statedAt, r.sessionStates.GetState(stated.Session.ID)
	r.sendInput(owner, func(now time.Duration) { owner.core.SetDemand(now, r.id, id, stated) })
}

func (r *router) WithdrawDemand(id demand.ID) {
	if routed := r.demands[id]; routed != nil {
		delete(r.demands, id)
		r.sessionStates.AddDemands(routed.Session.ID, -1)
		r.sendInput(routed.owner, func(now time.Duration) { routed.owner.core.WithdrawDemand(now, r.id, id) })
	}
}
