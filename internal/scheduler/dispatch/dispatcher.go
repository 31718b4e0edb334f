// Package dispatch is the core of a scheduler. It merges viewers' demand
// and hands out claims in least-slack order. docs/scheduling.md explains the policy.
//
// Dispatcher is a deterministic state machine with no I/O, goroutines or clock.
// Each now parameter is the time since an arbitrary origin, and never decreases.
// After one or more inputs, the caller calls Flush.
package dispatch

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/scheduler/ledger"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
	"github.com/dimora/playhead/internal/scheduler/tuning"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// GatewayID identifies one connection from a gateway.
type GatewayID = ledger.GatewayID

// WorkerID identifies one connection from a worker.
type WorkerID uint64

// Config configures a Dispatcher.
type Config struct {
	// FirstClaimID starts the sequence of claim IDs. The sequences of different
	// schedulers, and of restarts of one scheduler, must not overlap.
	FirstClaimID claim.ID
	// BackgroundBytesPerSecond bounds the background output of all schedulers together. Zero is no bound.
	BackgroundBytesPerSecond int64
	// Tuning must be valid. Nil selects the defaults.
	Tuning *tuning.Tuning
}

// Effects receives a Dispatcher's decisions. Its methods must not call the Dispatcher.
type Effects interface {
	// SendAssignment sends assignment, which the callee owns. Messages to one worker stay in order.
	SendAssignment(worker WorkerID, assignment claim.Assignment)
	// SendFailure tells a gateway that a segment which it demands has failed.
	SendFailure(gateway GatewayID, key segment.Key, err error)
	// SendSessionState tells a gateway the state of a session for which it has stated another.
	SendSessionState(gateway GatewayID, sessionID demand.ID, state demand.SessionState)
	// Subscribe starts the store events of title, of which the first is a snapshot.
	Subscribe(title segment.TitleVersion)
	// Unsubscribe ends the store events of title.
	Unsubscribe(title segment.TitleVersion)
}

// environment is what all parts of a Dispatcher share.
type environment struct {
	config  Config
	tuning  *tuning.Tuning
	effects Effects
	now     time.Duration
	// storeOverloadedUntil outlasts the store's refusal of soon work, while the queued publishes complete.
	storeOverloadedUntil time.Duration
	// slotCount is the number of slots that took claims at the last tick.
	slotCount int
	// reachedSlotCount also counts the slots of responsive workers that took none.
	reachedSlotCount int
	// mustSlotCount is the number of slots whose work cannot be preempted, and probeCount that of the scheduler's probes.
	mustSlotCount, probeCount int
	// stalledProbeCount is the part of probeCount that has waited for its source for long, and so uses no CPU time.
	stalledProbeCount int
	// remuxSlots is the part of slotCount that remuxes use.
	remuxSlots        float64
	storeBackpressure demand.Backpressure
	storeQueueDelay   time.Duration
	costs             costModel
	statistics        statistics
	ledger            *ledger.Ledger
	damages           damageList
	// hasScanChanges means that a scan can need a claim or an answer.
	hasScanChanges bool
}

// Dispatcher passes the inputs of one scheduler to its parts. It is not safe for concurrent use.
type Dispatcher struct {
	*environment
	// Each part uses only those before it.
	sessions *sessionTable
	titles   *titleTable
	pool     *workerPool
	planner  *claimPlanner
	leases   *leaseTable
	queue    *workQueue
	scans    *scanQueue

	viewers map[GatewayID]map[demand.ID]*viewer
	// silenceChecks holds the viewers by the time from which they can be silent.
	silenceChecks timeheap.Heap[*viewer]
	// storeRate has no sample while the store knows no limit.
	storeRate average.Moving
	// hasCalibratedCharges means that every session has been charged since the first video encode was timed.
	hasCalibratedCharges bool

	saturation saturationDetector
}

