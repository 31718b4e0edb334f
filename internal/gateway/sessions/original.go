package sessions

import (
	"hash/maphash"
	"time"

	"github.com/dimora/playhead/internal/gateway/capacity"
)

const (
	// ownLimitRetention covers the time for which admission keeps the load below that at which the gateway's own delay showed.
	ownLimitRetention = 45 * time.Second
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
// A session that has played on another gateway is admitted at once, because its move adds no remuxes.
func (t *Table) AdmitToOriginal(id ID, remuxLoad float64, pacingStart time.Time) (retryDelay time.Duration) {
	nameHash := maphash.String(t.seed, id.Name)
	for {
		state := capacity.Free
		t.useGroup(nameHash, func(now time.Duration, g *Group) {
			current := g.getSession(now, id)
			if !current.mayRemux() && !t.hasPlayedElsewhere(id) {
				state = t.Remuxes.AdmitNewcomer(remuxLoad)
			}
			t.starts.mutex.Lock()
			defer t.starts.mutex.Unlock()
			if current.isAdmittedToOriginal = state == capacity.Free; current.isAdmittedToOriginal {
				t.starts.endWaitLocked(nameHash)
			} else if state == capacity.Full || time.Since(pacingStart) >= maxPacingTime {
				limit := t.starts.ownLimit
				if now >= t.starts.ownLimitEnd {
					limit = t.Remuxes.FindLimit(remuxLoad)
				}
				retryDelay = t.starts.scheduleRetryLocked(now, nameHash, limit)
				t.starts.remuxLoad = remuxLoad
				t.starts.remuxWaitEnd = max(t.starts.remuxWaitEnd, now+retryDelay+minRetryDelay)
			}
		})
		if state == capacity.Free || retryDelay > 0 {
			return retryDelay
		}
		time.Sleep(capacity.TickInterval)
	}
}

// HasRemuxWaiters reports whether a session that AdmitToOriginal has refused is expected to retry.
func (t *Table) HasRemuxWaiters() bool {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	return t.starts.remuxWaitEnd > time.Since(t.createdAt)
}

// FindRemuxLimit returns the client.Status.AdmissionLimit for which newcomers to originals wait. It is
// empty if none do, or if requests have recently waited for the gateway's own CPU or link, which delays remuxes too.
func (t *Table) FindRemuxLimit() string {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	if now := time.Since(t.createdAt); now >= t.starts.remuxWaitEnd || now < t.starts.ownLimitEnd {
		return ""
	}
	return t.Remuxes.FindLimit(t.starts.remuxLoad)
}
