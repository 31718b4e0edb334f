package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/transport/grant"
)

const (
	// maxIdleRoundTrip bounds the error of a client that has seen only a congested network.
	maxIdleRoundTrip = 100 * time.Millisecond
	// maxPendingRequests bounds the requests of one stream whose responses
	// are not sent yet. At the limit, flow control blocks the client.
	maxPendingRequests = 16 << 10
	// requestOverheadBytes allows for the goroutine and the messages of one request.
	requestOverheadBytes = 8 << 10
)

type serverStream struct {
	*Server
	stream                    storepb.StoreService_ExchangeServer
	responses                 *sendQueue[*storepb.Response]
	pendingRequests           *semaphore.Weighted
	heartbeatNanoseconds      atomic.Int64
	isStateDue                atomic.Bool
	needsEveryLoad, isLoadDue atomic.Bool
	sender, receiver          *grant.Peer
	// clock belongs to receiveRequests.
	clock clientClock

	mutex sync.Mutex
	// transfers is keyed by request ID. It is nil once the stream has ended.
	transfers map[uint64]*pendingTransfer
}

// pendingTransfer is a write whose data has not arrived, or a response that is not acknowledged.
type pendingTransfer struct {
	grant.Transfer
	isWrite bool
	// respond ends the request.
	respond func(*storepb.Response)
}

// Serve passes the requests of stream to the handler until the stream ends.
func (s *Server) Serve(stream storepb.StoreService_ExchangeServer) error {
	s.streamCount.Add(1)
	defer s.streamCount.Add(-1)
	served := &serverStream{
		Server: s, stream: stream, responses: newSendQueue[*storepb.Response](), transfers: map[uint64]*pendingTransfer{},
		pendingRequests: semaphore.NewWeighted(maxPendingRequests), sender: s.inbound.NewPeer(), receiver: s.outbound.NewPeer(),
	}
	receiveError, stateChanged := make(chan error, 1), s.stateChanges.GetChannel()
	go func() {
		defer served.cancelTransfers()
		receiveError <- served.receiveRequests()
	}()
	var stateRefreshed <-chan struct{}
	for {
		if stateRefreshed == nil && served.needsEveryLoad.Load() {
			stateRefreshed = s.stateRefreshes.GetChannel()
		}
		select {
		case err := <-receiveError:
			return err
		case <-stateRefreshed:
			stateRefreshed = nil
			served.isLoadDue.Store(true)
		case <-stateChanged:
			stateChanged = s.stateChanges.GetChannel()
			served.isStateDue.Store(true)
		case <-served.responses.nonEmpty:
		}
		if err := served.sendBatch(); err != nil {
			return err
		}
	}
}

func (s *serverStream) sendBatch() error {
	batch := &storepb.ResponseBatch{Responses: s.responses.popBatch()}
	batch.HeartbeatNanoseconds = s.heartbeatNanoseconds.Swap(0)
	if isLoadDue := s.isLoadDue.Swap(false); s.isStateDue.Swap(false) {
		batch.State = s.handler.GetState()
	} else if isLoadDue {
		batch.Load = s.handler.GetState().GetLoad()
	} else if len(batch.Responses) == 0 && batch.HeartbeatNanoseconds == 0 {
		return nil
	}
	batch.RequiresGrants, batch.HasQueuedReads = s.requiresGrants.Load(), s.receiver.IsWaiting()
	batch.ExtraAllowanceBytes = s.extraAllowanceBytes.Load()
	for _, response := range batch.Responses {
		if response.Code != storepb.Code_GRANTED {
			s.pendingRequests.Release(1)
		}
	}
	return s.stream.Send(batch)
}

func (s *serverStream) receiveRequests() error {
	for {
		batch, err := s.stream.Recv()
		if err != nil {
			return err
		}
		minRoundTrip := min(time.Duration(batch.MinRoundTripMicroseconds)*time.Microsecond, maxIdleRoundTrip)
		s.sender.RecordContact(minRoundTrip)
		s.receiver.RecordContact(minRoundTrip)
		if batch.HeartbeatNanoseconds != 0 {
			s.clock.recordReading(time.Duration(batch.HeartbeatNanoseconds))
			s.isStateDue.CompareAndSwap(false, batch.NeedsState)
			s.needsEveryLoad.Store(batch.NeedsEveryLoad)
			s.heartbeatNanoseconds.Store(batch.HeartbeatNanoseconds)
			s.responses.nonEmpty.Notify()
		}
		for _, request := range batch.Requests {
			if err := s.dispatchRequest(request); err != nil {
				return err
			}
		}
	}
}

