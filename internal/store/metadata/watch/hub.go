// Package watch serves the Watch streams of a store node, and commits the times at which titles were watched.
package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// maxQueuedEvents bounds the events of one stream. A stream that falls further
// behind is ended, and its client starts again from snapshots.
const maxQueuedEvents = 200_000

// minLag bounds the rate of the renewals of watch times.
const minLag = time.Second

// Config configures a Hub.
type Config struct {
	Index *index.Index
	// Propose commits commands, and fails at once if the node cannot. Without commands it is a read barrier.
	Propose func(context.Context, ...index.Command) ([]index.Result, error)
	// BacklogPath is the file of the titles whose watch times could not be committed.
	BacklogPath string
	// ReportRollback is consensus.Node.ReportRollback.
	ReportRollback func(context.Context, segment.Epoch) error
	// MaxLag, if positive, lowers model.MaxWatchTimeLag, for a reader that compares watch times with a shorter age.
	MaxLag time.Duration
	// ReadClock returns the current watch time. nil selects time.Now.
	ReadClock func() time.Time
	Logger    *slog.Logger
}

// Hub distributes index changes to streams. It is safe for concurrent use.
type Hub struct {
	config   Config
	recorder *recorder
	// A subscription waits for the commit of a watch time that is older than maxRecordAge, and the times of
	// subscribed titles are renewed each renewalInterval. With the time to commit them, that is Config.MaxLag.
	maxRecordAge, renewalInterval time.Duration

	mutex   sync.Mutex
	streams map[*stream]struct{}
	titles  map[segment.TitleVersion]subscribedTitle
}

type subscribedTitle struct {
	subscribers []*stream
	// id is empty until a subscriber supplies it.
	id string
	// Only a title with entries has a watch time, so that requests for unknown versions leave no record.
	hasEntries bool
	// Gateways subscribe to a superseded version to find the next one. So only its users, a subset of subscribers, watch it.
	isSuperseded bool
	users        []*stream
}

func (t subscribedTitle) isWatched() bool {
	return t.hasEntries && (!t.isSuperseded || len(t.users) > 0)
}

// NewHub returns a hub without streams. The caller must call Run.
func NewHub(config Config) (*Hub, error) {
	if config.ReadClock == nil {
		config.ReadClock = time.Now
	}
	recorder, err := newRecorder(config)
	lag := min(max(cmp.Or(config.MaxLag, model.MaxWatchTimeLag), minLag), model.MaxWatchTimeLag)
	return &Hub{
		maxRecordAge: lag * 2 / 5, renewalInterval: lag / 3,
		config: config, recorder: recorder, streams: map[*stream]struct{}{}, titles: map[segment.TitleVersion]subscribedTitle{},
	}, err
}

// Run commits watch times until ctx is done.
func (h *Hub) Run(ctx context.Context) {
	for batches, renewals := time.Tick(recordInterval), time.Tick(h.renewalInterval); ; h.recorder.recordBatch(ctx) {
		select {
		case <-ctx.Done():
			return
		case <-renewals:
			h.markSubscribedTitles()
		case <-batches:
		case <-h.recorder.hasUrgent:
		}
	}
}

// MarkWatched schedules the commit of the current time for title. It does not block.
func (h *Hub) MarkWatched(title segment.TitleVersion) { h.recorder.markWatched(title, "", nil) }

// RecordAllTitles commits all pending watch times, and the current time for each subscribed title.
func (h *Hub) RecordAllTitles(ctx context.Context) error {
	h.markSubscribedTitles()
	return h.recorder.recordPending(ctx)
}

func (h *Hub) markSubscribedTitles() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for title, subscribed := range h.titles {
		if subscribed.isWatched() {
			h.recorder.markWatched(title, subscribed.id, nil)
		}
	}
}

