package sessions

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
)

// pauseRetention is the least time for which a record lasts, unless maxSessionsPerStripe later ones displace it.
const pauseRetention = time.Hour

// pausedSessions records the hashes of the removed sessions that had played.
// A paused stock player sends nothing, so it cannot be told from one that has left.
type pausedSessions struct {
	// current has received the records since rotatedAt, and previous those of the period before.
	current, previous map[demand.ID]struct{}
	rotatedAt         time.Duration
}

func (p *pausedSessions) addRecord(hash demand.ID) {
	if p.current == nil {
		p.current = map[demand.ID]struct{}{}
	}
	p.current[hash] = struct{}{}
}

// removeRecord reports whether hash had a record.
func (p *pausedSessions) removeRecord(hash demand.ID) bool {
	previousCount := len(p.current) + len(p.previous)
	delete(p.current, hash)
	delete(p.previous, hash)
	return len(p.current)+len(p.previous) < previousCount
}

func (p *pausedSessions) expireRecords(now time.Duration) {
	if now-p.rotatedAt >= pauseRetention || len(p.current) >= maxSessionsPerStripe {
		p.current, p.previous, p.rotatedAt = nil, p.current, now
	}
}
