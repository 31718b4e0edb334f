package dispatch

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
	"github.com/dimora/playhead/internal/scheduler/tuning"
	"github.com/dimora/playhead/internal/segment"
)

// minTime precedes every time, and does not overflow in arithmetic.
const minTime = time.Duration(math.MinInt64 / 4)

// viewer is the state of one demand.
type viewer struct {
	demand.Demand
	tuning  *tuning.Tuning
	gateway GatewayID
	session *session
	// isHandedOver means that the viewer is being removed but continues through another gateway or scheduler.
	isHandedOver bool
	title        *title
	// titleOffset is the viewer's index in title.viewers.
	titleOffset int
	// cursors has one element for each of Tracks.
	cursors []*cursor
	// leases lists the claims that exist on behalf of this viewer.
	leases []*lease

	statedAt time.Duration
	// startedAt is the time of the last play or seek. No wait of this viewer begins earlier.
	startedAt time.Duration
	// playsAt is the time at which the playhead is expected to leave Position.
	playsAt time.Duration
	// playedAt is the time of the last statement with a nonzero rate, or else of the first.
	playedAt time.Duration
	// playedRate is the rate of that statement.
	playedRate float64
	// wasWaiting is the state of the session when it was last applied to the viewer.
	wasWaiting bool
	// isAdvancing means that the playhead is playing and has moved forward since the previous statement.
	isAdvancing bool
	// hasStarted means that the segment at the playhead has been ready or claimed since the last seek.
	hasStarted bool
	// firstClaimKey is the queue key of the claim for the segment at the playhead, made at firstClaimAt.
	firstClaimAt, firstClaimKey time.Duration

	// longestStatementGap is the longest playback time between two statements.
	longestStatementGap time.Duration
	// isSilent means that the demand is not charged. silenceNode is in Dispatcher.silenceChecks.
	isSilent    bool
	silenceNode timeheap.Node[*viewer]
	// jobNode is in workQueue.jobs.
	jobNode timeheap.Node[*viewer]
}

func newViewer(gateway GatewayID, tuned *tuning.Tuning) *viewer {
	created := &viewer{tuning: tuned, gateway: gateway, statedAt: minTime, startedAt: minTime, firstClaimAt: minTime}
	created.silenceNode.Value, created.jobNode.Value = created, created
	return created
}

// findTier returns the most urgent tier whose window holds index, or demand.TierCount.
func (v *viewer) findTier(index uint32) demand.Tier {
	tier := demand.Tier(demand.TierCount)
	for _, window := range v.Windows {
		if window.Contains(index) {
			tier = min(tier, window.Tier)
		}
	}
	return tier
}

// computePlayTime returns the time in which the viewer plays mediaTime.
func (v *viewer) computePlayTime(mediaTime time.Duration) time.Duration {
	if v.Rate > 0 {
		return time.Duration(float64(mediaTime) / v.Rate)
	}
	return mediaTime
}

// computeEntryDelay returns the playback time from Position until index enters
// the must window. It is negative for a segment that is already inside.
func (v *viewer) computeEntryDelay(index uint32) time.Duration {
	if index < segment.ToIndex(v.Position) {
		return demand.SoonHorizon
	}
	return v.computePlayTime(max(segment.GetStart(index)-v.Position, 0)) - demand.MustHorizon
}

// isContinuedBy reports whether playback without a seek leads from the current statement to next.
func (v *viewer) isContinuedBy(next demand.Demand, statedAt time.Duration) bool {
	playTime := v.computePlayTime(next.Position - v.Position)
	return v.Title.TitleVersion == next.Title.TitleVersion &&
		playTime > -segment.Duration && playTime < statedAt-v.statedAt+segment.Duration
}

// iterateMustSegments yields each track and index in the must windows among windows.
func (v *viewer) iterateMustSegments(windows []demand.Window) iter.Seq2[*track, uint32] {
	return func(yield func(*track, uint32) bool) {
		for _, window := range windows {
			for index := window.Start; window.Tier == demand.Must && index < window.End; index++ {
				for _, current := range v.cursors {
					if !yield(current.track, index) {
						return
					}
				}
			}
		}
	}
}

func (d *Dispatcher) restateViewer(current *viewer, stated demand.Demand) {
	statedAt := d.now - stated.Age
	isSameStream := current.Title.TitleVersion == stated.Title.TitleVersion && slices.Equal(current.Tracks, stated.Tracks)
	// A segment that is new in the must window entered it after the previous statement.
	earliestEntry := current.statedAt
	if current.title != nil && (!isSameStream || current.Rate != stated.Rate) {
		earliestEntry = statedAt
	}
	if current.title != nil && !isSameStream {
		d.detachViewer(current)
	}
	previousWindows := current.Windows
	isContinued := current.isContinuedBy(stated, statedAt)
	current.hasStarted = current.hasStarted && isContinued
	current.isAdvancing = isContinued && stated.Rate > 0 && stated.Position > current.Position
	if current.isAdvancing {
		current.longestStatementGap = max(current.longestStatementGap, current.computePlayTime(stated.Position-current.Position))
	}
	d.scheduleSilenceCheck(current)
	current.Demand, current.statedAt, current.playsAt = stated, statedAt, statedAt
	current.startedAt = max(current.startedAt, statedAt-stated.SinceSeek)
	if stated.Rate > 0 || current.title == nil {
		current.playedAt, current.playedRate = statedAt, stated.Rate
	}
	if stated.Rate == 0 {
		current.playsAt += d.tuning.ExpectedPause
	}
	if current.title == nil {
		d.attachViewer(current)
		d.leases.repeatForJob(current)
	}
	current.addMustReferences(max(earliestEntry, current.startedAt))
	d.removeMustReferences(current, previousWindows)
	d.leases.cancelAbandonedLeases(current)
	d.leases.sendKnownFailures(current)
	d.enqueueViewer(current)
}

