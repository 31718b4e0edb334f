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
)

var errCutOff = problem.Errorf(problem.Busy, "this gateway has reached no store node for %s", cutOffTimeout)

// MonitorStore polls isReachable until ctx is done. After cutOffTimeout without the store, the view serves nothing.
func (v *View) MonitorStore(ctx context.Context, isReachable func() bool) {
	for reachedAt := time.Now(); wait.Sleep(ctx, storeCheckInterval) == nil; {
		if isReachable() {
			reachedAt = time.Now()
		}
		v.isCutOff.Store(time.Since(reachedAt) > cutOffTimeout)
	}
}
