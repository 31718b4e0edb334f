// Package schedulertest replaces the store for tests and benchmarks of the scheduler role.
package schedulertest

import (
	"net"
	"sync"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// Store is one scheduler's view of a store that is always ready and accepts every tier.
type Store struct {
	// GetSnapshot returns the ready segments of title.
	GetSnapshot func(title segment.TitleVersion) map[segment.Track]segment.IndexSet

	mutex   sync.Mutex
	onEvent func(model.Event)
}

// BuildConfig returns the configuration of a scheduler that uses the store.
func (s *Store) BuildConfig(listener net.Listener) scheduler.Config {
	return scheduler.Config{Listener: listener, Store: s, NewWatcher: func(onEvent func(model.Event)) scheduler.Watcher {
		s.setHandler(onEvent)
		return s
	}}
}

// ReportReady tells the scheduler that key is ready.
func (s *Store) ReportReady(key segment.Key) {
	s.sendEvent(model.Event{Kind: model.EventReady, Title: key.Title, Entry: model.Entry{Key: key}})
}

// Subscribe implements scheduler.Watcher.
func (s *Store) Subscribe(title segment.TitleVersion) {
	go func() {
		s.sendEvent(model.Event{Kind: model.EventSnapshot, Title: title, Ready: s.GetSnapshot(title)})
	}()
}

// Unsubscribe implements scheduler.Watcher. A scheduler ignores the events of titles that it has dropped.
func (s *Store) Unsubscribe(segment.TitleVersion) {}

// IsCurrent implements scheduler.Watcher.
func (*Store) IsCurrent() bool { return true }

// Close implements scheduler.Watcher.
func (s *Store) Close() { s.setHandler(nil) }

// GetBackpressure implements scheduler.Store.
func (s *Store) GetBackpressure() demand.Backpressure { return demand.Backpressure{} }

// CheckReadiness implements scheduler.Store.
func (s *Store) CheckReadiness() error { return nil }

func (s *Store) setHandler(onEvent func(model.Event)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.onEvent = onEvent
}

func (s *Store) sendEvent(event model.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.onEvent != nil {
		s.onEvent(event)
	}
}

// GetPublishCapacity reports no limit.
func (*Store) GetPublishCapacity() model.PublishCapacity { return model.PublishCapacity{} }
