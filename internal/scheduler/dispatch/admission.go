package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// maxAdmittedLoad is the share of the slots up to which newcomers are admitted.
	maxAdmittedLoad = 0.92
	// No newcomer is admitted while the average queue slack is below minAdmissionSlack.
	minAdmissionSlack = -1800 * time.Millisecond
	// maxPlayingLoad is that share for a session that has played another title or a ready stretch.
	maxPlayingLoad = 1.05
	// estimateErrorSlots is the allowance for the error in the estimated cost of a burst of newcomers.
	estimateErrorSlots = 0.5
	// relayPeriod is the time in which the other shards learn of an admission.
	relayPeriod = 300 * time.Millisecond
	// maxWaitJitter separates the waits of sessions that reach two shards within one relayPeriod.
	maxWaitJitter = 4 * time.Second
	// clientLoadDelay is the waiting time that a client's use of all slots outweighs.
	clientLoadDelay = 10 * time.Minute
)

// admissionState decides which sessions get work. A session that is admitted is served until it
// ends, so the test is whether its sustained cost fits beside that of the others.
type admissionState struct {
	// waiting holds the sessions that get no work, the next to be admitted first.
	waiting minHeap[*session]
	// admitted holds the sessions that displaceSurplusSession has not examined, the latest first.
	admitted minHeap[*session]
	// load is the sum over all sessions, of which seeks cause seekLoad, and unrelayedLoad is newly admitted.
	load, seekLoad, unrelayedLoad decayingSum
	otherShards                   claim.ShardLoad
	// emptyAt is the last tick at which no session waited.
	emptyAt time.Duration
}

// estimateLoad returns the load that playback would add, which is zero if its video is ready or already needed by others.
func (d *Dispatcher) estimateLoad(estimated *session) (load float64) {
	var audioLoad float64 // A stock player's audio is a demand of its own.
	for _, member := range estimated.viewers {
		var cost time.Duration
		needsVideo := false
		for _, queued := range member.cursors {
			for _, window := range member.Windows {
				needsVideo = needsVideo || window.Tier == demand.Must && queued.track.id.Kind() == segment.KindVideo &&
					member.title.isSchedulable() && queued.track.counted.FindMissing(window.Start) < window.End &&
					queued.track.hasMissingNear(window.Start)
			}
			cost += d.costs.estimateContinuation(member, queued.track, segment.ToIndex(member.Position), nil)
		}
		memberLoad := float64(cost) / d.costs.getUnitCost() / member.computePlayTime(segment.Duration).Seconds()
		if needsVideo {
			load = max(load, memberLoad)
		} else if len(member.Tracks) == 1 && member.Tracks[0].Kind() == segment.KindAudio {
			audioLoad = max(audioLoad, memberLoad)
		}
	}
	if load == 0 || slices.ContainsFunc(estimated.viewers, func(member *viewer) bool { return len(member.Tracks) > 1 }) {
		return load
	}
	return load + audioLoad
}

// reviewAdmission moves the session of current into or out of the waiting queue.
func (d *Dispatcher) reviewAdmission(current *viewer) {
	reviewed := current.session
	if reviewed.isAdmitted || reviewed.stage == demand.RequestOnly && !d.needsAdmissionAsRequest(current) {
		return
	}
	if d.estimateLoad(reviewed) == 0 {
		reviewed.stopWaiting()
		return
	}
	clientShare := d.convertToSlots(reviewed.client.load.add(d.now, loadPeriod, 0)) / float64(max(d.slotCount, 1))
	// Rounding keeps the sessions of one client in order while its load fluctuates.
	key := reviewed.arrivedAt + time.Duration(min(clientShare, 0.25)*float64(clientLoadDelay)).Round(time.Minute)
	for _, queued := range current.cursors {
		if queued.track.id.Kind() == segment.KindVideo {
			key -= computeViewerCredit(queued.track.pending[segment.ToIndex(current.Position)])
		}
	}
	if reviewed.stage == demand.Playing && !reviewed.isDisplaced {
		key -= time.Hour
	}
	if !reviewed.isWaiting() {
		reviewed.client.addWaitingSession(d.now)
	}
	if reviewed.hasDisplaced = reviewed.hasDisplaced || d.displaceSurplusSession(reviewed.client); reviewed.hasDisplaced {
		key -= 2 * time.Hour
	}
	d.admission.waiting.set(&reviewed.waitingNode, key)
}