// New returns a dispatcher without demand or workers.
func New(config Config, effects Effects) *Dispatcher {
	tuned := cmp.Or(config.Tuning, tuning.NewDefault())
	shared := &environment{config: config, tuning: tuned, effects: effects, costs: newCostModel()}
	shared.ledger = ledger.New(uint64(config.FirstClaimID), tuned)
	d := &Dispatcher{environment: shared, viewers: map[GatewayID]map[demand.ID]*viewer{}}
	d.sessions = &sessionTable{environment: shared, byID: map[demand.ID]*session{}, requesters: map[uint64]*requesterSet{}}
	d.titles = &titleTable{environment: shared, byVersion: map[segment.TitleVersion]*title{}}
	d.pool = &workerPool{environment: shared, workers: map[WorkerID]*worker{}}
	d.planner = &claimPlanner{environment: shared, pool: d.pool, waitTarget: tuned.MinWaitTarget, waitWeight: tuned.IdleWaitWeight}
	d.planner.queueSlack.Mean = float64(-tuned.UsualLag)
	d.leases = &leaseTable{environment: shared, titles: d.titles, pool: d.pool, planner: d.planner,
		nextClaimID: config.FirstClaimID}
	d.queue = &workQueue{
		environment: shared, titles: d.titles, pool: d.pool, planner: d.planner, leases: d.leases,
		background: backgroundState{schedulerCount: 1},
	}
	d.scans = &scanQueue{environment: shared, titles: d.titles, pool: d.pool, leases: d.leases}
	return d
}

// SetDemand states or replaces a demand.
func (d *Dispatcher) SetDemand(now time.Duration, gateway GatewayID, id demand.ID, stated demand.Demand) {
	d.now = now
	d.ensureGateway(gateway)
	current := d.viewers[gateway][id]
	if current == nil {
		current = newViewer(gateway, d.tuning)
		d.viewers[gateway][id] = current
	}
	d.sessions.updateSession(current, stated)
	d.restateViewer(current, stated)
}

// removal is the reason for which a demand ends.
type removal int

const (
	withdrawn removal = iota
	movedToScheduler
	gatewayLost
)

// WithdrawDemand removes a demand and cancels the work that only it needed.
func (d *Dispatcher) WithdrawDemand(now time.Duration, gateway GatewayID, id demand.ID) {
	d.removeDemand(now, gateway, id, withdrawn)
}

// HandOverDemand removes a demand that continues on another scheduler. The segments that are being encoded for it are finished.
func (d *Dispatcher) HandOverDemand(now time.Duration, gateway GatewayID, id demand.ID) {
	d.removeDemand(now, gateway, id, movedToScheduler)
}

func (d *Dispatcher) removeDemand(now time.Duration, gateway GatewayID, id demand.ID, reason removal) {
	d.now = now
	if current := d.viewers[gateway][id]; current != nil {
		delete(d.viewers[gateway], id)
		current.silenceNode.Remove()
		current.isHandedOver = reason != withdrawn
		d.detachViewer(current)
		d.sessions.leaveSession(current, reason == gatewayLost)
	}
}

// SetGatewayState applies a heartbeat of gateway.
func (d *Dispatcher) SetGatewayState(gateway GatewayID, state ledger.GatewayState) {
	d.ensureGateway(gateway)
	d.ledger.SetGatewayState(gateway, state)
}

func (d *Dispatcher) ensureGateway(gateway GatewayID) {
	if d.viewers[gateway] == nil {
		d.viewers[gateway] = map[demand.ID]*viewer{}
		d.sessions.sendOrphanedAdmissions(gateway)
	}
}

// RemoveGateway removes all demand of gateway, which is expected to return through another.
func (d *Dispatcher) RemoveGateway(now time.Duration, gateway GatewayID) {
	for _, id := range slices.Sorted(maps.Keys(d.viewers[gateway])) {
		d.removeDemand(now, gateway, id, gatewayLost)
	}
	delete(d.viewers, gateway)
	d.ledger.RemoveGateway(gateway)
	d.broadcastOrphanedAdmissions()
}

// broadcastOrphanedAdmissions is repeated, because a scheduler that sees such a session first reports that it waits.
func (d *Dispatcher) broadcastOrphanedAdmissions() {
	for _, gateway := range slices.Sorted(maps.Keys(d.viewers)) {
		d.sessions.sendOrphanedAdmissions(gateway)
	}
}

// BuildBalance returns what gateways relay to the other schedulers.
func (d *Dispatcher) BuildBalance() ledger.Balance {
	return d.ledger.BuildBalance()
}

// GetSums returns the charges of the scheduler's sessions.
func (d *Dispatcher) GetSums() ledger.Sums { return d.ledger.GetSums() }