func (d *Dispatcher) attachViewer(current *viewer) {
	attached := d.titles.ensureTitle(current.Title)
	attached.expiryNode.Remove()
	current.title, current.titleOffset = attached, len(attached.viewers)
	attached.viewers = append(attached.viewers, current)
	for _, id := range current.Tracks {
		added := &cursor{viewer: current, track: attached.ensureTrack(id)}
		added.node.Value = added
		added.track.isCopiedAudio = added.track.isCopiedAudio || current.CopiesAudio && id.Kind() == segment.KindAudio
		current.cursors = append(current.cursors, added)
	}
}

func (d *Dispatcher) detachViewer(current *viewer) {
	d.removeMustReferences(current, current.Windows)
	current.Windows = nil
	current.jobNode.Remove()
	d.leases.cancelAbandonedLeases(current)
	for _, removed := range current.cursors {
		removed.node.Remove()
	}
	detached, last := current.title, len(current.title.viewers)-1
	moved := detached.viewers[last]
	detached.viewers[current.titleOffset], moved.titleOffset = moved, current.titleOffset
	detached.viewers = slices.Delete(detached.viewers, last, last+1)
	if last == 0 {
		detached.rotationNode.Remove()
		d.titles.expiries.Set(&detached.expiryNode, d.now+d.tuning.RetentionTime)
	}
	current.title, current.cursors = nil, nil
}

func (v *viewer) addMustReferences(earliestEntry time.Duration) {
	for current, index := range v.iterateMustSegments(v.Windows) {
		if current.ready.Contains(index) {
			continue
		}
		pending := current.ensurePending(index)
		if pending.viewerCount == 0 {
			pending.enteredAt = max(earliestEntry, v.statedAt+min(v.computeEntryDelay(index), 0))
		}
		pending.viewerCount++
	}
}

func (d *Dispatcher) removeMustReferences(v *viewer, windows []demand.Window) {
	for current, index := range v.iterateMustSegments(windows) {
		if pending := current.pending[index]; pending != nil {
			if pending.viewerCount--; pending.viewerCount == 0 && pending.isOverdue(d.now) && !current.isPass() {
				d.statistics.getCurrentBucket().mustWaits.Add(d.now - pending.enteredAt)
			}
			current.deleteIfUnused(index, pending)
		}
	}
}

// enqueueViewer queues the viewer's next segment of each track, and its background work.
func (d *Dispatcher) enqueueViewer(current *viewer) {
	if !current.title.isSchedulable() {
		return
	}
	d.sessions.updateCharge(current.session)
	d.applySessionState(current)
	if !current.session.isWaiting() {
		d.sessions.countMustWork(current)
	}
	isMissing := func(queued *cursor) bool { return !queued.track.ready.Contains(segment.ToIndex(current.Position)) }
	current.hasStarted = current.hasStarted || !slices.ContainsFunc(current.cursors, isMissing)
	for _, queued := range current.cursors {
		d.queue.updateCursor(queued)
		d.queue.expediteIfInputBound(queued)
	}
	if current.IsJob {
		d.queue.jobs.Set(&current.jobNode, current.title.subscribedAt)
	} else {
		d.queue.background.addViewer(current, d.now)
	}
}

func (d *Dispatcher) applySessionState(current *viewer) {
	d.sessions.sendSessionState(current)
	if current.wasWaiting == current.session.isWaiting() {
		return
	}
	if current.wasWaiting = !current.wasWaiting; current.wasWaiting {
		d.leases.cancelAbandonedLeases(current)
		return
	}
	current.startedAt, current.playsAt = d.now, max(current.playsAt, d.now)
	if len(current.title.viewers) > len(current.session.viewers) && current.session.account.GetState() == demand.Admitted {
		d.titles.scheduleRescan(current.title, d.now) // Waiting sessions at the same position now add no work.
	}
}

// applySessionChanges starts or stops the work of the sessions whose state has changed.
func (d *Dispatcher) applySessionChanges() {
	for len(d.sessions.changedSessions) > 0 {
		changed := d.sessions.changedSessions[0]
		d.sessions.changedSessions = d.sessions.changedSessions[1:]
		for _, member := range changed.viewers {
			d.enqueueViewer(member)
		}
	}
}

// calibrateCharges charges the sessions that have arrived before the cost of an encode was known.
func (d *Dispatcher) calibrateCharges() {
	if !d.hasCalibratedCharges && d.sessions.isCalibrated() {
		d.hasCalibratedCharges = true
		for _, id := range slices.Sorted(maps.Keys(d.sessions.byID)) {
			d.sessions.updateCharge(d.sessions.byID[id])
		}
	}
}
