package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/claim"
)

// queueClass selects how urgent a cursor can become. While work fits, no cursor
// reaches the floor of its class, and the three queues act as one.
type queueClass int

const (
	// classPlaying holds work for viewers whose playback would stall without it.
	classPlaying queueClass = iota
	// classStarting holds work for viewers who wait after a play or seek. Its floor is
	// admission control: they start only as fast as the playing viewers leave room.
	classStarting
	// classLookAhead holds work outside the must windows. Its floor keeps it behind all must work.
	classLookAhead
	classCount
)

var slackFloors = [classCount]time.Duration{
	classPlaying:   distantPast,
	classStarting:  -claim.KD("floor", 2.2),
	classLookAhead: -claim.KD("soonfloor", 0),
}

const (
	// ageingDivisor slows the loss of slack below a floor. The loss keeps waiting
	// viewers in order across shards, and ends every wait.
	ageingDivisor = 64
	// viewerCredit is the waiting time that each further viewer of a segment is worth.
	viewerCredit      = 4 * time.Second
	maxAudienceCredit = time.Minute

	// overloadWait is the queueing time of a must segment that indicates overload.
	overloadWait = 2 * time.Second
	// overloadHold is the time for which far tiers stay busy after that.
	overloadHold   = 2 * time.Second
	busyRetryAfter = 5 * time.Second
)

func (d *Dispatcher) classifyCursor(current *cursor) queueClass {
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
	floor := slackFloors[class]
	if class == classStarting && d.now < d.backloggedUntil {
		floor = -claim.KD("floorover", 1.4)
	}
	if slack < floor {
		return floor + (slack-floor)/ageingDivisor
	}
	return slack
}

// computeAudienceCredit favours a must segment for which several viewers wait.
func computeAudienceCredit(current *cursor) time.Duration {
	return min(time.Duration(current.track.pending[current.index].viewerCount-1)*viewerCredit, maxAudienceCredit)
}

// admitViewer records a claim for the cursor's segment, made with the given slack.
func (d *Dispatcher) admitViewer(claimed *cursor, slack time.Duration) {
	owner := claimed.viewer
	if claimed.isBlocking() && !owner.isAdmitted {
		// The rest of the must window follows at the same urgency, however long the viewer has waited.
		owner.isAdmitted = true
		owner.startedAt = max(owner.startedAt, d.now+min(slack+d.computeLeadTime(claimed), 0))
	}
}

func (d *Dispatcher) detectOverload() {
	for _, class := range [...]queueClass{classPlaying, classStarting} {
		if first := d.findClassHead(class); first != nil && d.now-first.entersAt > overloadWait {
			d.overloadedUntil = d.now + overloadHold
			if d.now-first.entersAt > claim.KD("latch", 5) {
				d.backloggedUntil = d.now + 2*claim.TickInterval
			}
		}
	}
}

// GetAdmission returns the tiers that the shard refuses as busy. Their demand stays queued.
func (d *Dispatcher) GetAdmission() demand.Admission {
	admission := d.storeAdmission
	isOverloaded := d.now < d.overloadedUntil
	admission.IsBusy[demand.Soon] = admission.IsBusy[demand.Soon] || isOverloaded
	admission.IsBusy[demand.Background] = admission.IsBusy[demand.Background] || isOverloaded || d.isShareOverdue()
	admission.RetryAfter = max(admission.RetryAfter, busyRetryAfter)
	return admission
}
