// Package watch serves the Watch streams of a store node, and tracks which titles are watched.
package watch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
)

// maxQueuedEvents bounds the events of one stream. A stream that falls further
// behind is ended, and its client starts again from snapshots.
const maxQueuedEvents = 200_000

// Index is the part of index.Index that snapshots are read from.
type Index interface {
	GetReadySets(title segment.TitleVersion) (map[segment.Track]segment.IndexSet, error)
}

// Hub distributes index changes to streams. It is safe for concurrent use.
type Hub struct {
	mutex       sync.Mutex
	streams     map[*stream]struct{}
	subscribers map[segment.TitleVersion][]*stream
	// recentTitles maps each title whose subscriptions changed since the last
	// TakeWatchedTitles to its title ID, if that is known.
	recentTitles map[segment.TitleVersion]string
}

// NewHub returns a hub without streams.
func NewHub() *Hub {
	return &Hub{
		streams:      map[*stream]struct{}{},
		subscribers:  map[segment.TitleVersion][]*stream{},
		recentTitles: map[segment.TitleVersion]string{},
	}
}

// PublishChanges queues changes, which are already visible in the index, for their subscribers. It does not block.
func (h *Hub) PublishChanges(changes index.Changes) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if changes.IsReset {
		for subscriber := range h.streams {
			subscriber.cancel(errors.New("a snapshot replaced the index"))
		}
	}
	for _, entry := range changes.Committed {
		subscribers := h.subscribers[entry.Key.Title]
		if len(subscribers) == 0 {
			continue
		}
		encoded := entry.AppendTo(make([]byte, 0, storepb.TypicalEntryBytes))
		for _, subscriber := range subscribers {
			subscriber.queueEventLocked(&subscriber.readyEntries, encoded)
		}
	}
	for _, title := range changes.Retired {
		for _, subscriber := range h.subscribers[title] {
			subscriber.queueEventLocked(&subscriber.retiredTitles, title.AppendTo(nil))
			delete(subscriber.titles, title)
		}
		delete(h.subscribers, title)
	}
}

// TakeWatchedTitles returns the titles that were subscribed or unsubscribed since
// the last call, with their title IDs where known. With includeCurrent, it adds
// all titles that are subscribed now.
func (h *Hub) TakeWatchedTitles(includeCurrent bool) map[segment.TitleVersion]string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if includeCurrent {
		for title := range h.subscribers {
			h.markWatchedLocked(title, "")
		}
	}
	titles := h.recentTitles
	h.recentTitles = map[segment.TitleVersion]string{}
	return titles
}

// RestoreWatchedTitles undoes the TakeWatchedTitles that returned titles.
func (h *Hub) RestoreWatchedTitles(titles map[segment.TitleVersion]string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for title, id := range titles {
		h.markWatchedLocked(title, id)
	}
}

func (h *Hub) markWatchedLocked(title segment.TitleVersion, id string) {
	if len(h.recentTitles) < maxSubscriptions {
		h.recentTitles[title] = cmp.Or(id, h.recentTitles[title])
	}
}

func (h *Hub) subscribe(subscriber *stream, title segment.TitleVersion, id string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(subscriber.titles) >= maxSubscriptions {
		return fmt.Errorf("a stream can have at most %d subscriptions", maxSubscriptions)
	}
	if _, ok := subscriber.titles[title]; !ok {
		subscriber.titles[title] = struct{}{}
		h.subscribers[title] = append(h.subscribers[title], subscriber)
	}
	h.markWatchedLocked(title, id)
	return nil
}

func (h *Hub) unsubscribe(subscriber *stream, title segment.TitleVersion) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.unsubscribeLocked(subscriber, title)
}

func (h *Hub) unsubscribeLocked(subscriber *stream, title segment.TitleVersion) {
	delete(subscriber.titles, title)
	h.subscribers[title] = slices.DeleteFunc(h.subscribers[title], func(other *stream) bool { return other == subscriber })
	if len(h.subscribers[title]) == 0 {
		delete(h.subscribers, title)
	}
	h.markWatchedLocked(title, "")
}

func (h *Hub) removeStream(subscriber *stream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for title := range subscriber.titles {
		h.unsubscribeLocked(subscriber, title)
	}
	delete(h.streams, subscriber)
}
