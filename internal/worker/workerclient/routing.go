package workerclient

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/rendezvous"
)

// All thresholds are relative to other workers. Fixed ones make a loaded cluster
// concentrate its requests on a few workers: see journal/originals.md.
const (
	// A request goes to its second worker if the first takes over spillLatencyRatio times as long, plus spillMargin.
	spillLatencyRatio = 2
	spillMargin       = 100 * time.Millisecond
	sampleLifetime    = 500 * time.Millisecond
	stallLifetime     = 30 * time.Second
	meanSampleCount   = 64
	// workerSampleCount keeps one seek, which waits for a whole chunk, from moving a worker's other viewers away from its caches.
	workerSampleCount = 16
	// Above maxDeclinesPerCall most workers are busy, and declines would only duplicate their source reads.
	maxDeclinesPerCall, declineSpan = 0.2, 256
)

type latencySample struct {
	latency    time.Duration
	measuredAt time.Time
}

// stalledRequest is a request that got no answer, and whose segment another worker has then copied.
type stalledRequest struct {
	latencySample
	// answerCount is that of the worker at the start of the request. Any later answer shows that the worker is not stalled.
	answerCount int64
}

// selectWorker returns a reachable worker outside excluded, or nil. It returns a stalled one only if all are stalled.
func (p *Pool) selectWorker(routingHash uint64, excluded []*worker) *worker {
	isAllowed := func(candidate *worker) bool { return candidate.isReachable() && !slices.Contains(excluded, candidate) }
	isPreferred := func(candidate *worker) bool { return isAllowed(candidate) && !p.isStalled(candidate) }
	if member := p.selectAmong(routingHash, isPreferred); member != nil {
		return member
	}
	return p.selectAmong(routingHash, isAllowed)
}

// selectAmong returns one of the two allowed workers with the highest rendezvous weights, or nil.
func (p *Pool) selectAmong(routingHash uint64, isAllowed func(*worker) bool) *worker {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	var first, second *worker
	var firstWeight, secondWeight uint64
	for _, candidate := range p.workers {
		switch weight := rendezvous.ComputeWeight(candidate.addressHash, routingHash); {
		case weight < secondWeight || !isAllowed(candidate):
		case weight < firstWeight:
			second, secondWeight = candidate, weight
		default:
			first, firstWeight, second, secondWeight = candidate, weight, first, firstWeight
		}
	}
	if second != nil && p.estimateLatency(first) > spillLatencyRatio*p.estimateLatency(second)+spillMargin {
		return second
	}
	return first
}

// getStallTime returns the wait of the request that shows that w is stalled, or zero.
func (w *worker) getStallTime() time.Duration {
	if stall := w.latestStall.Load(); stall != nil && stall.answerCount == w.answerCount.Load() &&
		time.Since(stall.measuredAt) < stallLifetime {
		return stall.latency
	}
	return 0
}

// isStalled is false once the other workers are about as slow, so that member gets requests if its capacity is needed.
func (p *Pool) isStalled(member *worker) bool {
	return member.getStallTime() > spillLatencyRatio*time.Duration(p.meanLatency.Load())+spillMargin
}

func (p *Pool) estimateLatency(member *worker) time.Duration {
	if stallTime := member.getStallTime(); stallTime > 0 {
		return stallTime
	}
	if sample := member.latestCall.Load(); sample != nil && time.Since(sample.measuredAt) < sampleLifetime+sample.latency {
		return sample.latency
	}
	return time.Duration(p.meanLatency.Load())
}

// recordLatency also takes the time until a call was cancelled.
func (p *Pool) recordLatency(member *worker, latency time.Duration) {
	estimate := p.estimateLatency(member)
	member.latestCall.Store(&latencySample{latency: estimate + (latency-estimate)/workerSampleCount, measuredAt: time.Now()})
}

// recordAnswer follows the response to a request that started at startTime. Requests without one
// do not count for meanLatency, or a lost zone would raise the timeouts by which its workers are left.
func (p *Pool) recordAnswer(startTime time.Time, hasSegments bool) {
	addSample(&p.meanLatency, time.Since(startTime))
	if latest := p.latestAnsweredStart.Load(); hasSegments && (latest == nil || startTime.After(*latest)) {
		p.latestAnsweredStart.CompareAndSwap(latest, &startTime)
	}
}

func addSample(mean *atomic.Int64, sample time.Duration) {
	mean.Add((int64(sample) - mean.Load()) / meanSampleCount)
}

func (p *Pool) recordDeclines(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.declines.AddSample(float64(count), declineSpan)
}

func (p *Pool) hasFewDeclines() bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.declines.Mean < maxDeclinesPerCall
}
