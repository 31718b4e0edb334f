package sessions

import (
	"container/list"
	"hash/maphash"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/gateway/capacity"
	"github.com/dimora/playhead/internal/ramp"
)

// journal/saturation.md has the measurements behind these values.
const (
	// The refused sessions together retry once per retryPeriod for each started one, which bounds the cost of refusals.
	retryPeriod                  = 12 * time.Second
	minRetryDelay, maxRetryDelay = time.Second, 30 * time.Second
	// Above pacingDelay a start is postponed. If that lasts for maxPacingTime, starts are limited as if sessions waited.
	pacingDelay, maxPacingTime = 50 * time.Millisecond, 300 * time.Millisecond
	// minScaledCount replaces a lower number of started sessions in those rates, so that a short queue has no long effect.
	minScaledCount = 1000
	// While many sessions wait, the started ones grow by a share in this range each second: the less delay, the faster.
	minGrowthRate, maxGrowthRate = 0.01, 0.05
	delaySampleSpan              = 5
	// Near the capacity, the delay is periodic. So newcomers follow its peak, which decays by peakDecay in each sample.
	// At maxPeakDelay their growth rate is minNewcomerRate.
	maxPeakDelay, peakDecay, minNewcomerRate = 300 * time.Millisecond, 0.98, 0.002
	// A mean delay below idleDelay shows idle resources, and raises the growth rate up to idleGrowthRate.
	idleDelay, idleSampleSpan, idleGrowthRate = 20 * time.Millisecond, 10, 0.3
	// A CPU delay above suspensionDelay throughout a suspensionPeriod suspends up to
	// maxSuspendedShare of the sessions: those without which the queue ends within drainPeriod.
	suspensionDelay               = 500 * time.Millisecond
	suspensionPeriod, drainPeriod = 2 * time.Second, 15 * time.Second
	maxSuspendedShare             = 0.1
	// A suspended session retries within resumptionDelay. No newcomer starts until it has resumed, or missed a retry.
	resumptionDelay, resumptionTimeout = 2 * time.Second, 5 * time.Second
	// Newcomers replace ended sessions at once, up to refillShare of a count that decays by refillDecay in each sample.
	refillShare, refillDecay = 0.9, 0.995
)

// The gateway's own limits. That of its CPU time includes its reads from the store.
const limitCPU, limitIngress, limitEgress = "cpu", "ingress", "egress"

// StartLimits lists the causes of a deferred start.
var StartLimits = []string{limitCPU, limitIngress, limitEgress, client.LimitWorkers, client.LimitStore, client.LimitSource}

// startLimiter grants the gateway's own capacity. A scheduler cannot: a
// session that plays ready segments or an original needs nothing from it.
type startLimiter struct {
	mutex sync.Mutex
	ramp  ramp.Ramp
	// credit is the number of sessions that may start before the next sample.
	credit float64
	// passCount new sessions have passed ScheduleRetry since the latest sample, which left room for passLimit.
	passCount, passLimit float64
	// requestDelay is the longest wait for any of the gateway's resources, in seconds.
	requestDelay average.Moving
	// grants holds a *startGrant for each started session, the oldest first.
	grants list.List
	// grantCounts is keyed by the hash of a session's name.
	grantCounts map[uint64]int
	// deferredCounts is keyed by the elements of StartLimits.
	deferredCounts map[string]int64
	// waitExpiries is indexed by that hash. A collision only lengthens a retry delay.
	waitExpiries [1 << 16]time.Duration
	// retryDeadlines is indexed likewise. A session counts as waiting until then, unless it starts.
	retryDeadlines [1 << 16]time.Duration
	// suspensionExpiries holds the time until which each suspended session precedes the newcomers, by that hash.
	suspensionExpiries map[uint64]time.Duration
	// pacingTime is the time for which the CPU delay has exceeded pacingDelay.
	pacingTime time.Duration
	// refillCount is the number of grants below which a session starts without credit.
	refillCount float64
	peakDelay   time.Duration
	// lastRetryAt is the latest time for which a retry is scheduled. ownRetryAt covers only the gateway's own limits.
	lastRetryAt, ownRetryAt time.Duration
	// remuxWaitEnd is the latest retry deadline of a session that waits for remuxes.
	remuxWaitEnd time.Duration
	// remuxLimit is the result of FindRemuxLimit until then.
	remuxLimit string
	// ownLimit is limitCPU or limitIngress, whichever has last delayed requests by over pacingDelay.
	ownLimit string
	// egress is Table.Egress.
	egress *capacity.Meter
	// cpuDelay is in seconds. It was initialDelay at excessStart, and has exceeded suspensionDelay since.
	cpuDelay     average.Moving
	initialDelay float64
	excessStart  time.Duration
}

