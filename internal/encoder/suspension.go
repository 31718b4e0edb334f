package encoder

import "sync"

// Suspension tells a running encode to stop using CPU without losing its
// progress. The zero value is not suspended, and a nil pointer never is.
type Suspension struct {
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
