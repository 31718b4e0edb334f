package dispatch

import (
	"errors"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
	"github.com/dimora/playhead/internal/scheduler/tuning"
)

// workerPool holds the connected workers.
type workerPool struct {
	*environment
	workers map[WorkerID]*worker
	// targets holds every worker, the best one for a pushed claim first.
	targets timeheap.Heap[*worker]
	// multiCoreWorkers lists those with more than one core.
	multiCoreWorkers []*worker
	// silentCount is the number of workers that were silent at the last tick.
	silentCount int
	// quarantined lists the workers that get no claims because of their faults.
	quarantined []*worker
	// inputBoundOffset is the index in targets of the last result of takeNextWorker.
	inputBoundOffset int
	// unflushed lists the workers that have an unsent assignment.
	unflushed []*worker
}

// worker is the state of one worker connection.
type worker struct {
	claim.Registration
	tuning *tuning.Tuning
	id     WorkerID
	leases []*lease
	// scans lists those that have the demands of the last report.
	scans []*scan
	// checkedOffset is the index in leases of the last one that was checked for being overdue.
	checkedOffset int
	// slots is the worker's last reported state, with unreportedPushes applied. It is empty while the worker is silent.
	slots claim.Slots
	// unreportedPushes holds the slack of each pushed claim that no report reflects yet.
	unreportedPushes []time.Duration
	// costFactor is the worker's encode time relative to the average worker.
	costFactor average.Moving
	faults     workerFaults
	remuxShare float64
	// inputBoundCount is that of the last report, plus the claims sent since.
	inputBoundCount int
	// sourceStall is that of the last report.
	sourceStall string
	// hasOverdueEncode means that a must encode has been overdue since the worker last finished an encode.
	hasOverdueEncode bool
	// silentTicks counts from the last report. In the first idleSilentTicks of them
	// the worker had no claim, so few heartbeats were due.
	silentTicks, idleSilentTicks int

	assignment          claim.Assignment
	hasUnsentAssignment bool
	node                timeheap.Node[*worker]
	// sourceFailureExpiresAt is FaultRetention after the worker's latest failed read of the source.
	sourceFailureExpiresAt time.Duration
}

// ApplyReport handles a message from a worker. The first one on a connection must carry a registration.
func (d *Dispatcher) ApplyReport(now time.Duration, id WorkerID, report claim.Report) {
	d.now = now
	sender := d.pool.workers[id]
	if sender == nil {
		if report.Registration == nil {
			return
		}
		sender = d.registerWorker(id, *report.Registration)
	}
	needsAnswer := report.NeedsAnswer()
	if report.RemuxFault != "" {
		d.pool.recordWorkerFault(sender, errors.New(report.RemuxFault))
	}
	if d.pool.isQuarantined(sender) {
		report.Slots, report.RequestCount = nil, 0
	}
	sender.silentTicks, sender.idleSilentTicks, sender.slots = 0, 0, report.Slots
	sender.unreportedPushes = slices.Delete(sender.unreportedPushes, 0, min(report.PushCount, len(sender.unreportedPushes)))
	for _, slack := range sender.unreportedPushes {
		sender.slots.Occupy(slack)
	}
	sender.remuxShare, sender.inputBoundCount, sender.sourceStall = report.RemuxShare, report.InputBoundCount, report.SourceStall
	d.pool.rankWorker(sender)
	d.queue.background.schedulerCount = max(report.BackgroundSchedulerCount, 1)
	for _, held := range sender.leases {
		held.setHeld(now, slices.Contains(report.HeldClaims, held.ID))
	}
	d.scans.setDemands(sender, slices.DeleteFunc(slices.Clone(report.ScanDemands), func(stated claim.ScanDemand) bool {
		if !stated.Track.IsScan() {
			d.requestPass(sender, stated)
		}
		return !stated.Track.IsScan()
	}))
	for _, outcome := range report.Outcomes {
		d.leases.applyOutcome(sender, outcome)
	}
	for _, held := range sender.leases {
		held.isStalled = slices.Contains(report.StalledClaims, held.ID)
	}
	if needsAnswer {
		if len(sender.assignment.Claims) > 0 {
			d.sendAssignment(sender)
		}
		d.rescanTitles()
		d.queue.answerRequests(sender, report.RequestCount)
		sender.assignment.IsAnswer = true
		d.sendAssignment(sender)
	}
}

