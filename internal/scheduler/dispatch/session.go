package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// A client makes bulk requests if it has more than minBulkRequests lone requests, plus one for each slotsPerRequest slots.
const minBulkRequests, slotsPerRequest = 4, 4

// readyHorizon is the ready media time ahead from which a viewer counts as needing no encode.
const readyHorizon = 10 * time.Minute

// loadPeriod is the time constant of the averages of must work.
const loadPeriod = 20 * time.Second

// decayingSum is a sum whose terms decay exponentially.
type decayingSum struct {
	value     float64
	updatedAt time.Duration
}

// add returns the new sum.
func (s *decayingSum) add(now, timeConstant time.Duration, term float64) float64 {
	s.value, s.updatedAt = s.value*math.Exp(float64(s.updatedAt-now)/float64(timeConstant))+term, now
	return s.value
}

type sessionKey struct {
	gateway GatewayID
	id      demand.ID
}

// session groups the demands of one player.
type session struct {
	key     sessionKey
	stage   demand.Stage
	client  *clientState
	viewers []*viewer
	// load is the must work per second, in the unit of costModel.getUnitCost.
	load decayingSum
	// isAdmitted means that load has started from an estimate, at admittedAt.
	isAdmitted            bool
	arrivedAt, admittedAt time.Duration
	// isDisplaced means that the session has lost an admission to another client, and hasDisplaced that it has gained one.
	isDisplaced, hasDisplaced bool
	// waitingNode is in Dispatcher.waiting while the session gets no work.
	waitingNode heapNode[*session]
	// admittedNode is in admissionState.admitted.
	admittedNode heapNode[*session]
}

// clientState is shared by the sessions of one token subject or network address.
type clientState struct {
	hash                                         uint64
	sessionCount, loneRequestCount, waitingCount int
	// queuedAt is the time since which waitingCount has been nonzero.
	queuedAt time.Duration
	load     decayingSum
}

func (s *session) isWaiting() bool { return s.waitingNode.owner != nil }

func (s *session) stopWaiting() {
	if s.isWaiting() {
		s.waitingNode.remove()
		s.client.waitingCount--
	}
}

// isBulk reports whether the session is one of more lone requests than a player makes, as from a download tool.
func (d *Dispatcher) isBulk(checked *session) bool {
	return checked.stage == demand.RequestOnly && checked.client.loneRequestCount > minBulkRequests+d.slotCount/slotsPerRequest
}

// updateStage keeps a bulk session, which has advanced without fetching a playlist, at
// its stage unless all lone requests of its client would fit as viewers.
func (d *Dispatcher) updateStage(updated *session, stage demand.Stage) {
	if stage == demand.Playing && d.isBulk(updated) {
		slotsPerViewer := d.costs.costs[findProfile(segment.Track720p)].Mean / float64(segment.Duration)
		usedSlots := d.DescribeLoad().Slots + d.admission.otherShards.Slots
		requestCount := updated.client.loneRequestCount * (1 + d.admission.otherShards.ShardCount)
		if usedSlots+float64(requestCount)*slotsPerViewer > maxAdmittedLoad*float64(d.slotCount) {
			return
		}
	}
	updated.setStage(stage)
}

func (s *session) setStage(stage demand.Stage) {
	if s.stage == demand.RequestOnly {
		s.client.loneRequestCount--
	}
	if s.stage = stage; stage == demand.RequestOnly {
		s.client.loneRequestCount++
	}
}

func (d *Dispatcher) joinSession(added *viewer, id demand.ID, stated demand.Demand) {
	key := sessionKey{gateway: added.gateway, id: cmp.Or(stated.Session.ID, id)}
	hash := stated.Session.Client
	if slices.Contains(stated.Tracks, segment.TrackManifest) {
		// A probe neither waits with its session nor ranks with a download from the same address.
		key.id, hash = id, hash+1
	}
	if d.sessions[key] == nil {
		if d.clients[hash] == nil {
			d.clients[hash] = &clientState{hash: hash}
		}
		created := &session{key: key, client: d.clients[hash], arrivedAt: d.now - stated.Age - stated.SinceSeek}
		created.waitingNode.value, created.admittedNode.value, d.sessions[key] = created, created, created
		created.client.sessionCount++
	}
	added.session = d.sessions[key]
	added.session.viewers = append(added.session.viewers, added)
}

func (d *Dispatcher) leaveSession(removed *viewer) {
	left := removed.session
	left.viewers = slices.DeleteFunc(left.viewers, func(member *viewer) bool { return member == removed })
	if len(left.viewers) > 0 {
		return
	}
	d.addLoad(left, -d.addLoad(left, 0))
	left.setStage(demand.Playing)
	left.stopWaiting()
	left.admittedNode.remove()
	delete(d.sessions, left.key)
	if left.client.sessionCount--; left.client.sessionCount == 0 {
		delete(d.clients, left.client.hash)
	}
}

// addLoad changes the load of a session, its client and the shard, and returns that of the session.
func (d *Dispatcher) addLoad(changed *session, load float64) float64 {
	d.admission.load.add(d.now, loadPeriod, load)
	changed.client.load.add(d.now, loadPeriod, load)
	return changed.load.add(d.now, loadPeriod, load)
}

// countMustWork charges the segments that enter a must window for the first time to the viewer's session.
func (d *Dispatcher) countMustWork(current *viewer) {
	for demanded, index := range current.iterateMustSegments(current.Windows) {
		if demanded.counted.Contains(index) {
			continue
		}
		demanded.counted.Add(index)
		cost := d.costs.estimateContinuation(current, demanded, index, nil)
		d.statistics.recordMustWork(cost)
		// The first window is no sustained cost, nor is a stretch that background work has finished long before.
		if current.session.isAdmitted && current.session.admittedAt < d.now && demanded.hasMissingNear(index) {
			load := float64(cost) / d.costs.getUnitCost() / loadPeriod.Seconds()
			if d.addLoad(current.session, load); !current.hasStarted {
				d.admission.seekLoad.add(d.now, loadPeriod, load)
			}
		}
	}
}

func (t *track) hasMissingNear(index uint32) bool {
	return t.ready.FindMissing(index) < index+segment.CountSegments(readyHorizon)
}

func (v *viewer) lacksVideoAtPlayhead() bool {
	return slices.ContainsFunc(v.cursors, func(queued *cursor) bool {
		return queued.track.id.Kind() == segment.KindVideo && !queued.track.ready.Contains(segment.ToIndex(v.Position))
	})
}
