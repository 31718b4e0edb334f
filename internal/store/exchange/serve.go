package exchange

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/api/storepb"
)

// maxUnsentResponses bounds the requests of one stream whose responses are not
// sent yet. At the limit, flow control blocks the client.
const maxUnsentResponses = 4096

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
	responses      sendQueue[*storepb.Response]
	unsent         *semaphore.Weighted
	isHeartbeatDue atomic.Bool
}

// Serve passes the requests of stream to handler until the stream ends.
func Serve(stream storepb.StoreService_ExchangeServer, handler Handler) error {
	server := &serverStream{stream: stream, handler: handler, unsent: semaphore.NewWeighted(maxUnsentResponses)}
	server.responses.nonEmpty = NewSignal()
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
	batch := &storepb.ResponseBatch{Responses: s.responses.popBatch()}
	if s.isHeartbeatDue.Swap(false) {
		batch.State = s.handler.GetState()
	} else if len(batch.Responses) == 0 {
		return nil
	}
	defer s.unsent.Release(int64(len(batch.Responses)))
	return s.stream.Send(batch)
}

func (s *serverStream) receiveRequests() error {
	for {
		batch, err := s.stream.Recv()
		if err != nil {
			return err
		}
		if batch.IsHeartbeat {
			s.isHeartbeatDue.Store(true)
			s.responses.nonEmpty.Notify()
		}
		for _, request := range batch.Requests {
			if err := s.unsent.Acquire(s.stream.Context(), 1); err != nil {
				return err
			}
			id := request.Id
			s.handler.HandleRequest(request, func(response *storepb.Response) {
				response.Id = id
				s.responses.push(response)
			})
		}
	}
}