// startGrant is a session's share of the gateway. A nil grant is not valid.
type startGrant struct {
	limiter    *startLimiter
	element    *list.Element
	nameHash   uint64
	grantedAt  time.Duration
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
	if g.isReleased.Swap(true) {
		return
	}
	g.limiter.grants.Remove(g.element)
	if g.limiter.grantCounts[g.nameHash]--; g.limiter.grantCounts[g.nameHash] == 0 {
		delete(g.limiter.grantCounts, g.nameHash)
	}
}

func (l *startLimiter) hasCapacityLocked(nameHash uint64) bool {
	if l.egress.GetState(0) == capacity.Full {
		return false
	} else if _, isSuspended := l.suspensionExpiries[nameHash]; !isSuspended && len(l.suspensionExpiries) > 0 {
		return l.grants.Len() < ramp.MinSessionCount
	}
	return l.credit >= 1 || l.grants.Len() < max(ramp.MinSessionCount, int(l.refillCount))
}

// takePassLocked is hasCapacityLocked for a request that has yet to reach its handler. The credit remains until
// one does, so all waiting sessions would meanwhile pass, and get a refusal that costs several times as much.
func (l *startLimiter) takePassLocked(nameHash uint64) bool {
	if _, isSuspended := l.suspensionExpiries[nameHash]; isSuspended || !l.hasCapacityLocked(nameHash) {
		return l.hasCapacityLocked(nameHash)
	}
	l.passCount++
	return l.passCount <= max(l.passLimit, 1)
}

// requestGrant returns a grant, or the time after which the client should ask again. If canPostpone, it may return neither.
func (l *startLimiter) requestGrant(now time.Duration, nameHash uint64, canPostpone bool) (*startGrant, time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isLinkQueued := l.egress.GetState(0) == capacity.Queued
	if !l.hasCapacityLocked(nameHash) || isLinkQueued && !canPostpone {
		return nil, l.scheduleOwnRetryLocked(now, nameHash, l.findStartLimit())
	} else if canPostpone && (l.pacingTime > 0 && now > l.ownRetryAt || isLinkQueued) {
		return nil, 0
	}
	l.egress.ExpectNewcomer()
	return l.addGrantLocked(now, nameHash), 0
}

// restoreGrant returns a grant whatever the capacity, for a session that has played before.
func (l *startLimiter) restoreGrant(grantedAt time.Duration, nameHash uint64) *startGrant {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.addGrantLocked(grantedAt, nameHash)
}

func (l *startLimiter) addGrantLocked(grantedAt time.Duration, nameHash uint64) *startGrant {
	grant := &startGrant{limiter: l, nameHash: nameHash, grantedAt: grantedAt}
	l.credit, grant.element = max(l.credit-1, 0), l.grants.PushBack(grant)
	l.grantCounts[nameHash]++
	delete(l.suspensionExpiries, nameHash)
	l.endWaitLocked(nameHash)
	return grant
}

func (l *startLimiter) endWaitLocked(nameHash uint64) {
	l.retryDeadlines[nameHash%uint64(len(l.retryDeadlines))] = 0
}

// findStartLimit returns the element of StartLimits for which a session gets no grant.
func (l *startLimiter) findStartLimit() string {
	if l.egress.GetState(0) != capacity.Free {
		return limitEgress
	}
	return limitCPU
}

// scheduleOwnRetryLocked is scheduleRetryLocked for a limit of this gateway. Only those slow its starts and filter connections.
func (l *startLimiter) scheduleOwnRetryLocked(now time.Duration, nameHash uint64, limit string) (retryDelay time.Duration) {
	retryDelay = l.scheduleRetryLocked(now, nameHash, limit)
	l.ownRetryAt = l.lastRetryAt
	return retryDelay
}

func (l *startLimiter) scheduleRetryLocked(now time.Duration, nameHash uint64, limit string) (retryDelay time.Duration) {
	l.deferredCounts[limit]++
	spacing := retryPeriod / time.Duration(max(l.grants.Len(), minScaledCount))
	l.lastRetryAt = min(max(l.lastRetryAt+spacing, now+minRetryDelay), now+maxRetryDelay)
	// With equal waits, the sessions of one surge would all be absent while the gateway has capacity for them.
	wait, expiry := retryPeriod+rand.N(maxRetryDelay), &l.waitExpiries[nameHash%uint64(len(l.waitExpiries))]
	wait = max(wait, retryPeriod*4/3) // ComputeRetryDelay takes off up to a quarter.
	if now >= *expiry {
		wait = 0 // The first retry is early, in case the queue is about to end.
	}
	*expiry = now + 2*maxRetryDelay
	retryDelay = ComputeRetryDelay(wait, l.lastRetryAt-now)
	if _, isSuspended := l.suspensionExpiries[nameHash]; isSuspended {
		retryDelay, l.suspensionExpiries[nameHash] = ComputeRetryDelay(resumptionDelay, resumptionDelay), now+resumptionTimeout
	}
	l.retryDeadlines[nameHash%uint64(len(l.retryDeadlines))] = now + retryDelay + minRetryDelay
	return retryDelay
}

