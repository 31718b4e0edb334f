package storeclient

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

// Watcher reports the readiness of the subscribed title versions. It follows one
// node at a time, and moves to another when that node fails, falls silent or lags.
type Watcher struct {
	client     *Client
	onEvent    func(model.Event)
	cancel     context.CancelFunc
	goroutine  sync.WaitGroup
	hasChanges wait.Signal
	// position is the latest that a node has reported. Only the goroutine that calls onEvent uses it.
	position *storepb.Position
	// series and epoch are those of the latest EventSeries, and belong to the same goroutine.
	series segment.Series
	epoch  segment.Epoch
	// knownEpochs joins the lineages of all those events. A store that returns to one of them has not started it anew.
	knownEpochs segment.Lineage

	mutex         sync.Mutex
	subscriptions map[segment.TitleVersion]subscription
	// unsent holds the titles whose subscription changed since the last request.
	unsent map[segment.TitleVersion]struct{}
	// outdated holds the titles whose latest snapshot came from an earlier stream.
	outdated map[segment.TitleVersion]struct{}
	// hasResponse means that the current stream has delivered a response.
	hasResponse bool
	// isBehind means that the latest response did not confirm position.
	isBehind bool
}

type subscription struct {
	// titleID is empty if it is unknown.
	titleID     string
	hasSnapshot bool
	isInUse     bool
}

// NewWatcher returns a watcher without subscriptions. onEvent is called from one
// goroutine with no lock held. It may call any method except Close.
func (c *Client) NewWatcher(onEvent func(model.Event)) *Watcher {
	c.pool.EnableFrequentHeartbeats()
	ctx, cancel := context.WithCancel(context.Background())
	watcher := &Watcher{
		client: c, onEvent: onEvent, cancel: cancel, hasChanges: wait.NewSignal(), position: &storepb.Position{},
		subscriptions: map[segment.TitleVersion]subscription{}, unsent: map[segment.TitleVersion]struct{}{},
	}
	watcher.goroutine.Go(func() { watcher.followNodes(ctx) })
	return watcher
}

// Close returns after the last call of onEvent.
func (w *Watcher) Close() {
	w.cancel()
	w.goroutine.Wait()
}

// Subscribe starts the events of title, the first of which is EventSnapshot or
// EventRetired. It does not block. Subscriptions are not counted: a repeated
// call only causes another snapshot.
func (w *Watcher) Subscribe(title segment.TitleVersion) {
	w.SubscribeRef(segment.TitleRef{TitleVersion: title})
}

// SubscribeRef is Subscribe, and also tells the store the title's ID for operator commands to display.
func (w *Watcher) SubscribeRef(ref segment.TitleRef) {
	title := ref.TitleVersion
	w.mutex.Lock()
	defer w.mutex.Unlock()
	subscribed := w.subscriptions[title]
	subscribed.titleID = ref.ID
	w.subscriptions[title] = subscribed
	w.unsent[title] = struct{}{}
	w.hasChanges.Notify()
}

// SetInUse sets storepb.Subscription.IsInUse of a subscribed title, which causes another snapshot. It does not block.
func (w *Watcher) SetInUse(title segment.TitleVersion, isInUse bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if subscribed, isSubscribed := w.subscriptions[title]; isSubscribed {
		subscribed.isInUse = isInUse
		w.subscriptions[title], w.unsent[title] = subscribed, struct{}{}
		w.hasChanges.Notify()
	}
}

// Unsubscribe stops the events of title, except one that is being delivered. It does not block.
func (w *Watcher) Unsubscribe(title segment.TitleVersion) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.subscriptions, title)
	delete(w.outdated, title)
	w.unsent[title] = struct{}{}
	w.hasChanges.Notify()
}

// IsCurrent reports whether a stream is open, and has made up for the events that were missed before it.
func (w *Watcher) IsCurrent() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.hasResponse && len(w.outdated) == 0
}

// MayBeRestored reports whether a restore may have undone events that were delivered, without an EventReset so far.
func (w *Watcher) MayBeRestored() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.hasResponse || w.isBehind
}

