package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	index     Index
	server    storepb.StoreService_WatchServer
	cancel    context.CancelCauseFunc
	hasEvents wait.Signal

	// The hub's mutex guards the remaining fields.
	titles                      map[segment.TitleVersion]struct{}
	readyEntries, retiredTitles [][]byte
}

// Serve runs one Watch call until it fails.
func (h *Hub) Serve(server storepb.StoreService_WatchServer, readyIndex Index) error {
	ctx, cancel := context.WithCancelCause(server.Context())
	defer cancel(nil)
	s := &stream{
		hub: h, index: readyIndex, server: server, cancel: cancel,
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
			err = s.sendResponse(&storepb.WatchResponse{})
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
		select {
		case requests <- request:
		case <-ctx.Done():
			return ctx.Err()
		}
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
	if err := s.hub.subscribe(s, title, subscription.TitleId); err != nil {
		return err
	}
	ready, err := s.index.GetReadySets(title)
	if errors.Is(err, model.ErrRetired) {
		s.hub.unsubscribe(s, title)
		response.RetiredTitles = append(response.RetiredTitles, subscription.Title)
		return nil
	}
	response.Snapshots = append(response.Snapshots, storepb.NewTitleSnapshot(title, ready))
	return err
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
	return s.server.Send(response)
}
