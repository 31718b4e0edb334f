package sessions

import (
	"sync"
	"time"

	"github.com/dimora/playhead/internal/demand"
)

const (
	// announcementInterval is the period in which a session is announced again.
	announcementInterval = 15 * time.Second
	// remoteRetention covers lost announcements, and a stock player that plays its buffer before it moves.
	remoteRetention  = 2 * time.Minute
	maxRemoteCount   = 500_000
	maxMoveLinkDelay = 500 * time.Millisecond
)

// remoteSessions records the sessions that other gateways have admitted. A client's own statement would be no evidence.
type remoteSessions struct {
	mutex   sync.Mutex
	records sessionRecords
}

// announceSession does nothing unless current is admitted and its announcement is due.
func (t *Table) announceSession(now time.Duration, current *session) {
	if t.AnnounceSession != nil && now >= current.nextAnnouncementAt && current.mayRemux() && !current.isDeleted {
		current.nextAnnouncementAt = now + announcementInterval
		t.AnnounceSession(current.id.ComputeHash())
		if current.id.Scope != "" {
			t.AnnounceSession(ID{Name: current.id.Name}.ComputeHash()) // ScheduleRetry knows only the name.
		}
	}
}

// AddRemoteSessions records hashes, which other gateways have passed to AnnounceSession.
func (t *Table) AddRemoteSessions(hashes []uint64) {
	t.remote.mutex.Lock()
	defer t.remote.mutex.Unlock()
	t.remote.records.expireRecords(time.Since(t.createdAt), remoteRetention, maxRemoteCount)
	for _, hash := range hashes {
		t.remote.records.addRecord(demand.ID(hash))
	}
}

// hasPlayedElsewhere reports whether session id has played on another gateway.
func (t *Table) hasPlayedElsewhere(id ID) bool {
	t.remote.mutex.Lock()
	defer t.remote.mutex.Unlock()
	t.remote.records.expireRecords(time.Since(t.createdAt), remoteRetention, maxRemoteCount)
	return t.remote.records.hasRecord(id.ComputeHash())
}

// mayMoveHere reports whether session id starts whatever the gateway's limits. It may use the margin that newcomers leave
// on the link, but a link with a standing queue would stall it and the others.
func (t *Table) mayMoveHere(id ID) bool {
	return t.hasPlayedElsewhere(id) && t.Egress.GetLastingDelay() < maxMoveLinkDelay
}
