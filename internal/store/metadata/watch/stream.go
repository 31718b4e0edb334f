package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	maxSubscriptions  = 1_000_000
	// maxSnapshotsPerResponse keeps events and heartbeats flowing during a mass subscription.
	maxSnapshotsPerResponse = 64
)

// stream is one Watch call. One goroutine both subscribes and sends, so that a
// title's snapshot is read after its events begin to queue, and is sent before them.
type stream struct {
	hub       *Hub
	server    storepb.StoreService_WatchServer
	cancel    context.CancelCauseFunc
	hasEvents wait.Signal
	// checkHistory sets one of these.
	isContinuous, isRolledBack atomic.Bool

	// The hub's mutex guards the remaining fields.
	titles                      map[segment.TitleVersion]struct{}
	readyEntries, retiredTitles [][]byte
	// dueSnapshots holds the subscriptions that have waited for their watch times.
	dueSnapshots []segment.TitleVersion
}

// Serve runs one Watch call until it fails.
func (h *Hub) Serve(server storepb.StoreService_WatchServer) error {
	ctx, cancel := context.WithCancelCause(server.Context())
	defer cancel(nil)
	s := &stream{
		hub: h, server: server, cancel: cancel,
		hasEvents: wait.NewSignal(), titles: map[segment.TitleVersion]struct{}{},
	}
	h.mutex.Lock()
	h.streams[s] = struct{}{}
	h.mutex.Unlock()
	defer h.removeStream(s)
	requests := make(chan *storepb.WatchRequest)
	go func() { cancel(s.receiveRequests(ctx, requests)) }()
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	pacer := transport.NewPacer()
	for {
		var err error
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case request := <-requests:
			err = s.applyRequest(request)
		case <-s.hasEvents:
			pacer.WaitForBatch()
			err = s.sendDueSnapshots()
		case <-heartbeat.C:
			err = s.sendResponse(&storepb.WatchResponse{})
		}
		if err != nil {
			return err
		}
	}
}