// observeEntries notes that a subscribed title has entries. If its committed watch time is old, it returns
// true and queues the snapshot for subscriber once the new time is durable, so that no crash can hide the watch.
func (h *Hub) observeEntries(subscriber *stream, recorded index.Title, isSuperseded bool) (isDeferred bool) {
	isOld := !recorded.WatchedAt.IsZero() && h.config.ReadClock().Sub(recorded.WatchedAt) > h.maxRecordAge
	h.mutex.Lock()
	defer h.mutex.Unlock()
	title := recorded.TitleVersion
	subscribed, isSubscribed := h.titles[title]
	if !isSubscribed {
		return false
	}
	subscribed.hasEntries, subscribed.isSuperseded = true, subscribed.isSuperseded || isSuperseded
	h.titles[title] = subscribed
	if subscribed.isWatched() && isOld {
		h.recorder.markWatched(title, subscribed.id, func() { subscriber.queueSnapshot(title) })
		return true
	}
	if recorded.ID == "" {
		h.recorder.markWatched(title, subscribed.id, nil)
	}
	return false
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
		subscribed, isSubscribed := h.titles[entry.Key.Title]
		if !isSubscribed {
			continue
		}
		if isMarker := entry.Key.Track == segment.TrackSuperseded; isMarker || !subscribed.hasEntries {
			subscribed.hasEntries, subscribed.isSuperseded = true, subscribed.isSuperseded || isMarker
			h.titles[entry.Key.Title] = subscribed
			h.recorder.markWatched(entry.Key.Title, subscribed.id, nil)
		}
		encoded := h.config.Index.GetState().Epochs.LabelEntry(entry).AppendTo(make([]byte, 0, storepb.TypicalEntryBytes))
		for _, subscriber := range subscribed.subscribers {
			subscriber.queueEventLocked(&subscriber.readyEntries, encoded)
		}
	}
	for _, title := range changes.Retired {
		for _, subscriber := range h.titles[title].subscribers {
			subscriber.queueEventLocked(&subscriber.retiredTitles, title.AppendTo(nil))
			delete(subscriber.titles, title)
		}
		delete(h.titles, title)
	}
}

func (h *Hub) subscribe(subscriber *stream, title segment.TitleVersion, id string, isInUse bool) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(subscriber.titles) >= maxSubscriptions {
		return fmt.Errorf("a stream can have at most %d subscriptions", maxSubscriptions)
	}
	subscribed := h.titles[title]
	if _, ok := subscriber.titles[title]; !ok {
		subscriber.titles[title] = struct{}{}
		subscribed.subscribers = append(subscribed.subscribers, subscriber)
	}
	subscribed.id = cmp.Or(id, subscribed.id)
	if h.removeUserLocked(subscriber, title, &subscribed); isInUse {
		subscribed.users = append(subscribed.users, subscriber)
	}
	h.titles[title] = subscribed
	return nil
}

func (h *Hub) removeUserLocked(subscriber *stream, title segment.TitleVersion, subscribed *subscribedTitle) {
	if offset := slices.Index(subscribed.users, subscriber); offset >= 0 {
		subscribed.users = slices.Delete(subscribed.users, offset, offset+1)
		h.recorder.markWatched(title, subscribed.id, nil)
	}
}

func (h *Hub) unsubscribe(subscriber *stream, title segment.TitleVersion) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.unsubscribeLocked(subscriber, title)
}

func (h *Hub) unsubscribeLocked(subscriber *stream, title segment.TitleVersion) {
	delete(subscriber.titles, title)
	subscribed := h.titles[title]
	h.removeUserLocked(subscriber, title, &subscribed)
	subscribed.subscribers = slices.DeleteFunc(subscribed.subscribers, func(other *stream) bool { return other == subscriber })
	if len(subscribed.subscribers) > 0 {
		h.titles[title] = subscribed
		return
	}
	delete(h.titles, title)
	if subscribed.isWatched() {
		h.recorder.markWatched(title, subscribed.id, nil)
	}
}

func (h *Hub) removeStream(subscriber *stream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for title := range subscriber.titles {
		h.unsubscribeLocked(subscriber, title)
	}
	delete(h.streams, subscriber)
}
