package watch

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// Small, spaced proposals keep the recording from delaying publishes.
	recordInterval = 100 * time.Millisecond
	minBatchLength = 16
	maxBatchLength = 512
	// backlogBatchCount sizes the batches so that even a million titles take only minutes.
	backlogBatchCount = 200
	// attemptTimeout bounds the time for which a snapshot waits for the commit of a watch time.
	attemptTimeout = 250 * time.Millisecond
)

// recorder commits watch times. The titles of a failed attempt are saved in
// Config.BacklogPath, because the store serves reads while it cannot commit.
type recorder struct {
	Config
	hasUrgent wait.Signal
	// saved holds the titles in the file that are not committed yet. Only recordBatch uses it.
	saved map[segment.TitleVersion]bool

	mutex         sync.Mutex
	pending       map[segment.TitleVersion]index.TouchTitle
	urgent        []urgentTouch
	lastBatchTime time.Time
}

type urgentTouch struct {
	index.TouchTitle
	onDurable func()
}

func newRecorder(config Config) (*recorder, error) {
	r := &recorder{
		Config: config, hasUrgent: wait.NewSignal(),
		saved: map[segment.TitleVersion]bool{}, pending: map[segment.TitleVersion]index.TouchTitle{},
	}
	backlog, err := os.ReadFile(config.BacklogPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for encoded := range slices.Chunk(backlog, segment.TitleVersionSize) {
		if title, err := segment.DecodeTitleVersion(encoded); err == nil {
			r.saved[title] = true
			r.markWatched(title, "", nil)
		}
	}
	return r, nil
}

// markWatched schedules the commit of the current time for title. Unless onDurable is nil,
// the commit starts at once, and onDurable is called when it has succeeded or title is saved.
func (r *recorder) markWatched(title segment.TitleVersion, id string, onDurable func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending[title] = index.TouchTitle{Title: title, TitleID: cmp.Or(id, r.pending[title].TitleID), WatchedAt: time.Now()}
	if onDurable != nil {
		r.urgent = append(r.urgent, urgentTouch{r.pending[title], onDurable})
		r.hasUrgent.Notify()
	}
}

// convertTime returns the watch time of a pending touch. It uses only the monotonic reading, which no step of a clock changes.
func (r *recorder) convertTime(markTime time.Time) time.Time {
	age := time.Since(markTime)
	return r.ReadClock().Add(-age)
}

// takeBatch returns the oldest urgent touches and, once in each recordInterval, arbitrary pending ones.
func (r *recorder) takeBatch() (touches []index.TouchTitle, callbacks []func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, touch := range r.urgent[:min(len(r.urgent), maxBatchLength)] {
		touches, callbacks = append(touches, touch.TouchTitle), append(callbacks, touch.onDurable)
	}
	if r.urgent = r.urgent[len(touches):]; len(r.urgent) > 0 {
		r.hasUrgent.Notify()
	}
	if len(touches) > 0 && time.Since(r.lastBatchTime) < recordInterval {
		return touches, callbacks
	}
	r.lastBatchTime = time.Now()
	length := len(touches) + min(max(len(r.pending)/backlogBatchCount, minBatchLength), maxBatchLength)
	for _, touch := range r.pending {
		if len(touches) == length {
			break
		}
		touches = append(touches, touch)
	}
	return touches, callbacks
}

func (r *recorder) recordBatch(ctx context.Context) {
	touches, callbacks := r.takeBatch()
	touches = slices.DeleteFunc(touches, r.removeIfCommitted)
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if len(touches) > 0 && r.commitTouches(ctx, touches) != nil {
		if err := r.saveTitles(touches); err != nil {
			r.Logger.Warn("could not save the watched titles", "error", err)
		}
	} else if len(r.saved) > 0 {
		r.pruneBacklog()
	}
	for _, callback := range callbacks {
		callback()
	}
}

// removeIfCommitted reports whether the index holds touch, whose earlier attempt has timed out. Repeating
// such touches would by itself keep the latency of commits above attemptTimeout.
func (r *recorder) removeIfCommitted(touch index.TouchTitle) bool {
	if !r.saved[touch.Title] {
		return false
	}
	title, err := r.Index.GetTitle(touch.Title)
	if err != nil || title.WatchedAt.Unix() < r.convertTime(touch.WatchedAt).Unix() || title.ID != cmp.Or(touch.TitleID, title.ID) {
		return false
	}
	r.removePending(touch)
	return true
}

// recordPending commits all watch times that were pending at the time of the call.
func (r *recorder) recordPending(ctx context.Context) error {
	r.mutex.Lock()
	pending := slices.Collect(maps.Values(r.pending))
	r.mutex.Unlock()
	for touches := range slices.Chunk(pending, maxBatchLength) {
		if err := r.commitTouches(ctx, touches); err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) commitTouches(ctx context.Context, touches []index.TouchTitle) error {
	commands := make([]index.Command, len(touches))
	for offset, touch := range touches {
		touch.WatchedAt = r.convertTime(touch.WatchedAt)
		commands[offset] = touch
	}
	if _, err := r.Propose(ctx, commands...); err != nil {
		return err
	}
	r.removePending(touches...)
	return nil
}

func (r *recorder) removePending(touches ...index.TouchTitle) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, touch := range touches {
		if r.pending[touch.Title] == touch {
			delete(r.pending, touch.Title)
		}
	}
}

func (r *recorder) saveTitles(touches []index.TouchTitle) error {
	var encoded []byte
	for _, touch := range touches {
		if !r.saved[touch.Title] {
			r.saved[touch.Title], encoded = true, touch.Title.AppendTo(encoded)
		}
	}
	if len(encoded) == 0 {
		return nil
	}
	file, err := os.OpenFile(r.BacklogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	return errors.Join(err, file.Close(), database.SyncParent(vfs.Default, r.BacklogPath))
}

// pruneBacklog deletes the file once all its titles are committed.
func (r *recorder) pruneBacklog() {
	r.mutex.Lock()
	for title := range r.saved {
		if _, isPending := r.pending[title]; isPending {
			break
		}
		delete(r.saved, title)
	}
	r.mutex.Unlock()
	if len(r.saved) == 0 {
		_ = os.Remove(r.BacklogPath) // A file that remains only makes its titles count as watched at the next start.
	}
}