// resendSubscriptions prepares for a stream that starts without subscriptions.
func (w *Watcher) resendSubscriptions() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	clear(w.unsent)
	w.outdated, w.hasResponse = map[segment.TitleVersion]struct{}{}, false
	for title, subscribed := range w.subscriptions {
		if w.unsent[title] = struct{}{}; subscribed.hasSnapshot {
			w.outdated[title] = struct{}{}
		}
	}
	w.hasChanges.Notify()
}

func (w *Watcher) takeRequest() *storepb.WatchRequest {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	request := &storepb.WatchRequest{}
	for title := range w.unsent {
		if subscribed, isSubscribed := w.subscriptions[title]; isSubscribed {
			request.Subscriptions = append(request.Subscriptions,
				&storepb.Subscription{Title: title.AppendTo(nil), TitleId: subscribed.titleID, IsInUse: subscribed.isInUse})
		} else {
			request.UnsubscribedTitles = append(request.UnsubscribedTitles, title.AppendTo(nil))
		}
	}
	// Iterating over a cleared map would cost as much as its largest size.
	w.unsent = map[segment.TitleVersion]struct{}{}
	return request
}

func (w *Watcher) deliverResponse(response *storepb.WatchResponse) error {
	series, lineage := segment.Series(response.Series), storepb.DecodeLineage(response.Epochs)
	// A node that is behind position, or that has missed a restore, may not know the latest series or epoch.
	isBehind := !response.IsRolledBack &&
		(response.Position.GetAppliedIndex() < w.position.AppliedIndex || !lineage.Contains(w.epoch))
	hasNewEpoch := !isBehind && lineage.GetLatest() != w.epoch
	if hasNewEpoch || !isBehind && series != w.series {
		w.series, w.epoch = series, lineage.GetLatest()
		w.knownEpochs = append(slices.DeleteFunc(w.knownEpochs, lineage.Contains), lineage...)
		w.onEvent(model.Event{Kind: model.EventSeries, Series: series, Lineage: lineage})
	}
	// A client can have read objects after position, so a new epoch is a reset even if position has survived.
	if response.IsRolledBack || hasNewEpoch && w.position.AppliedIndex > 0 {
		w.position = &storepb.Position{}
		w.onEvent(model.Event{Kind: model.EventReset})
		return errors.New("the store was restored to an earlier state") // The next stream sends new snapshots.
	}
	if response.Position.GetAppliedIndex() > w.position.AppliedIndex {
		w.position = response.Position
	}
	for _, snapshot := range response.Snapshots {
		title, err := segment.DecodeTitleVersion(snapshot.Title)
		ready, rangeError := snapshot.DecodeReadySets()
		if err := errors.Join(err, rangeError); err != nil {
			return err
		}
		w.deliverEvent(model.Event{Kind: model.EventSnapshot, Title: title, Ready: ready})
	}
	for _, encoded := range response.ReadyEntries {
		entry, err := model.DecodeEntry(encoded)
		if err != nil {
			return err
		}
		w.deliverEvent(model.Event{Kind: model.EventReady, Title: entry.Key.Title, Entry: entry})
	}
	for _, encoded := range response.RetiredTitles {
		title, err := segment.DecodeTitleVersion(encoded)
		if err != nil {
			return err
		}
		w.deliverEvent(model.Event{Kind: model.EventRetired, Title: title})
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.hasResponse, w.isBehind = true, isBehind
	return nil
}

// deliverEvent drops events that belong to an earlier subscription of the title.
// The snapshot of the current one includes them.
func (w *Watcher) deliverEvent(event model.Event) {
	w.mutex.Lock()
	subscribed, isSubscribed := w.subscriptions[event.Title]
	if event.Kind != model.EventReady {
		delete(w.outdated, event.Title)
	}
	if isSubscribed && event.Kind == model.EventSnapshot {
		subscribed.hasSnapshot = true
		w.subscriptions[event.Title] = subscribed
	} else if event.Kind == model.EventRetired {
		delete(w.subscriptions, event.Title)
	}
	w.mutex.Unlock()
	if isSubscribed && (subscribed.hasSnapshot || event.Kind != model.EventReady) {
		w.onEvent(event)
	}
}
