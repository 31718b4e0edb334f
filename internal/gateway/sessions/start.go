package sessions

import (
	"container/list"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/ramp"
)

// journal/saturation.md has the measurements behind these values.
const (
	// The refused sessions together retry once per retryPeriod for each started one, which bounds the cost of refusals.
	retryPeriod                  = 12 * time.Second
	minRetryDelay, maxRetryDelay = time.Second, 30 * time.Second
	// A CPU delay above suspensionDelay for suspensionPeriod suspends suspendedShare of the sessions.
	suspensionDelay  = 500 * time.Millisecond
	suspensionPeriod = 2 * time.Second
	suspendedShare   = 0.08
	// Newcomers replace ended sessions at once, up to refillShare of a count that decays by refillDecay in each sample.
	refillShare, refillDecay = 0.9, 0.995
)

// startLimiter grants the gateway's own capacity. A scheduler cannot: a
// session that plays ready segments or an original needs nothing from it.
type startLimiter struct {
	mutex sync.Mutex
	ramp  ramp.Ramp
	// credit is the number of sessions that may start before the next sample.
	credit float64
	// grants holds a *startGrant for each started session, the oldest first.
	grants list.List
	// refillCount is the number of grants below which a session starts without credit.
	refillCount float64
	// lastRetryAt is the latest time for which a retry is scheduled.
	lastRetryAt time.Duration
	// excessTime is the time for which the CPU delay has exceeded suspensionDelay since the last suspension.
	excessTime time.Duration
}

// startGrant is a session's share of the gateway. A nil grant is not valid.
type startGrant struct {
	limiter    *startLimiter
	element    *list.Element
	isReleased atomic.Bool
}

func (g *startGrant) isValid() bool { return g != nil && !g.isReleased.Load() }

func (g *startGrant) release() {
	if g.isValid() {
		g.limiter.mutex.Lock()
		defer g.limiter.mutex.Unlock()
		g.releaseLocked()
	}
}

func (g *startGrant) releaseLocked() {
	g.isReleased.Store(true)
	g.limiter.grants.Remove(g.element)
}

// requestGrant returns either a grant or the time after which to ask again.
func (l *startLimiter) requestGrant(now time.Duration) (_ *startGrant, retryDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.credit >= 1 || l.grants.Len() < max(ramp.MinSessionCount, int(l.refillCount)) {
		grant := &startGrant{limiter: l}
		l.credit, grant.element = max(l.credit-1, 0), l.grants.PushBack(grant)
		return grant, 0
	}
	retryAt := max(l.lastRetryAt+retryPeriod/time.Duration(l.grants.Len()), now+minRetryDelay)
	if retryAt > now+maxRetryDelay {
		return nil, (maxRetryDelay - rand.N(maxRetryDelay*2/3)).Round(time.Millisecond)
	}
	l.lastRetryAt = retryAt
	return nil, (retryAt - now).Round(time.Millisecond)
}

// suspendExcessLocked ends the latest grants before the delay reaches the clients' timeouts, whose retries would add load.
func (l *startLimiter) suspendExcessLocked(cpuDelay time.Duration) {
	if l.excessTime += ramp.UpdateInterval; cpuDelay <= suspensionDelay {
		l.excessTime = 0
	} else if l.excessTime >= suspensionPeriod {
		l.excessTime, l.refillCount = 0, 0
		for range min(int(suspendedShare*float64(l.grants.Len())), l.grants.Len()-ramp.MinSessionCount) {
			l.grants.Back().Value.(*startGrant).releaseLocked()
		}
	}
}

// AddDelaySample records how long requests wait for the CPU and for a read. The owner calls it every ramp.UpdateInterval.
func (t *Table) AddDelaySample(cpuDelay, readDelay time.Duration) {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	t.starts.suspendExcessLocked(cpuDelay)
	t.starts.refillCount = max(refillDecay*t.starts.refillCount, refillShare*float64(t.starts.grants.Len()))
	t.starts.ramp.AddSample(max(cpuDelay, readDelay))
	added := t.starts.ramp.ComputeRate(t.starts.grants.Len()) * ramp.UpdateInterval.Seconds()
	t.starts.credit = min(t.starts.credit+added, math.Ceil(2*added))
}

// GetStartRate returns the sessions per second that the gateway can start, or +Inf.
func (t *Table) GetStartRate() float64 {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	return t.starts.ramp.ComputeRate(t.starts.grants.Len())
}

// StartSession reports whether the gateway serves session id, which it then does until the session
// ends or is suspended. If not, the client should try again after retryDelay. A refusal leaves no state.
func (t *Table) StartSession(id ID) (retryDelay time.Duration, isStarted bool) {
	t.useGroup(maphash.String(t.seed, id.Name), func(now time.Duration, g *Group) {
		if current := g.findSession(id); current != nil && current.grant.isValid() {
			return
		}
		var grant *startGrant
		if grant, retryDelay = t.starts.requestGrant(now); grant != nil {
			g.getSession(now, id).grant = grant
		}
	})
	return retryDelay, retryDelay == 0
}

// EndSession withdraws the demand of session id, and frees its share of the gateway.
func (t *Table) EndSession(id ID) {
	t.useGroup(maphash.String(t.seed, id.Name), func(now time.Duration, g *Group) {
		if current := g.findSession(id); current != nil {
			current.WithdrawDemand(now)
			current.grant.release()
		}
	})
}

// ComputeRetryDelay doubles the wait so far. Its jitter spreads the sessions that arrived together.
func ComputeRetryDelay(wait, maxDelay time.Duration) time.Duration {
	delay := min(max(wait, maxDelay/4), maxDelay)
	return max(delay-rand.N(max(delay/4, 1)), minRetryDelay).Round(time.Millisecond)
}