func (s *serverStream) dispatchRequest(request *storepb.Request) error {
	s.mutex.Lock()
	transfer := s.transfers[request.Id]
	s.mutex.Unlock()
	if transfer != nil {
		s.continueTransfer(transfer, request)
		return nil
	}
	if request.Operation == storepb.Operation_CANCEL || request.Operation == storepb.Operation_ACKNOWLEDGE {
		return nil
	}
	if err := s.pendingRequests.Acquire(s.stream.Context(), 1); err != nil {
		return err
	}
	switch {
	case request.IsWrite():
		s.startWrite(request)
	case request.IsLargeRead():
		s.queueResponse(request, int(request.Size), func(send func(*storepb.Response)) { s.handler.HandleRequest(request, send) })
	default:
		s.handler.HandleRequest(request, func(response *storepb.Response) {
			if len(response.Data) > storepb.MaxUngrantedBytes {
				s.queueResponse(request, len(response.Data), func(send func(*storepb.Response)) { send(response) })
			} else {
				s.sendResponse(request.Id, response)
			}
		})
	}
	return nil
}

func (s *serverStream) sendResponse(id uint64, response *storepb.Response) {
	response.Id = id
	s.responses.push(response)
}

// startWrite queues the grant of a request without data, and handles one with data at once.
func (s *serverStream) startWrite(request *storepb.Request) {
	id, byteCount := request.Id, max(len(request.Data), int(request.Size))
	isMeasured := request.Priority != storepb.Priority_REPAIR
	isTimed := isMeasured && request.Operation == storepb.Operation_WRITE_SHARD
	if isTimed {
		s.meter.startWrite()
	}
	respond := func(response *storepb.Response) {
		storedBytes := 0
		if isMeasured && response.Code == storepb.Code_OK {
			storedBytes = byteCount
		}
		if s.meter.ingestBytes.Add(int64(storedBytes)); isTimed {
			s.meter.finishWrite(storedBytes)
		}
		s.sendResponse(id, response)
	}
	if len(request.Data) == byteCount {
		s.handleWrite(request, respond)
		return
	}
	s.addTransfer(s.sender, request, byteCount, respond,
		func() { s.sendResponse(id, &storepb.Response{Code: storepb.Code_GRANTED}) })
}

func (s *serverStream) handleWrite(request *storepb.Request, respond func(*storepb.Response)) {
	heldBytes := len(request.Data) + requestOverheadBytes
	s.inbound.AddHeldBytes(heldBytes)
	s.handler.HandleRequest(request, func(response *storepb.Response) {
		s.inbound.AddHeldBytes(-heldBytes)
		respond(response)
	})
}

// queueResponse calls produce, which must not block, once the node may send byteCount bytes.
func (s *serverStream) queueResponse(request *storepb.Request, byteCount int, produce func(send func(*storepb.Response))) {
	respond := func(response *storepb.Response) { s.sendResponse(request.Id, response) }
	s.addTransfer(s.receiver, request, byteCount, respond, func() {
		produce(func(response *storepb.Response) {
			response.NeedsAcknowledgement = true
			respond(response)
		})
	})
}

func (s *serverStream) addTransfer(
	peer *grant.Peer, request *storepb.Request, byteCount int, respond func(*storepb.Response), onGranted func(),
) {
	transfer := &pendingTransfer{isWrite: peer == s.sender, respond: respond, Transfer: grant.Transfer{
		ByteCount: min(byteCount, storepb.MaxObjectBytes), Priority: request.Priority, OnGranted: onGranted,
		DueTime: s.clock.computeDueTime(request),
	}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.transfers != nil {
		s.transfers[request.Id] = transfer
		peer.AddTransfer(&transfer.Transfer)
	}
}

// continueTransfer handles the data, the acknowledgement or the cancellation of transfer.
func (s *serverStream) continueTransfer(transfer *pendingTransfer, request *storepb.Request) {
	isCancelled := request.Operation == storepb.Operation_CANCEL
	switch {
	case isCancelled && !transfer.isWrite && !transfer.Withdraw():
		return // The response is in transit, and its acknowledgement follows.
	case isCancelled:
		transfer.respond(newCancellation())
	case transfer.isWrite && request.Operation == storepb.Operation_ACKNOWLEDGE:
		transfer.RecordFirstByte()
		return
	case transfer.isWrite:
		s.handleWrite(request, transfer.respond)
	}
	transfer.Finish(!isCancelled)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.transfers, request.Id)
}

func (s *serverStream) cancelTransfers() {
	s.mutex.Lock()
	transfers := s.transfers
	s.transfers = nil
	s.mutex.Unlock()
	for _, transfer := range transfers {
		transfer.Withdraw() // Otherwise the end of a granted transfer would grant a waiting one.
	}
	for _, transfer := range transfers {
		transfer.Finish(false)
		if transfer.isWrite {
			transfer.respond(newCancellation())
		}
	}
}

func newCancellation() *storepb.Response {
	return &storepb.Response{Code: storepb.Code_UNAVAILABLE, Message: "the request was cancelled"}
}
