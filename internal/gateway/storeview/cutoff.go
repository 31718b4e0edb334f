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
	// A cache is shared once the store has been reachable for minContactTime, without a gap of maxContactGap.
	// By then the gateway has learned of a restore, after which a cached segment can differ from the stored one.
	minContactTime, maxContactGap = 2 * time.Second, time.Second
)

var errCutOff = problem.Errorf(problem.Busy, "this gateway has reached no store node for %s", cutOffTimeout)

// storeContact is a period in which the store was reachable.
type storeContact struct{ start, end time.Time }

// CheckSharing returns why other gateways must not read through this one, or nil.
func (v *View) CheckSharing() error {
	contact := v.contact.Load()
	if contact == nil || time.Since(contact.end) > maxContactGap || contact.end.Sub(contact.start) < minContactTime {
		return errNotShared
	}
	return nil
}

// MonitorStore polls isReachable until ctx is done. After cutOffTimeout without the store, the view serves nothing.
func (v *View) MonitorStore(ctx context.Context, isReachable func() bool) {
	for contact := (storeContact{time.Now(), time.Now()}); wait.Sleep(ctx, storeCheckInterval) == nil; {
		if isReachable() {
			if time.Since(contact.end) > maxContactGap {
				contact.start = time.Now()
			}
			contact.end = time.Now()
			v.contact.Store(new(contact))
		}
		v.isCutOff.Store(time.Since(contact.end) > cutOffTimeout)
	}
}