func (s *stream) receiveRequests(ctx context.Context, requests chan<- *storepb.WatchRequest) error {
	for {
		request, err := s.server.Recv()
		if err != nil {
			return err
		}
		if request.LastPosition != nil {
			go s.checkHistory(ctx, request)
		}
		select {
		case requests <- request:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkHistory finds out whether the store's history includes the position and the epoch of request. Only a read
// barrier tells a node that was restored to an earlier state from one that lags, or that has itself missed a restore.
func (s *stream) checkHistory(ctx context.Context, request *storepb.WatchRequest) {
	config := s.hub.config
	position := model.Position{AppliedIndex: request.LastPosition.AppliedIndex, SpanID: request.LastPosition.SpanId}
	includesRequest := func(state *model.State) bool {
		return state.AppliedIndex >= position.AppliedIndex && !state.GetHistory().HasDivergedFrom(position) &&
			state.Epochs.Contains(segment.Epoch(request.Epoch))
	}
	err := wait.NewBackoff(heartbeatInterval/10, heartbeatInterval).Retry(ctx, func() bool {
		if includesRequest(config.Index.GetState()) {
			return true
		}
		_, err := config.Propose(ctx)
		return err == nil
	})
	state := config.Index.GetState()
	isRolledBack := !includesRequest(state)
	// A new epoch or series shows that the store knows of the rollback.
	if epoch := state.Epochs.GetLatest(); err == nil && isRolledBack && !state.Series.HasEnded(segment.Series(request.Series)) &&
		storepb.DecodeLineage(request.Epochs).Contains(epoch) {
		config.Logger.Warn("a client has seen commits that the index lacks, so a new epoch starts, and titles get new URLs")
		err = config.ReportRollback(ctx, epoch)
	}
	if err == nil {
		s.isRolledBack.Store(isRolledBack)
		s.isContinuous.Store(!isRolledBack)
		s.hasEvents.Notify()
	}
}

func (s *stream) applyRequest(request *storepb.WatchRequest) error {
	for _, encoded := range request.UnsubscribedTitles {
		title, err := segment.DecodeTitleVersion(encoded)
		if err != nil {
			return err
		}
		s.hub.unsubscribe(s, title)
	}
	for subscriptions := range slices.Chunk(request.Subscriptions, maxSnapshotsPerResponse) {
		response := &storepb.WatchResponse{}
		for _, subscription := range subscriptions {
			if err := s.addSubscription(subscription, response); err != nil {
				return err
			}
		}
		if err := s.sendResponse(response); err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) addSubscription(subscription *storepb.Subscription, response *storepb.WatchResponse) error {
	title, err := segment.DecodeTitleVersion(subscription.Title)
	if err != nil {
		return err
	}
	if subscription.TitleId != "" && segment.HashTitle(subscription.TitleId) != title.TitleHash {
		subscription.TitleId = ""
	}
	if err := s.hub.subscribe(s, title, subscription.TitleId, subscription.IsInUse); err != nil {
		return err
	}
	return s.addSnapshot(title, response, true)
}

func (s *stream) addSnapshot(title segment.TitleVersion, response *storepb.WatchResponse, canDefer bool) error {
	ready, err := s.hub.config.Index.GetReadySets(title)
	if errors.Is(err, model.ErrRetired) {
		s.hub.unsubscribe(s, title)
		response.RetiredTitles = append(response.RetiredTitles, title.AppendTo(nil))
		return nil
	} else if err != nil {
		return err
	}
	if canDefer && len(ready) > 0 {
		recorded, err := s.hub.config.Index.GetTitle(title)
		if err != nil || s.hub.observeEntries(s, recorded, ready[segment.TrackSuperseded].Contains(0)) {
			return err
		}
	}
	response.Snapshots = append(response.Snapshots, storepb.NewTitleSnapshot(title, ready))
	return nil
}

func (s *stream) queueSnapshot(title segment.TitleVersion) {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	s.dueSnapshots = append(s.dueSnapshots, title)
	s.hasEvents.Notify()
}

// sendDueSnapshots sends one response, with the queued events and the oldest due snapshots that are still subscribed.
func (s *stream) sendDueSnapshots() error {
	var titles []segment.TitleVersion
	s.hub.mutex.Lock()
	for ; len(s.dueSnapshots) > 0 && len(titles) < maxSnapshotsPerResponse; s.dueSnapshots = s.dueSnapshots[1:] {
		if _, isSubscribed := s.titles[s.dueSnapshots[0]]; isSubscribed {
			titles = append(titles, s.dueSnapshots[0])
		}
	}
	if len(s.dueSnapshots) > 0 {
		s.hasEvents.Notify()
	}
	s.hub.mutex.Unlock()
	response := &storepb.WatchResponse{}
	for _, title := range titles {
		if err := s.addSnapshot(title, response, false); err != nil {
			return err
		}
	}
	return s.sendResponse(response)
}

func (s *stream) queueEventLocked(queue *[][]byte, event []byte) {
	if len(*queue) >= maxQueuedEvents {
		s.cancel(fmt.Errorf("the client is more than %d events behind", maxQueuedEvents))
		return
	}
	*queue = append(*queue, event)
	s.hasEvents.Notify()
}

// sendResponse adds the queued events to response and sends it.
func (s *stream) sendResponse(response *storepb.WatchResponse) error {
	s.hub.mutex.Lock()
	response.ReadyEntries = s.readyEntries
	response.RetiredTitles = append(response.RetiredTitles, s.retiredTitles...)
	s.readyEntries, s.retiredTitles = nil, nil
	s.hub.mutex.Unlock()
	response.IsRolledBack = s.isRolledBack.Load()
	isContinuous, state := s.isContinuous.Load(), s.hub.config.Index.GetState()
	response.Series, response.Epochs = uint32(state.Series.Latest), storepb.EncodeLineage(state.Epochs.Lineage)
	if isContinuous {
		position := state.GetHistory().GetPosition()
		response.Position = &storepb.Position{AppliedIndex: position.AppliedIndex, SpanId: position.SpanID}
	}
	return s.server.Send(response)
}
