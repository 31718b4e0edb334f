// Package dispatch is the core of a scheduler shard. It merges viewers' demand
// and hands out claims in least-slack order. docs/scheduling.md explains the policy.
//
// Dispatcher is a deterministic state machine with no I/O, goroutines or clock.
// Each now parameter is the time since an arbitrary origin, and never decreases.
// After one or more inputs, the caller calls Flush.
package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// GatewayID identifies one connection from a gateway.
type GatewayID uint64

// WorkerID identifies one connection from a worker.
type WorkerID uint64

// Config configures a Dispatcher.
type Config struct {
	// FirstClaimID starts the sequence of claim IDs. The sequences of different
	// shards, and of restarts of one shard, must not overlap.
	FirstClaimID claim.ID
	// BackgroundBytesPerSecond bounds the background output of all shards together. Zero is no bound.
	BackgroundBytesPerSecond int64
}

// Effects receives a Dispatcher's decisions. Its methods must not call the Dispatcher.
type Effects interface {
	// SendAssignment sends assignment, which the callee owns. Messages to one worker stay in order.
	SendAssignment(worker WorkerID, assignment claim.Assignment)
	// SendFailure tells a gateway that a segment which it demands has failed.
	SendFailure(gateway GatewayID, key segment.Key, err error)
	// Subscribe starts the store events of title, of which the first is a snapshot.
	Subscribe(title segment.TitleVersion)
	// Unsubscribe ends the store events of title.
	Unsubscribe(title segment.TitleVersion)
}

// Dispatcher holds the state of one shard. It is not safe for concurrent use.
type Dispatcher struct {
	config  Config
	effects Effects
	now     time.Duration

	viewers  map[GatewayID]map[demand.ID]*viewer
	sessions map[sessionKey]*session
	clients  map[uint64]*clientState
	titles   map[segment.TitleVersion]*title
	// queues holds the cursors of each class, keyed by the time at which their slack is zero.
	queues [classCount]minHeap[*cursor]
	// rescans holds titles by the time at which their cursors must be recomputed.
	rescans minHeap[*title]
	// expiries holds the titles without viewers by the time at which they are dropped.
	expiries minHeap[*title]

	workers map[WorkerID]*worker
	// targets holds every worker, the best one for a pushed claim first.
	targets minHeap[*worker]
	// quarantined lists the workers that get no claims because of their faults.
	quarantined []*worker
	retries     []retry
	// unflushed lists the workers that have an unsent assignment.
	unflushed   []*worker
	nextClaimID claim.ID
	// slotCount is the number of slots that took claims at the last tick.
	slotCount int
	// hedgeCount is the number of leases that are hedges.
	hedgeCount int
	// waitTarget is the time after its entry into a must window by which a segment should be encoded.
	waitTarget time.Duration
	// queueSlack is the moving average of the slack of the most urgent queued work, up to spareSlack.
	queueSlack time.Duration

	background     backgroundState
	storeAdmission demand.Admission
	admission      admissionState
	congestion     congestionState
	// overloadedUntil is the time until which far tiers are refused.
	overloadedUntil time.Duration
	costs           costModel
	statistics      statistics
}

// New returns a dispatcher without demand or workers.
func New(config Config, effects Effects) *Dispatcher {
	return &Dispatcher{
		config: config, effects: effects, nextClaimID: config.FirstClaimID, costs: newCostModel(),
		waitTarget: minWaitTarget, queueSlack: spareSlack, congestion: congestionState{horizon: maxHorizon},
		sessions: map[sessionKey]*session{}, clients: map[uint64]*clientState{},
		viewers: map[GatewayID]map[demand.ID]*viewer{}, titles: map[segment.TitleVersion]*title{},
		workers: map[WorkerID]*worker{}, background: backgroundState{shardCount: 1},
	}
}

// SetDemand states or replaces a demand.
func (d *Dispatcher) SetDemand(now time.Duration, gateway GatewayID, id demand.ID, stated demand.Demand) {
	d.now = now
	if d.viewers[gateway] == nil {
		d.viewers[gateway] = map[demand.ID]*viewer{}
	}
	current := d.viewers[gateway][id]
	if current == nil {
		current = newViewer(gateway)
		d.viewers[gateway][id] = current
		d.joinSession(current, id, stated)
	}
	// A session that waits for the video at its playhead cannot have played, whatever positions it states.
	if stated.Session.Stage != demand.Playing || !current.session.isWaiting() || !current.lacksVideoAtPlayhead() {
		d.updateStage(current.session, stated.Session.Stage)
	}
	d.restateViewer(current, stated)
}

// WithdrawDemand removes a demand and cancels the work that only it needed.
func (d *Dispatcher) WithdrawDemand(now time.Duration, gateway GatewayID, id demand.ID) {
	d.now = now
	if current := d.viewers[gateway][id]; current != nil {
		delete(d.viewers[gateway], id)
		d.detachViewer(current)
		d.leaveSession(current)
	}
}

// HandOverDemand removes a demand that continues elsewhere. The segments that are being encoded for it are finished.
func (d *Dispatcher) HandOverDemand(now time.Duration, gateway GatewayID, id demand.ID) {
	if current := d.viewers[gateway][id]; current != nil {
		current.isHandedOver = true
		d.WithdrawDemand(now, gateway, id)
	}
}

// RemoveGateway hands over all demand of gateway.
func (d *Dispatcher) RemoveGateway(now time.Duration, gateway GatewayID) {
	for _, id := range slices.Sorted(maps.Keys(d.viewers[gateway])) {
		d.HandOverDemand(now, gateway, id)
	}
	delete(d.viewers, gateway)
	d.congestion.removeGateway(gateway)
}

// SetStoreAdmission sets the tiers that the store refuses.
func (d *Dispatcher) SetStoreAdmission(admission demand.Admission) { d.storeAdmission = admission }

// Tick must be called every claim.TickInterval.
func (d *Dispatcher) Tick(now time.Duration) {
	d.now = now
	d.checkWorkers()
	d.expireQuarantines()
	d.updateWaitTarget()
	d.accrueBackgroundBudgets()
	d.updateCongestion()
	d.detectOverload()
	d.expireTitles()
	if d.statistics.rotateBuckets(now) {
		d.background.updateAdmission(now, d.statistics.countBackgroundClaims(admissionBuckets))
	}
}

// Flush pushes queued work to the slots that are free or that it preempts, and sends all pending messages.
func (d *Dispatcher) Flush(now time.Duration) {
	d.now = now
	d.rescanTitles()
	d.admitWaitingSessions()
	d.pushRetries()
	d.pushClaims()
	for len(d.unflushed) > 0 {
		last := len(d.unflushed) - 1
		receiver := d.unflushed[last]
		d.unflushed = d.unflushed[:last]
		if receiver.hasUnsentAssignment {
			d.sendAssignment(receiver)
		}
	}
}

// CountSlots returns the number of slots on responsive workers, as of the last tick.
func (d *Dispatcher) CountSlots() int { return d.slotCount }
