package storeview

import (
	"context"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// cutOffTimeout bounds the time for which a gateway that misses a purge serves the purged title.
	cutOffTimeout      = 45 * time.Second
	storeCheckInterval = 100 * time.Millisecond
	// A check counts once confirmationCount more have passed. After a pause or a partition, the first ones
	// see old heartbeats, and the watcher may not have left a node that lags. Both end within 0.6 s.
	confirmationCount = 8
	// A cache is shared once the store has been reachable for minContactTime, without a gap of maxContactGap.
	// By then the gateway has learned of a restore, after which a cached segment can differ from the stored one.
	minContactTime, maxContactGap = 2 * time.Second, time.Second
)

// ErrCutOff is the error for everything while the view may have missed a purge more than cutOffTimeout ago.
var ErrCutOff = problem.Errorf(problem.Busy, "this gateway has had no reports from the store for %s", cutOffTimeout)

// storeContact is a period in which the store was reachable.
type storeContact struct {
	start, end time.Time
	// confirmedAt is the time up to which the view has all events. It can precede start.
	confirmedAt time.Time
}

// CheckSharing returns why other gateways must not read through this one, or nil.
func (v *View) CheckSharing() error {
	contact := v.contact.Load()
	if contact == nil || time.Since(contact.end) > maxContactGap || contact.end.Sub(contact.start) < minContactTime {
		return errNotShared
	}
	return nil
}

// IsCutOff reports whether the view serves nothing. It reads the clock, because a stored result would be outdated after
// a pause of the process.
func (v *View) IsCutOff() bool {
	contact := v.contact.Load()
	return contact != nil && time.Since(contact.confirmedAt) > cutOffTimeout
}

// MonitorStore polls isCurrent, which reports whether the store's events arrive, until
// ctx is done. After cutOffTimeout without them, the view serves nothing.
func (v *View) MonitorStore(ctx context.Context, isCurrent func() bool) {
	contact := storeContact{confirmedAt: time.Now()}
	var passedChecks []time.Time
	for v.contact.Store(new(contact)); wait.Sleep(ctx, storeCheckInterval) == nil; v.contact.Store(new(contact)) {
		now := time.Now()
		if !isCurrent() {
			passedChecks = nil
			continue
		}
		if now.Sub(contact.end) > maxContactGap {
			contact.start = now
		}
		if contact.end, passedChecks = now, append(passedChecks, now); len(passedChecks) > confirmationCount {
			contact.confirmedAt, passedChecks = passedChecks[0], passedChecks[1:]
		}
	}
}