// needsAdmissionAsRequest reports whether a lone request waits like a newcomer. A player's first
// segment request can overtake its demand, and would otherwise start playback without an admission.
func (d *Dispatcher) needsAdmissionAsRequest(current *viewer) bool {
	return current.Session.ID != 0 &&
		(d.congestion.isLimiting(current.gateway) || d.CountWaitingSessions() > 0 && !d.isBulk(current.session))
}

func (d *Dispatcher) convertToSlots(load float64) float64 {
	return load * d.costs.getUnitCost() / float64(time.Second)
}

// CountWaitingSessions returns the number of sessions that wait for admission.
func (d *Dispatcher) CountWaitingSessions() int {
	count := len(d.admission.waiting)
	for _, gateway := range d.congestion.gateways {
		count += len(gateway.waiting)
	}
	return count
}

// DescribeLoad returns the load of the shard's admitted sessions.
func (d *Dispatcher) DescribeLoad() claim.ShardLoad {
	described := claim.ShardLoad{ShardCount: 1, Slots: d.convertToSlots(d.admission.load.add(d.now, loadPeriod, 0))}
	if len(d.admission.waiting) > 0 {
		first := d.admission.waiting[0]
		jitter := time.Duration(math.Mod(float64(uint16(first.value.key.id))*math.Phi, 1) * float64(maxWaitJitter))
		described.LongestWait = max(d.now-first.key+clientLoadDelay+jitter, 1)
	}
	return described
}

// computeLoadLimit returns the share of the slots up to which a newcomer is admitted. Work after
// seeks can be delayed without a stall, so it may use the margin until newcomers have begun to queue.
func (d *Dispatcher) computeLoadLimit() float64 {
	load := d.admission.load.add(d.now, loadPeriod, 0)
	if d.now < d.overloadedUntil || load <= 0 {
		return maxAdmittedLoad
	}
	limit := min(maxAdmittedLoad+d.admission.seekLoad.add(d.now, loadPeriod, 0)/load, maxPlayingLoad)
	return max(limit-estimateErrorSlots/float64(max(d.slotCount, 1)), maxAdmittedLoad)
}

// admitWaitingSessions admits sessions in order while they fit, counting those that the other shards admit meanwhile.
func (d *Dispatcher) admitWaitingSessions() {
	for state := &d.admission; len(state.waiting) > 0; {
		first, own := state.waiting[0].value, d.DescribeLoad()
		load := d.estimateLoad(first)
		otherLoad := state.unrelayedLoad.add(d.now, relayPeriod, 0)
		if state.otherShards.LongestWait > own.LongestWait || d.now-state.emptyAt < relayPeriod {
			otherLoad += load
		}
		usedSlots := own.Slots + state.otherShards.Slots
		neededSlots := usedSlots + d.convertToSlots(load+otherLoad*float64(state.otherShards.ShardCount))
		isIdle := usedSlots < d.convertToSlots(load)/100
		hasRoom := neededSlots <= d.computeLoadLimit()*float64(d.slotCount) && d.queueSlack >= minAdmissionSlack ||
			first.stage == demand.Playing && !first.isDisplaced && (usedSlots <= maxPlayingLoad*float64(d.slotCount) || d.slotCount == 0)
		if load > 0 && !isIdle && !hasRoom && !first.hasDisplaced {
			return
		}
		if load > 0 && (first.stage != demand.Playing || first.isDisplaced) && !first.hasDisplaced {
			if !d.congestion.store.hasCredit() {
				return
			} else if !d.congestion.takeAdmissionCredit(first) {
				continue
			}
		}
		d.admitSession(first, load)
	}
}

func (d *Dispatcher) admitSession(admitted *session, load float64) {
	admitted.stopWaiting()
	d.admission.admitted.set(&admitted.admittedNode, -d.now)
	admitted.isAdmitted, admitted.admittedAt = true, d.now
	// The average decays for up to a must horizon before playback adds its admitted segment.
	d.addLoad(admitted, load*(1+demand.MustHorizon.Seconds()/loadPeriod.Seconds()))
	d.admission.unrelayedLoad.add(d.now, relayPeriod, load)
	for _, member := range admitted.viewers {
		member.startedAt, member.playsAt = d.now, max(member.playsAt, d.now)
		d.enqueueViewer(member)
		if len(member.title.viewers) > len(admitted.viewers) && len(d.admission.waiting) > 0 {
			d.scheduleRescan(member.title, d.now) // Sessions at the same position now add no load.
		}
	}
}
