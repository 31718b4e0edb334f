package encoder

import (
	"context"
	"sync"
)

// Suspension tells a running encode to stop using CPU without losing its
// progress. The zero value is not suspended, and a nil pointer never is.
type Suspension struct {
	// OnStart, if set, is called at the start of the first WaitUntilResumed, which precedes each encoder process.
	OnStart func()

	startOnce   sync.Once
	mutex       sync.Mutex
	isSuspended bool
	changed     chan struct{}
}

// SetSuspended suspends or resumes the encode.
func (s *Suspension) SetSuspended(isSuspended bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isSuspended != isSuspended && s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
	s.isSuspended = isSuspended
}

// GetState returns the current state and a channel that closes when it changes.
func (s *Suspension) GetState() (isSuspended bool, changed <-chan struct{}) {
	if s == nil {
		return false, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.isSuspended, s.changed
}

// WaitUntilResumed returns the error of ctx, once that is done or the encode is not suspended.
func (s *Suspension) WaitUntilResumed(ctx context.Context) error {
	if s != nil && s.OnStart != nil {
		s.startOnce.Do(s.OnStart)
	}
	for isSuspended, changed := s.GetState(); isSuspended && ctx.Err() == nil; isSuspended, changed = s.GetState() {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
