package dispatch

import (
	"cmp"
	"math"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/ledger"
	"github.com/dimora/playhead/internal/segment"
)

// chargeHorizon is the playback time over which the work that a session adds is averaged.
const chargeHorizon = 30 * time.Second

// frontier is the segment before index end of a track.
type frontier struct {
	track *track
	end   uint32
	// jumpedAt is the time of the last move that playback does not explain.
	jumpedAt time.Duration
}

// isJustAfter reports whether f is at index of demanded, or a little after it. The demands of one session
// end at different indexes: a request can be ahead of the playhead's must window, which shrinks with the rate.
func (f frontier) isJustAfter(demanded *track, index uint32) bool {
	return f.track == demanded && f.end >= index && f.end-index <= segment.CountSegments(chargeHorizon)
}

func (f *frontier) advanceTo(now time.Duration, demanded *track, end uint32) {
	if f.isJustAfter(demanded, end) {
		return
	}
	if f.track != demanded || f.end+1 != end {
		f.jumpedAt = now
	}
	f.track, f.end = demanded, end
}

// updateCharge tells the ledger what the session adds: the playback of each track in which no other session is just ahead of it.
func (t *sessionTable) updateCharge(charged *session) {
	if charged.id == 0 {
		return
	}
	charge := ledger.Charge{HasPlayed: charged.stage == demand.Playing}
	// The demands of a session overlap, and it plays one track of each kind.
	var expected, possible [kindCount]ledger.Load
	for _, member := range charged.viewers {
		charge.Gateway = member.gateway
		if member.startedAt < member.title.subscribedAt-segment.Duration && charged.account.GetState() == demand.Admitted {
			charged.movedTitle = member.title
		}
		if !member.title.hasSnapshot {
			charge.NeedsAdmission = charge.NeedsAdmission || charged.isWaiting()
		}
		for _, queued := range member.cursors {
			load, kind := t.estimateAddedLoad(queued), queued.track.getKindIndex()
			if load == (ledger.Load{}) {
				continue
			}
			if queued.track.id.Kind() == segment.KindVideo {
				charge.NeedsAdmission = true
				charge.HasPreroll = charge.HasPreroll || member.hasPreroll(segment.ToIndex(member.Position))
				charge.Credit = max(charge.Credit, t.computeViewerCredit(queued.track.pending[segment.ToIndex(member.Position)]))
			}
			// The initial estimate can be 40 times too high, which must not start an overload on a new cluster.
			if member.Rate > 0 && (t.isCalibrated() || t.ledger.HasLoadedPeers()) {
				expected[kind] = expected[kind].Max(load)
			}
			possible[kind] = possible[kind].Max(t.estimatePossibleLoad(queued, load))
		}
	}
	for kind, load := range expected {
		charge.Load, charge.Reserve = charge.Load.Add(load), charge.Reserve.Add(possible[kind].Add(load.Scale(-1)))
	}
	charged.updatePacer()
	charge.ExceedsAdmission = charged.pacer.exceedsAdmission()
	t.ledger.SetCharge(charged.account, charge)
}

// estimatePossibleLoad allows for an expensive title, and for the end of a pause.
func (t *sessionTable) estimatePossibleLoad(queued *cursor, load ledger.Load) ledger.Load {
	if pause := t.now - queued.viewer.playedAt; queued.viewer.Rate == 0 && pause > chargeHorizon {
		// The longer a pause has lasted, the less likely it ends within chargeHorizon.
		return load.Scale(float64(chargeHorizon) / float64(chargeHorizon+pause))
	}
	load = load.Scale(queued.viewer.getResumptionFactor(t.now))
	// Cheap encodes end first, so the estimates are too low during a burst of arrivals.
	if queued.track.publishedCount < t.tuning.SettledSegmentCount {
		load[ledger.Workers] *= t.tuning.ReserveRatio
	}
	return load
}

// getResumptionFactor returns the factor by which the end of a pause of up to chargeHorizon raises the viewer's demand,
// which is that of rate 1 meanwhile. It is 1 for a viewer who plays.
func (v *viewer) getResumptionFactor(now time.Duration) float64 {
	if v.Rate > 0 || now-v.playedAt > chargeHorizon {
		return 1
	}
	return max(v.playedRate, 1)
}