func (d *Dispatcher) registerWorker(id WorkerID, registration claim.Registration) *worker {
	added := &worker{Registration: registration, tuning: d.tuning, id: id}
	added.node.Value, added.Claims = added, nil
	if d.pool.workers[id] = added; added.CoreCount > 1 {
		d.pool.multiCoreWorkers = append(d.pool.multiCoreWorkers, added)
	}
	for _, restated := range registration.Claims {
		d.leases.removeIfComplete(d.leases.addLease(added, d.titles.ensureTitle(restated.Title).ensureTrack(restated.Track), nil,
			restated))
	}
	return added
}

// RemoveWorker ends a worker's connection and requeues its claims. Each counts as
// a failed attempt, so a source that crashes workers does not do so without end.
func (d *Dispatcher) RemoveWorker(now time.Duration, id WorkerID) {
	d.now = now
	removed := d.pool.workers[id]
	if removed == nil {
		return
	}
	d.scans.setDemands(removed, nil)
	for len(removed.leases) > 0 {
		held := removed.leases[0]
		if held.markInterrupted(); !held.Part.IsWhole() {
			d.leases.recordLostPart(held)
		}
		d.leases.removeLease(held)
		if held.Part.IsWhole() && held.nextIndex < held.Segments.End {
			d.leases.recordFailure(held, held.nextIndex, problem.Errorf(problem.Busy, "the worker disconnected during the encode"))
		}
	}
	removed.slots, removed.hasUnsentAssignment = nil, false
	removed.node.Remove()
	delete(d.pool.workers, id)
	d.pool.multiCoreWorkers = slices.DeleteFunc(d.pool.multiCoreWorkers, func(listed *worker) bool { return listed == removed })
}

func (w *worker) countLeases(isCounted func(*lease) bool) (count int) {
	for _, held := range w.leases {
		if isCounted(held) {
			count++
		}
	}
	return count
}

// rankWorker orders workers by the slack of their least urgent slot. Among those
// with a free slot, the one with the most comes first, and then the one whose
// state is the most recent, which another scheduler is the least likely to have filled.
// A slow or reserved worker comes after all others that urgent work can preempt; it requests look-ahead work instead.
func (p *workerPool) rankWorker(ranked *worker) {
	const maxRankedIdleSlots = 1024
	score := ranked.slots.GetMaxSlack()
	if score == claim.IdleSlack {
		score = time.Duration(min(ranked.slots.CountAtLeast(claim.IdleSlack), maxRankedIdleSlots))*claim.IdleSlack + p.now
	}
	if score > 0 {
		score = max(score-time.Duration((ranked.getCostFactor()-1)*float64(p.tuning.SlackPerCostFactor)), 0)
	}
	if ranked.getCostFactor() > p.tuning.SlowWorkerFactor || p.isReserved(ranked) {
		score = min(score, 0)
	}
	p.targets.Set(&ranked.node, -score)
}

func (p *workerPool) recordPush(target *worker, slack time.Duration) {
	target.unreportedPushes = append(target.unreportedPushes, slack)
	target.slots.Occupy(slack)
	p.rankWorker(target)
}

// editAssignment returns the message that the next Flush sends to receiver.
func (p *workerPool) editAssignment(receiver *worker) *claim.Assignment {
	if !receiver.hasUnsentAssignment {
		receiver.hasUnsentAssignment = true
		p.unflushed = append(p.unflushed, receiver)
	}
	return &receiver.assignment
}

func (d *Dispatcher) sendAssignment(receiver *worker) {
	receiver.assignment.QueueSlack = d.queue.computeQueueSlack()
	if d.pool.isQuarantined(receiver) {
		receiver.assignment.QueueSlack = claim.IdleSlack
	}
	receiver.assignment.HasBackground = d.queue.background.rotation.Len() > 0
	d.effects.SendAssignment(receiver.id, receiver.assignment)
	receiver.assignment, receiver.hasUnsentAssignment = claim.Assignment{}, false
}
