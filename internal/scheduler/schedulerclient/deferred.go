package schedulerclient

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
)

// maxForwardedWaitCount waiting sessions are more than a saturated scheduler admits in one round trip.
const maxForwardedWaitCount = 200

// deferredSessions is the tail of a saturated scheduler's queue of newcomers. It stays
// on the gateway, because the scheduler would subscribe to each title: see journal/saturation.md.
type deferredSessions struct {
	// queue lists the keys of demandIDs, oldest first. It can hold sessions that have ended.
	queue     []demand.ID
	demandIDs map[demand.ID][]demand.ID
}

// deferDemandLocked reports whether the demand with the given id stays on the gateway. Its session then waits.
func (r *Router) deferDemandLocked(id demand.ID, routed *routedDemand) bool {
	sessionID := routed.Session.ID
	ids, isDeferred := r.deferred.demandIDs[sessionID]
	if routed.Session.Stage == demand.Playing || r.sessions.GetState(sessionID) == demand.Admitted {
		r.forwardSessionLocked(sessionID)
		return false
	}
	if !isDeferred {
		if sessionID == 0 || routed.owner != nil || r.sessions[sessionID].demandCount > 1 ||
			len(r.waitStarts) < maxForwardedWaitCount || !r.findOwnerLocked(routed.Title.TitleHash).wasCongestedLocked() {
			return false
		}
		r.deferred.queue = append(r.deferred.queue, sessionID)
		r.sessions.SetState(sessionID, demand.Waiting)
		r.updateWaitStartLocked(sessionID)
	}
	if !slices.Contains(ids, id) {
		r.deferred.demandIDs[sessionID] = append(ids, id)
	}
	return true
}

func (d *deferredSessions) removeDemand(sessionID, id demand.ID) {
	if ids := slices.DeleteFunc(d.demandIDs[sessionID], func(listed demand.ID) bool { return listed == id }); len(ids) > 0 {
		d.demandIDs[sessionID] = ids
	} else {
		delete(d.demandIDs, sessionID)
	}
}

func (r *Router) forwardSessionLocked(sessionID demand.ID) {
	for _, id := range r.deferred.demandIDs[sessionID] {
		r.demands[id].isDeferred = false
		r.assignOwnerLocked(id, r.demands[id])
	}
	delete(r.deferred.demandIDs, sessionID)
}

// forwardDeferredSessionsLocked refills the schedulers' queues.
func (r *Router) forwardDeferredSessionsLocked() {
	isLimited := slices.ContainsFunc(r.schedulers, (*scheduler).wasCongestedLocked)
	for ; len(r.deferred.queue) > 0; r.deferred.queue = r.deferred.queue[1:] {
		if isLimited && len(r.waitStarts)-len(r.deferred.demandIDs) >= maxForwardedWaitCount {
			return
		}
		r.forwardSessionLocked(r.deferred.queue[0])
	}
}

// wasCongestedLocked is false for a nil scheduler.
func (s *scheduler) wasCongestedLocked() bool {
	return s != nil && time.Since(s.congestedAt) < congestionRetention
}
