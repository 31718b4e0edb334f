package fairshare

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/average"
)

const (
	// A wait is a stall from minStallTime on, unless it is below stallRatio times the mean of latencySpan answered ones.
	// So a backend that is slow for all keys has no stalls.
	minStallTime            = time.Second
	stallRatio, latencySpan = 3, 16
	// The latency of a marked key includes its failed attempts, as on a throttled backend, up to maxMarkedLatency.
	maxMarkedLatency = 8 * time.Second
	// A key is forgotten idleLifetime after its last use. That exceeds the timeout of a request and the delay of its retry.
	idleLifetime = 20 * time.Second
)

// Stalls tracks the keys whose backend has not answered. The zero value is ready, and safe for concurrent use.
type Stalls[Key comparable] struct {
	mutex   sync.Mutex
	waits   map[Key]*keyWait
	sweptAt time.Time
	// latency is in nanoseconds.
	latency average.Moving
}

type keyWait struct {
	startedAt, usedAt time.Time
	// lifetime ends with the next answer.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// RecordWait marks key until RecordAnswer, and returns the time for which it has been marked.
func (s *Stalls[Key]) RecordWait(key Key) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	marked := s.useWaitLocked(key)
	if marked == nil {
		if s.waits == nil {
			s.waits = map[Key]*keyWait{}
		}
		marked = &keyWait{startedAt: time.Now(), usedAt: time.Now()}
		marked.lifetime, marked.endLifetime = context.WithCancel(context.Background())
		s.waits[key] = marked
	}
	return time.Since(marked.startedAt)
}

// RecordAnswer removes the mark of key, whose backend has answered after latency.
func (s *Stalls[Key]) RecordAnswer(key Key, latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if marked := s.waits[key]; marked != nil {
		latency = max(latency, min(time.Since(marked.startedAt), maxMarkedLatency))
		marked.endLifetime()
		delete(s.waits, key)
	}
	s.latency.AddSample(float64(latency), latencySpan)
}

// ComputeStallTime returns the duration from which a wait is a stall.
func (s *Stalls[Key]) ComputeStallTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(minStallTime, time.Duration(stallRatio*s.latency.Mean))
}

// IsMarked reports whether key has had no answer since RecordWait.
func (s *Stalls[Key]) IsMarked(key Key) bool { return s.findWait(key) != nil }

// findWait returns nil unless key is marked.
func (s *Stalls[Key]) findWait(key Key) *keyWait {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.useWaitLocked(key)
}

func (s *Stalls[Key]) useWaitLocked(key Key) *keyWait {
	if len(s.waits) == 0 {
		return nil
	}
	now := time.Now()
	if now.Sub(s.sweptAt) > minStallTime {
		s.sweptAt = now
		maps.DeleteFunc(s.waits, func(_ Key, marked *keyWait) bool { return now.Sub(marked.usedAt) > idleLifetime })
	}
	marked := s.waits[key]
	if marked != nil {
		marked.usedAt = now
	}
	return marked
}
