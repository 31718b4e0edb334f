package sessions

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
)

// pauseRetention is the least time for which a record of Group.paused lasts, unless maxSessionsPerStripe later ones displace it.
const pauseRetention = time.Hour

// sessionRecords is a set of results of ID.ComputeHash, which expire.
type sessionRecords struct {
	// current has received the records since rotatedAt, and previous those of the period before.
	current, previous map[demand.ID]struct{}
	rotatedAt         time.Duration
}

func (r *sessionRecords) addRecord(hash demand.ID) {
	if r.current == nil {
		r.current = map[demand.ID]struct{}{}
	}
	r.current[hash] = struct{}{}
}

func (r *sessionRecords) hasRecord(hash demand.ID) bool {
	_, isCurrent := r.current[hash]
	_, isPrevious := r.previous[hash]
	return isCurrent || isPrevious
}

// removeRecord reports whether hash had a record.
func (r *sessionRecords) removeRecord(hash demand.ID) bool {
	previousCount := len(r.current) + len(r.previous)
	delete(r.current, hash)
	delete(r.previous, hash)
	return len(r.current)+len(r.previous) < previousCount
}

// expireRecords keeps each record for at least retention, unless maxCount later ones displace it.
func (r *sessionRecords) expireRecords(now, retention time.Duration, maxCount int) {
	if now-r.rotatedAt >= retention || len(r.current) >= maxCount {
		r.current, r.previous, r.rotatedAt = nil, r.current, now
	}
}
