// Package fairshare bounds a resource that titles share, so that one whose source hangs cannot hold all of it.
package fairshare

import (
	"container/list"
	"context"
	"sync"
)

// maxShareRatio bounds the weight of one key, relative to the free weight. So one key holds
// about 2/3 of the capacity at most.
const maxShareRatio = 2

// The last 1/reserveDivisor of the capacity is for keys that hold nothing. Otherwise four keys could take it all.
const reserveDivisor = 4

// Semaphore is a weighted semaphore with a limit for each key. Callers are admitted in
// order, except for those whose key is at its limit. It is safe for concurrent use.
type Semaphore[Key comparable] struct {
	mutex                      sync.Mutex
	freeWeight, reservedWeight int64
	// extraWeight is the part of the total that exceeds the capacity.
	extraWeight int64
	heldWeights map[Key]int64
	waiters     list.List
}

type waiter[Key comparable] struct {
	key      Key
	weight   int64
	admitted chan struct{}
}

// NewSemaphore returns a semaphore whose holders have a total weight of at most capacity.
func NewSemaphore[Key comparable](capacity int64) *Semaphore[Key] {
	return &Semaphore[Key]{freeWeight: capacity, reservedWeight: capacity / reserveDivisor, heldWeights: map[Key]int64{}}
}

// NewSemaphoreWithExtraReserve is NewSemaphore with the reserve in addition to capacity, so that it costs no throughput.
func NewSemaphoreWithExtraReserve[Key comparable](capacity int64) *Semaphore[Key] {
	semaphore := NewSemaphore[Key](capacity)
	semaphore.extraWeight = semaphore.reservedWeight
	semaphore.freeWeight += semaphore.extraWeight
	return semaphore
}

// Acquire waits until key holds weight, which must not exceed the capacity. It holds nothing if ctx ends first.
func (s *Semaphore[Key]) Acquire(ctx context.Context, key Key, weight int64) error {
	if err := ctx.Err(); err != nil || weight == 0 {
		return err
	}
	added := &waiter[Key]{key, weight, make(chan struct{})}
	s.mutex.Lock()
	element := s.waiters.PushBack(added)
	s.admitWaitersLocked()
	s.mutex.Unlock()
	select {
	case <-added.admitted:
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-added.admitted:
		s.releaseLocked(key, weight)
	default:
		s.waiters.Remove(element)
		s.admitWaitersLocked()
	}
	return ctx.Err()
}

// Release reverses a successful Acquire.
func (s *Semaphore[Key]) Release(key Key, weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseLocked(key, weight)
}

func (s *Semaphore[Key]) releaseLocked(key Key, weight int64) {
	s.freeWeight += weight
	if s.heldWeights[key] -= weight; s.heldWeights[key] == 0 {
		delete(s.heldWeights, key)
	}
	s.admitWaitersLocked()
}

func (s *Semaphore[Key]) admitWaitersLocked() {
	for element := s.waiters.Front(); element != nil; {
		current, next := element.Value.(*waiter[Key]), element.Next()
		heldWeight, remainingWeight := s.heldWeights[current.key], s.freeWeight-current.weight
		if heldWeight == 0 || heldWeight <= maxShareRatio*(remainingWeight-s.extraWeight) && remainingWeight >= s.reservedWeight {
			if current.weight > s.freeWeight {
				return
			}
			s.freeWeight -= current.weight
			s.heldWeights[current.key] += current.weight
			s.waiters.Remove(element)
			close(current.admitted)
		}
		element = next
	}
}
