package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
)

// queueClass selects how urgent a cursor can become. While work fits, no cursor
// reaches the floor of its class, and the three queues act as one.
type queueClass int

// The classes are in the order in which a cursor passes through them.
const (
	// classStarting holds work for viewers who wait after a play or seek. Its floor is
	// admission control: they start only with the capacity that playing viewers do not use.
	classStarting queueClass = iota
	// classPlaying holds work for viewers whose playback would stall without it. It has no floor.
	classPlaying
	// classLookAhead holds work outside the must windows. Its floor keeps it behind all must work.
	classLookAhead
	classCount
)

const (
	// startingFloor leaves a playing viewer time to meet the 3 s deadline. In a sustained
	// overload, backlogFloor leaves it a larger buffer against stalls instead.
	startingFloor = -2200 * time.Millisecond
	backlogFloor  = -1400 * time.Millisecond
	// ageingDivisor slows the loss of slack below a floor. The loss keeps waiting
	// viewers in order across shards, and ends every wait.
	ageingDivisor = 64
	// viewerCredit is the waiting time that each further viewer of a segment is worth.
	viewerCredit    = 4 * time.Second
	maxViewerCredit = time.Minute

	// overloadWait is the queueing time of a must segment that indicates overload, and backlogWait sustained overload.
	overloadWait = 2 * time.Second
	backlogWait  = 5 * time.Second
	// overloadHold is the time for which either state lasts after its last evidence.
	overloadHold   = time.Second
	busyRetryAfter = 5 * time.Second
)

// overloadState holds the times at which the states of overload end.
type overloadState struct {
	overloadedUntil time.Duration
	// shardBackloggedUntil follows this shard's queue, and clusterBackloggedUntil those of all shards.
	shardBackloggedUntil, clusterBackloggedUntil time.Duration
}

func classifyCursor(current *cursor) queueClass {
	switch owner := current.viewer; {
	case owner.findTier(current.index) != demand.Must:
		return classLookAhead
	case !owner.isAdmitted && current.isBlocking():
		return classStarting
	default:
		return classPlaying
	}
}

// limitUrgency applies the floor of class to slack.
func (d *Dispatcher) limitUrgency(class queueClass, slack time.Duration) time.Duration {
	floor := -time.Duration(xFloor * 1e9)
	if class == classStarting {
		floor = startingFloor
		if d.now < d.overload.clusterBackloggedUntil {
			floor = backlogFloor
		}
	}
	if class == classPlaying || slack >= floor {
		return slack
	}
	return floor + (slack-floor)/ageingDivisor
}

// computeViewerCredit favours a must segment for which several viewers wait.
func computeViewerCredit(current *cursor) time.Duration {
	return min(time.Duration(current.track.pending[current.index].viewerCount-1)*viewerCredit, maxViewerCredit)
}

// admitViewer records a claim for the cursor's segment, made with the given slack.
func (d *Dispatcher) admitViewer(claimed *cursor, slack time.Duration) {
	if owner := claimed.viewer; claimed.isBlocking() && !owner.isAdmitted {
		owner.isAdmitted, owner.admittedAt, owner.admissionKey = true, d.now, d.now+slack
	}
}

func (d *Dispatcher) detectOverload() {
	for _, class := range [...]queueClass{classPlaying, classStarting} {
		first := d.findClassHead(class)
		if first != nil && d.now-first.entersAt > overloadWait {
			d.overload.overloadedUntil = d.now + overloadHold
		}
		if first != nil && d.now-first.entersAt > backlogWait {
			d.overload.shardBackloggedUntil = d.now + overloadHold
		}
	}
}

// GetAdmission returns the tiers that the shard refuses as busy. Their demand stays queued.
func (d *Dispatcher) GetAdmission() demand.Admission {
	admission := d.storeAdmission
	isOverloaded := d.now < max(d.overload.overloadedUntil, d.overload.clusterBackloggedUntil)
	admission.IsBusy[demand.Soon] = admission.IsBusy[demand.Soon] || isOverloaded
	admission.IsBusy[demand.Background] = admission.IsBusy[demand.Background] || isOverloaded
	admission.WaitingTitles = d.background.waitingTitles
	admission.RetryAfter = max(admission.RetryAfter, busyRetryAfter)
	return admission
}