// estimateAddedLoad returns the mean rate, within chargeHorizon, of the must work that
// the cursor's viewer will be the first to need.
func (t *sessionTable) estimateAddedLoad(queued *cursor) ledger.Load {
	member, demanded := queued.viewer, queued.track
	var start uint32
	for _, window := range member.Windows {
		if window.Tier == demand.Must {
			start = max(start, window.End)
		}
	}
	if start == 0 || member.isSilent || !member.title.isSchedulable() || member.session.isBulk() {
		return ledger.Load{}
	}
	if own := member.session.frontiers[demanded.getKindIndex()]; own.isJustAfter(demanded, start) {
		start = own.end
	} else if member.findUncharged(demanded, start-1) < start {
		return ledger.Load{}
	}
	if !member.needsEncodeNear(demanded, start) {
		return ledger.Load{}
	}
	playTime := member.computePlayTime(segment.Duration).Seconds()
	segmentsPerSecond := min(1/playTime, float64(member.findUncharged(demanded, start)-start)/chargeHorizon.Seconds())
	return t.estimateWork(member, demanded, start).Scale(segmentsPerSecond)
}

// estimateWork excludes the slowdown by remuxes, which are deducted from the capacity instead.
// Probes and audio take no slot while they wait for the source.
func (t *sessionTable) estimateWork(owner *viewer, demanded *track, index uint32) ledger.Load {
	cost := t.costs.estimateContinuation(owner, demanded, index, nil)
	if demanded.id.Kind() != segment.KindVideo {
		cost -= t.costs.getReadTime(demanded.id, true)
	}
	return ledger.Load{
		ledger.Workers: cost.Seconds() * (1 - t.costs.remuxShare.Mean),
		ledger.Store:   t.costs.estimateSize(demanded.id),
	}
}

// isCalibrated reports whether the scheduler has timed a video encode.
func (e *environment) isCalibrated() bool { return e.costs.costs[segment.KindVideo].SampleCount > 0 }

// findUncharged returns the first index from start on that would be no new must work.
func (v *viewer) findUncharged(demanded *track, start uint32) uint32 {
	end := min(demanded.counted.FindPresent(start), max(v.getTitleEnd(), start))
	// After a failover, what is ready ahead of an admitted viewer is its own look-ahead.
	if v.session.movedTitle == v.title {
		return end
	}
	return min(end, demanded.initiallyReady.FindPresent(start))
}

func (v *viewer) getTitleEnd() uint32 { return cmp.Or(v.SegmentCount, math.MaxUint32) }

func (v *viewer) needsEncodeNear(demanded *track, index uint32) bool {
	return demanded.ready.FindMissing(index) < min(index+segment.CountSegments(v.tuning.ReadyHorizon), v.getTitleEnd())
}

// countMustWork records the segments that enter a must window for the first time.
func (t *sessionTable) countMustWork(current *viewer) {
	owner := current.session
	isMovedWindow := owner.movedTitle == current.title && owner.frontiers == [kindCount]frontier{}
	for demanded, index := range current.iterateMustSegments(current.Windows) {
		if current.findUncharged(demanded, index) == index || owner.isBulk() {
			continue
		}
		demanded.counted.Add(index)
		own := &owner.frontiers[demanded.getKindIndex()]
		own.advanceTo(t.now, demanded, index+1)
		work := t.estimateWork(current, demanded, index)
		// The initial estimate can be 40 times too high, and the previous scheduler has counted the window of a moved viewer.
		if t.isCalibrated() && !isMovedWindow {
			t.statistics.recordMustWork(time.Duration(work[ledger.Workers] * float64(time.Second)))
		}
		if !demanded.ready.Contains(index) && !t.isCalibrated() {
			t.ledger.RecordUncalibratedWork(work[ledger.Workers])
		} else if current.needsEncodeNear(demanded, index) && t.isCalibrated() {
			var seekWork ledger.Load
			if demanded.id.Kind() == segment.KindVideo && t.now-own.jumpedAt < current.computePlayTime(segment.Duration)/2 &&
				!demanded.ready.Contains(index) {
				startWork := ledger.Load{ledger.Workers: (t.costs.estimateCost(current, demanded, step{index: index}, nil) -
					t.costs.estimateContinuation(current, demanded, index, nil)).Seconds()}
				work, seekWork = work.Add(startWork), work.Scale(t.tuning.SeekWeight).Add(startWork.Scale(t.tuning.SeekPartCount))
			}
			t.ledger.RecordMustWork(work, seekWork)
		}
	}
}

// countFittingRenditions returns demand.Backpressure.FittingRenditionCount.
func (t *sessionTable) countFittingRenditions() (count int) {
	freeWork := t.ledger.ComputeFreeCapacity()[ledger.Workers] * float64(segment.Duration) / t.costs.getUnitCost()
	for count < len(renditionWork) && t.tuning.ReserveRatio*renditionWork[count] <= freeWork {
		count++
	}
	return count
}