// SetStoreCapacity must be called before each Tick, unless the store has no limit.
func (d *Dispatcher) SetStoreCapacity(capacity model.PublishCapacity) {
	if d.storeRate.AddSample(capacity.BytesPerSecond, float64(time.Second/claim.TickInterval)); capacity.BytesPerSecond == 0 {
		d.storeRate = average.Moving{}
	}
	d.ledger.AccrueOutputCredit(d.getStoreRate(), capacity.IsLimit())
	d.storeQueueDelay = capacity.QueueDelay
}

// canPublishFarWork reports whether the store can take the output of work that has slack. The credit alone
// misses what was claimed before the store's rate was known, or before it fell.
func (e *environment) canPublishFarWork() bool {
	const maxStoreQueueDelay = time.Second
	return e.ledger.HasOutputCredit() && e.storeQueueDelay < maxStoreQueueDelay
}

func (d *Dispatcher) getStoreRate() float64 {
	return cmp.Or(d.tuning.StoreUtilization*d.storeRate.Mean, math.Inf(1))
}

// SetStoreBackpressure sets the tiers that the store refuses.
func (d *Dispatcher) SetStoreBackpressure(backpressure demand.Backpressure) {
	if d.storeBackpressure = backpressure; backpressure.IsBusy[demand.Soon] {
		d.storeOverloadedUntil = d.now + demand.MustDeadline
	} else if problem.GetCode(d.statistics.lastFailure) == problem.StoreFull {
		d.statistics.lastFailure = nil // Space has been freed.
	}
}

// Tick must be called every claim.TickInterval.
func (d *Dispatcher) Tick(now time.Duration) {
	d.now, d.hasScanChanges = now, true
	d.leases.checkWorkers()
	d.pool.expireQuarantines()
	d.planner.updateWaitWeight(d.queue.measureSlack())
	d.queue.accrueBackgroundBudgets()
	d.sessions.expireSessions()
	d.detectSilentViewers()
	d.calibrateCharges()
	slotCount := d.slotCount
	if d.ledger.IsStoreSaturated() {
		slotCount = d.reachedSlotCount // Workers that wait for the store are not scarce.
	}
	d.ledger.Tick(ledger.Conditions{
		Capacity:          ledger.Load{ledger.Workers: float64(slotCount) - d.remuxSlots, ledger.Store: d.getStoreRate()},
		SegmentCost:       time.Duration(d.costs.getUnitCost() * (1 - d.costs.remuxShare.Mean)),
		IsLagging:         d.planner.isLagging(),
		HasQueuedMustWork: d.queue.hasQueuedLongerThan(demand.MustDeadline / 3),
		IdleSlotCount:     d.pool.countIdleSlots(),
		OverrunSlots:      d.costs.overrun.getSlots(now),
	})
	d.queue.detectOverload()
	d.detectSaturation()
	d.expireTitles()
	if d.statistics.rotateBuckets(now) {
		d.broadcastOrphanedAdmissions()
		d.withdrawEndedPasses()
		d.queue.background.updateWaitingTitles(now-d.tuning.MaxUnrefusedWait, d.statistics.countBackgroundClaims(acceptedBuckets))
	}
}

// Flush pushes queued work to the slots that are free or that it preempts, and sends all pending messages.
func (d *Dispatcher) Flush(now time.Duration) {
	d.now = now
	d.applySessionChanges()
	d.rescanTitles()
	d.leases.pushRetries()
	d.scans.pushClaims()
	d.queue.pushClaims()
	for len(d.pool.unflushed) > 0 {
		last := len(d.pool.unflushed) - 1
		receiver := d.pool.unflushed[last]
		d.pool.unflushed = d.pool.unflushed[:last]
		if receiver.hasUnsentAssignment {
			d.sendAssignment(receiver)
		}
	}
}

// CountSlots returns the number of slots on responsive workers, as of the last tick.
func (d *Dispatcher) CountSlots() int { return d.slotCount }

// CountReachedSlots is CountSlots with those that take no claims, which is equal on all schedulers unless a link is lost.
func (d *Dispatcher) CountReachedSlots() int { return d.reachedSlotCount }

// IsWaitingForStore reports whether a responsive worker offers no slots because its publishes queue for an overloaded store.
func (d *Dispatcher) IsWaitingForStore() bool {
	if d.now >= d.storeOverloadedUntil && !d.ledger.IsStoreSaturated() {
		return false
	}
	for _, checked := range d.pool.workers {
		if len(checked.slots) == 0 && !checked.isSilent() {
			return true
		}
	}
	return false
}
