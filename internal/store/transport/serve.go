package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/api/storepb"
)

const (
	// maxPendingBytes bounds the memory of the requests of one stream whose responses
	// are not sent yet. At the limit, flow control blocks the client.
	maxPendingBytes = 4 * storepb.MaxObjectBytes
	// requestOverheadBytes allows for the goroutine and the messages of one request.
	requestOverheadBytes = 16 << 10
	// maxUnacknowledgedBytes of request data make the node send its state without a heartbeat.
	maxUnacknowledgedBytes = 64 << 10
)

// pendingResponse holds the share of maxPendingBytes that its request acquired.
type pendingResponse struct {
	*storepb.Response
	reservedBytes int64
}

// Handler is the serving side of a store node.
type Handler interface {
	// HandleRequest must not block. It calls respond exactly once, from any goroutine.
	HandleRequest(request *storepb.Request, respond func(*storepb.Response))
	// GetState must not block. The result is immutable.
	GetState() *storepb.NodeState
}

type serverStream struct {
	stream         storepb.StoreService_ExchangeServer
	handler        Handler
	responses      *sendQueue[pendingResponse]
	pendingBytes   *semaphore.Weighted
	isHeartbeatDue atomic.Bool
}

// Serve passes the requests of stream to handler until the stream ends.
func Serve(stream storepb.StoreService_ExchangeServer, handler Handler) error {
	server := &serverStream{stream: stream, handler: handler, pendingBytes: semaphore.NewWeighted(maxPendingBytes)}
	server.responses = newSendQueue[pendingResponse]()
	receiveError := make(chan error, 1)
	go func() { receiveError <- server.receiveRequests() }()
	for {
		select {
		case err := <-receiveError:
			return err
		case <-server.responses.nonEmpty:
		}
		if err := server.sendBatch(); err != nil {
			return err
		}
	}
}

func (s *serverStream) sendBatch() error {
	responses := s.responses.popBatch()
	batch := &storepb.ResponseBatch{Responses: make([]*storepb.Response, len(responses))}
	var reservedBytes int64
	for offset, response := range responses {
		batch.Responses[offset] = response.Response
		reservedBytes += response.reservedBytes
	}
	if s.isHeartbeatDue.Swap(false) {
		batch.State = s.handler.GetState()
	} else if len(batch.Responses) == 0 {
		return nil
	}
	defer s.pendingBytes.Release(reservedBytes)
	return s.stream.Send(batch)
}

func (s *serverStream) receiveRequests() error {
	unacknowledgedBytes, heartbeatTime := 0, time.Now()
	for {
		batch, err := s.stream.Recv()
		if err != nil {
			return err
		}
		for _, request := range batch.Requests {
			unacknowledgedBytes += len(request.Data)
		}
		// On a full link a heartbeat waits behind other batches. Without a response to
		// those, the client would disconnect and send them all again.
		if batch.IsHeartbeat || (unacknowledgedBytes >= maxUnacknowledgedBytes && time.Since(heartbeatTime) >= TickInterval) {
			unacknowledgedBytes, heartbeatTime = 0, time.Now()
			s.isHeartbeatDue.Store(true)
			s.responses.nonEmpty.Notify()
		}
		for _, request := range batch.Requests {
			reservedBytes := requestOverheadBytes + min(int64(len(request.Data))+int64(request.Size), storepb.MaxObjectBytes)
			if err := s.pendingBytes.Acquire(s.stream.Context(), reservedBytes); err != nil {
				return err
			}
			id := request.Id
			s.handler.HandleRequest(request, func(response *storepb.Response) {
				response.Id = id
				s.responses.push(pendingResponse{response, reservedBytes})
			})
		}
	}
}
