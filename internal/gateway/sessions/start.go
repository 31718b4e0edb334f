package sessions

import (
	"hash/maphash"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/ramp"
)

const (
	// The waiting sessions together retry once per retryPeriod for each started one, which bounds the cost of any queue.
	retryPeriod = 8 * time.Second
	// maxRetryDelay is below idleTimeout.
	minRetryDelay, maxRetryDelay = time.Second, 25 * time.Second
)

// startLimiter grants the gateway's own capacity. A scheduler cannot: a
// session that plays ready segments or an original needs nothing from it.
type startLimiter struct {
	mutex sync.Mutex
	ramp  ramp.Ramp
	// credit is the number of sessions that may start before the next sample.
	credit float64
}

func (l *startLimiter) takeCredit() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.credit < 1 {
		return false
	}
	l.credit--
	return true
}

// AddDelaySample records the gateway's queueing delay. The owner calls it every ramp.UpdateInterval.
func (t *Table) AddDelaySample(delay time.Duration) {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	t.starts.ramp.AddSample(delay > ramp.MaxDelay)
	added := t.starts.ramp.ComputeRate(int(t.startedCount.Load())) * ramp.UpdateInterval.Seconds()
	t.starts.credit = min(t.starts.credit+added, math.Ceil(2*added))
}

// GetStartRate returns the sessions per second that the gateway can start, or +Inf.
func (t *Table) GetStartRate() float64 {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	return t.starts.ramp.ComputeRate(int(t.startedCount.Load()))
}

// StartSession reports whether the gateway serves session id, which it then does until the
// session expires. If not, the client should try again after retryDelay.
func (t *Table) StartSession(id ID) (retryDelay time.Duration, isStarted bool) {
	var wait time.Duration
	t.useGroup(maphash.String(t.seed, id.Name), func(now time.Duration, g *Group) {
		current := g.getSession(now, id)
		if !current.isStarted && t.starts.takeCredit() {
			current.isStarted = true
			g.startedCount++
		}
		wait, isStarted = now-current.createdAt, current.isStarted
	})
	if isStarted {
		return 0, true
	}
	waitingRatio := float64(t.sessionCount.Load())/float64(max(t.startedCount.Load(), 1)) - 1
	return ComputeRetryDelay(wait, min(time.Duration(waitingRatio*float64(retryPeriod)), maxRetryDelay)), false
}

// ComputeRetryDelay doubles the wait so far. Its jitter spreads the sessions that arrived together.
func ComputeRetryDelay(wait, maxDelay time.Duration) time.Duration {
	delay := min(max(wait, maxDelay/4), maxDelay)
	return max(delay-rand.N(max(delay/4, 1)), minRetryDelay).Round(time.Millisecond)
}
