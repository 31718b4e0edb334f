package sessions

import (
	"context"
	"hash/maphash"
	"math"
	"runtime"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/wait"
)

// A session that waits for the scheduler's admission costs a gateway nearly as much CPU time as one that
// plays, so a saturated gateway creates no sessions. The values are chosen in journal/saturation.md.
const (
	probeInterval = 20 * time.Millisecond
	// saturationDelay is well below the delays at which a gateway gives up on a store node or a shard.
	saturationDelay = 80 * time.Millisecond
	// minSaturatingSessions is the session count below which a delay has another cause.
	minSaturatingSessions = 500
	// After saturation, no session is created for refusalPeriod. Until recoveryPeriod, their count grows by growthPerProbe.
	refusalPeriod, recoveryPeriod = 300 * time.Millisecond, 4 * time.Second
	growthPerProbe                = 0.001
)

// MonitorSaturation limits new sessions while goroutines wait for a CPU or reads wait for the store, until ctx is done.
func (t *Table) MonitorSaturation(ctx context.Context, getReadDelay func() time.Duration) {
	var saturatedAt time.Time
	for wait.Sleep(ctx, probeInterval) == nil {
		yieldedAt := time.Now()
		runtime.Gosched() // The goroutine continues after all others that are runnable.
		if max(time.Since(yieldedAt), getReadDelay()) > saturationDelay && t.CountSessions() >= minSaturatingSessions {
			saturatedAt = time.Now()
		}
		switch elapsed := time.Since(saturatedAt); {
		case elapsed < refusalPeriod:
			t.sessionCredit.Store(0)
		case elapsed < recoveryPeriod:
			t.sessionCredit.Store(int64(math.Ceil(growthPerProbe * float64(t.CountSessions()))))
		default:
			t.sessionCredit.Store(math.MaxInt64)
		}
	}
}

// AdmitSession creates session id unless the gateway is saturated. It refuses no stock player, which might not retry.
func (t *Table) AdmitSession(id ID) (err error) {
	if t.sessionCredit.Load() == math.MaxInt64 || id.Name == "" || strings.HasPrefix(id.Name, MintedPrefix) {
		return nil
	}
	t.useGroup(maphash.String(t.seed, id.Name), func(now time.Duration, g *Group) {
		if g.sessionsByID[ID{Scope: id.Scope, Name: id.Name}] == nil && t.sessionCredit.Add(-1) < 0 {
			err = ErrTooManyNewcomers
		} else {
			g.GetViewer(now, id)
		}
	})
	return err
}
