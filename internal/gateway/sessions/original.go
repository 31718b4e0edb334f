package sessions

import (
	"hash/maphash"
	"time"

	"github.com/dimora/playhead/internal/gateway/capacity"
)

func (s *session) mayRemux() bool { return s != nil && (s.isAdmittedToOriginal || s.HasPlayed()) }

// MayRemux reports whether session id has passed AdmitToOriginal, or needs no admission because it has played.
func (t *Table) MayRemux(id ID) (mayRemux bool) {
	t.useGroup(maphash.String(t.seed, id.Name), func(_ time.Duration, g *Group) { mayRemux = g.findSession(id).mayRemux() })
	return mayRemux
}

// AdmitToOriginal returns zero if session id may have segments remuxed from now on, and otherwise the time after which its
// client should try again. remuxLoad is that of demand.Backpressure. The call can last until maxPacingTime after
// pacingStart, so that the steps of one request stay within the time after which its client changes the gateway.
// An admission holds on all gateways, because a move adds no remuxes.
func (t *Table) AdmitToOriginal(id ID, remuxLoad float64, pacingStart time.Time) (retryDelay time.Duration) {
	nameHash := maphash.String(t.seed, id.Name)
	for {
		state, remainingTime := capacity.Free, maxPacingTime-time.Since(pacingStart)
		t.useGroup(nameHash, func(now time.Duration, g *Group) {
			current := g.getSession(now, id)
			if !current.mayRemux() && !t.hasPlayedElsewhere(id) {
				state = t.Remuxes.AdmitNewcomer(remuxLoad)
			}
			current.isAdmittedToOriginal = state == capacity.Free
			t.announceSession(now, current) // The gateway can be cut off before its next update.
			t.starts.mutex.Lock()
			defer t.starts.mutex.Unlock()
			if current.isAdmittedToOriginal {
				t.starts.endWaitLocked(nameHash)
			} else if state == capacity.Full || remainingTime <= 0 {
				retryDelay = t.deferRemuxesLocked(now, nameHash, remuxLoad)
			}
		})
		if state == capacity.Free || retryDelay > 0 {
			return retryDelay
		}
		time.Sleep(min(capacity.TickInterval, remainingTime))
	}
}

func (t *Table) deferRemuxesLocked(now time.Duration, nameHash uint64, remuxLoad float64) (retryDelay time.Duration) {
	if t.Remuxes.IsGatewayLimiting() {
		retryDelay, t.starts.remuxLimit = t.starts.scheduleOwnRetryLocked(now, nameHash, t.starts.ownLimit), ""
	} else {
		t.starts.remuxLimit = t.Remuxes.FindLimit(remuxLoad)
		retryDelay = t.starts.scheduleRetryLocked(now, nameHash, t.starts.remuxLimit)
	}
	t.starts.remuxWaitEnd = max(t.starts.remuxWaitEnd, now+retryDelay+minRetryDelay)
	return retryDelay
}

// HasRemuxWaiters reports whether a session that AdmitToOriginal has refused is expected to retry.
func (t *Table) HasRemuxWaiters() bool {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	return t.starts.remuxWaitEnd > time.Since(t.createdAt)
}

// FindRemuxLimit returns the client.Status.AdmissionLimit for which newcomers to originals wait. It is
// empty if none do, or if they wait for the gateway's own CPU or link.
func (t *Table) FindRemuxLimit() string {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	if time.Since(t.createdAt) >= t.starts.remuxWaitEnd {
		return ""
	}
	return t.starts.remuxLimit
}