// suspendExcessLocked ends the latest grants before the delay reaches the clients' timeouts, whose retries would add load.
func (l *startLimiter) suspendExcessLocked(now, latestDelay time.Duration) {
	switch delay := l.cpuDelay.Mean; {
	case delay <= suspensionDelay.Seconds() || latestDelay <= ramp.MaxDelay || now <= l.excessStart:
		l.initialDelay, l.excessStart = delay, max(now, l.excessStart)
	case now-l.excessStart >= suspensionPeriod:
		share := min((delay-l.initialDelay)/(now-l.excessStart).Seconds()+delay/drainPeriod.Seconds(), maxSuspendedShare)
		for range min(int(share*float64(l.grants.Len())), l.grants.Len()-ramp.MinSessionCount) {
			latest := l.grants.Back().Value.(*startGrant)
			latest.releaseLocked()
			l.refillCount, l.suspensionExpiries[latest.nameHash] = 0, now+resumptionTimeout
		}
		// The suspended sessions send requests for one more period.
		l.excessStart = now + suspensionPeriod
	}
}

func (l *startLimiter) getCPUDelayLocked() time.Duration {
	return time.Duration(l.cpuDelay.Mean * float64(time.Second))
}

func (l *startLimiter) addRequestDelayLocked(delay time.Duration) {
	if l.egress.GetState(0) != capacity.Free {
		delay = max(delay, ramp.MaxDelay)
	}
	l.requestDelay.AddExponentialSample(delay.Seconds(), idleSampleSpan)
}

// AddDelaySample records how long requests wait for the CPU and for a read. The owner calls it every ramp.UpdateInterval.
func (t *Table) AddDelaySample(cpuDelay, readDelay time.Duration) {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	now := time.Since(t.createdAt)
	turnDelay := t.turns.addSampleLocked(now, cpuDelay, t.starts.ownRetryAt > now)
	cpuDelay = max(cpuDelay, turnDelay/turnDelayTolerance)
	t.starts.cpuDelay.AddExponentialSample(cpuDelay.Seconds(), delaySampleSpan)
	ingressDelay, _ := t.Remuxes.Ingress.GetDelays()
	t.Remuxes.SetOwnDelay(t.starts.getCPUDelayLocked() + ingressDelay)
	if t.starts.getCPUDelayLocked() > pacingDelay {
		t.starts.ownLimit = limitCPU
	} else if ingressDelay > pacingDelay {
		t.starts.ownLimit = limitIngress
	}
	maps.DeleteFunc(t.starts.suspensionExpiries, func(_ uint64, expiry time.Duration) bool { return now >= expiry })
	t.starts.suspendExcessLocked(now, cpuDelay)
	if t.starts.pacingTime += ramp.UpdateInterval; max(cpuDelay, turnDelay) <= pacingDelay {
		t.starts.pacingTime = 0
	}
	t.starts.refillCount = max(refillDecay*t.starts.refillCount, refillShare*float64(t.starts.grants.Len()))
	t.starts.addRequestDelayLocked(max(cpuDelay, turnDelay, readDelay, ingressDelay))
	t.starts.ramp.AddSample(max(cpuDelay, turnDelay, readDelay))
	t.starts.peakDelay = min(max(time.Duration(peakDecay*float64(t.starts.peakDelay)), cpuDelay, turnDelay), 2*maxPeakDelay)
	rate := t.starts.ramp.ComputeRate(t.starts.grants.Len())
	if t.starts.pacingTime >= maxPacingTime || t.starts.ownRetryAt > now+2*minRetryDelay {
		growthRate := max(maxGrowthRate*(1-t.starts.cpuDelay.Mean/ramp.MaxDelay.Seconds()), minGrowthRate)
		if len(t.starts.suspensionExpiries) == 0 {
			growthRate = min(growthRate, max(maxGrowthRate*(1-float64(t.starts.peakDelay)/float64(maxPeakDelay)), minNewcomerRate))
		}
		growthRate = max(growthRate, idleGrowthRate*(1-t.starts.requestDelay.Mean/idleDelay.Seconds()))
		rate = min(rate, growthRate*float64(max(t.starts.grants.Len(), minScaledCount)))
	}
	added := rate * ramp.UpdateInterval.Seconds()
	t.starts.credit = min(t.starts.credit+added, math.Ceil(2*added))
	t.starts.passCount = 0
	t.starts.passLimit = t.starts.credit + max(max(t.starts.refillCount, ramp.MinSessionCount)-float64(t.starts.grants.Len()), 0)
}

