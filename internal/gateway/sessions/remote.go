package sessions

import (
	"sync"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/capacity"
)

const (
	// announcementInterval is the time after which a restarted gateway knows all sessions of the others.
	announcementInterval = 15 * time.Second
	// remoteRetention covers lost announcements, and a stock player that plays its buffer before it moves.
	remoteRetention = 2 * time.Minute
	maxRemoteCount  = 500_000
)

// remoteSessions records the sessions that have played on other gateways. A client's own statement would be no evidence.
type remoteSessions struct {
	mutex   sync.Mutex
	records sessionRecords
}

func (t *Table) announceSessions(now time.Duration, g *Group) {
	if t.AnnounceSession == nil {
		return
	}
	for _, current := range g.sessions {
		if now >= current.nextAnnouncementAt && current.HasPlayed() && !current.isDeleted {
			current.nextAnnouncementAt = now + announcementInterval
			t.AnnounceSession(current.id.ComputeHash())
			if current.id.Scope != "" {
				t.AnnounceSession(ID{Name: current.id.Name}.ComputeHash()) // ScheduleRetry knows only the name.
			}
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

// mayMoveHere reports whether session id starts whatever the CPU delay. A full link is different: it causes no suspension.
func (t *Table) mayMoveHere(id ID) bool {
	return t.hasPlayedElsewhere(id) && t.Egress.GetState(0) != capacity.Full
}