// GetStartRate returns the sessions per second that the gateway can start, or +Inf.
func (t *Table) GetStartRate() float64 {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	return t.starts.ramp.ComputeRate(t.starts.grants.Len())
}

// StartSession reports whether the gateway serves session id, which it then does until the session ends or is suspended.
// If not, the client should try again after retryDelay. A refusal creates no session. The call can take maxPacingTime.
func (t *Table) StartSession(id ID) (retryDelay time.Duration, isStarted bool) {
	nameHash := maphash.String(t.seed, id.Name)
	for pacingEnd := time.Now().Add(maxPacingTime); ; {
		remainingTime := time.Until(pacingEnd)
		t.useGroup(nameHash, func(now time.Duration, g *Group) {
			current := g.findSession(id)
			if current != nil && current.isResuming {
				current.grant, current.isResuming = t.starts.restoreGrant(0, nameHash), false
			} else if (current == nil || current.grant == nil) && t.mayMoveHere(id) {
				// The grant is recent, so it yields to the gateway's own sessions in turnQueue and in a suspension.
				current = g.getSession(now, id)
				current.grant = t.starts.restoreGrant(now, nameHash)
				g.setDeleted(current, false)
			}
			if isStarted = current != nil && current.grant.isValid(); isStarted {
				return
			}
			var grant *startGrant
			if grant, retryDelay = t.starts.requestGrant(now, nameHash, remainingTime > 0); grant != nil {
				current = g.getSession(now, id)
				current.grant, isStarted = grant, true
				g.setDeleted(current, false)
			}
		})
		if isStarted || retryDelay > 0 {
			return retryDelay, isStarted
		}
		time.Sleep(min(ramp.UpdateInterval, remainingTime))
	}
}

// HasWaitingSessions reports whether a retry is scheduled because of one of the gateway's own limits.
func (t *Table) HasWaitingSessions() bool {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	return t.starts.ownRetryAt > time.Since(t.createdAt)
}

// HasStartedSession reports whether the gateway serves a session called name in any scope.
func (t *Table) HasStartedSession(name string) bool {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	return t.starts.grantCounts[maphash.String(t.seed, name)] > 0
}

// ScheduleRetry returns the retryDelay of StartSession if that would refuse a session called name in any scope, and otherwise 0.
func (t *Table) ScheduleRetry(name string) time.Duration {
	if t.mayMoveHere(ID{Name: name}) {
		return 0
	}
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	nameHash := maphash.String(t.seed, name)
	if t.starts.grantCounts[nameHash] > 0 || t.starts.takePassLocked(nameHash) {
		return 0
	}
	return t.starts.scheduleOwnRetryLocked(time.Since(t.createdAt), nameHash, t.starts.findStartLimit())
}

// CountDeferredStarts returns the number of retries that were scheduled because of limit, an element of StartLimits.
func (t *Table) CountDeferredStarts(limit string) int64 {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	return t.starts.deferredCounts[limit]
}

// EstimateWaitingCount returns the number of sessions that were refused and are expected to retry.
func (t *Table) EstimateWaitingCount() int64 {
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	now, totalCount, freeCount := time.Since(t.createdAt), float64(len(t.starts.retryDeadlines)), 0.0
	for _, deadline := range &t.starts.retryDeadlines {
		if deadline <= now {
			freeCount++
		}
	}
	// Linear counting allows for the collisions.
	return int64(math.Round(totalCount * math.Log(totalCount/max(freeCount, 1))))
}

// EndSession withdraws the demand of session id, and frees its share of the gateway.
func (t *Table) EndSession(id ID) {
	t.useGroup(maphash.String(t.seed, id.Name), func(now time.Duration, g *Group) {
		g.paused.removeRecord(id.ComputeHash())
		g.pausedOriginals.removeRecord(id.ComputeHash())
		if current := g.findSession(id); current != nil {
			current.WithdrawDemand(now)
			current.grant.release()
			g.setDeleted(current, true)
		}
	})
}

// ComputeRetryDelay doubles the wait so far. Its jitter spreads the sessions that arrived together.
func ComputeRetryDelay(wait, maxDelay time.Duration) time.Duration {
	delay := min(max(wait, maxDelay/4), maxDelay)
	return max(delay-rand.N(max(delay/4, 1)), minRetryDelay).Round(time.Millisecond)
}
