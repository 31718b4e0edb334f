package transport

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// TickInterval is the heartbeat interval of a pool with frequent heartbeats.
	TickInterval = 100 * time.Millisecond
	// Timeouts count ticks, so that a pause of this process does not expire them.
	infrequentHeartbeatTicks = 10
	probeTicks               = 3
	silentTicks              = 4
	disconnectTicks          = 20
	infrequentStateInterval  = 5 * time.Second
	minReconnectDelay        = 25 * time.Millisecond
	maxReconnectDelay        = 200 * time.Millisecond
)

// clientStream is one Exchange stream of a Connection.
type clientStream struct {
	pool           *Pool
	connection     *Connection
	stream         storepb.StoreService_ExchangeClient
	requests       *sendQueue[*storepb.Request]
	isHeartbeatDue atomic.Bool
	// unansweredTicks counts the ticks since the first heartbeat that no answer has followed.
	unansweredTicks atomic.Int32
	// idleTicks counts the ticks since the latest answer.
	idleTicks                atomic.Int32
	minRoundTripMicroseconds atomic.Uint32
}

// maintainStream keeps a stream open for connection until ctx is done.
func (p *Pool) maintainStream(ctx context.Context, connection *Connection) {
	backoff := wait.NewBackoff(minReconnectDelay, maxReconnectDelay)
	for {
		err := p.runStream(ctx, connection)
		p.lastStreamError.Store(&err)
		if connection.state.Swap(nil) != nil && ctx.Err() == nil {
			backoff.Reset()
			p.endEpochWithoutMajority()
			p.config.Logger.Warn("lost the connection to a store node", "address", connection.Address, "error", err)
		}
		p.UpdateMembers()
		connection.setRequestQueue(nil)
		if backoff.Sleep(ctx) != nil {
			return
		}
	}
}

// runStream dials anew each time, because after a partition the old TCP
// connection stays in retransmission backoff long after the network has healed.
func (p *Pool) runStream(ctx context.Context, connection *Connection) error {
	channel, err := p.config.Transport.Dial(connection.Address)
	if err != nil {
		return err
	}
	defer channel.Close()
	group, ctx := errgroup.WithContext(ctx)
	client := &clientStream{pool: p, connection: connection, requests: newSendQueue[*storepb.Request]()}
	group.Go(func() (err error) {
		client.stream, err = storepb.NewStoreServiceClient(channel).Exchange(ctx, grpc.CallContentSubtype(codecName))
		if err != nil {
			return err
		}
		client.requestHeartbeat()
		group.Go(func() error { return client.sendRequests(ctx) })
		group.Go(func() error { return client.monitorHeartbeats(ctx) })
		return client.receiveResponses()
	})
	return group.Wait()
}

func (s *clientStream) requestHeartbeat() {
	s.unansweredTicks.CompareAndSwap(0, 1)
	s.isHeartbeatDue.Store(true)
	s.requests.nonEmpty.Notify()
}

func (s *clientStream) sendRequests(ctx context.Context) error {
	var stateTime time.Time
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.requests.nonEmpty:
		}
		batch := &storepb.RequestBatch{Requests: s.requests.popBatch()}
		isHeartbeat := s.isHeartbeatDue.Swap(false)
		if len(batch.Requests) == 0 && !isHeartbeat {
			continue
		}
		if isHeartbeat && (s.pool.hasFrequentHeartbeats.Load() || time.Since(stateTime) >= infrequentStateInterval) {
			batch.NeedsState, batch.NeedsEveryLoad, stateTime = true, s.pool.config.Local != nil, time.Now()
		}
		if isHeartbeat {
			batch.HeartbeatNanoseconds = max(int64(s.connection.readClock()), 1)
		}
		batch.MinRoundTripMicroseconds = s.minRoundTripMicroseconds.Load()
		if err := s.stream.Send(batch); err != nil {
			return err
		}
	}
}

func (s *clientStream) receiveResponses() error {
	for {
		batch, err := s.stream.Recv()
		if err != nil {
			return err
		}
		if batch.HeartbeatNanoseconds != 0 {
			s.recordRoundTrip(batch)
		}
		s.connection.requiresGrants.Store(batch.RequiresGrants)
		s.connection.extraAllowanceBytes.Store(batch.ExtraAllowanceBytes)
		s.connection.hasQueuedReads.Store(batch.HasQueuedReads)
		if batch.State != nil {
			if err := s.pool.acceptState(batch.State); err != nil {
				return err
			}
			// A node without a cluster ID gets no requests, because it can join another cluster before its next state.
			if isNewStream := s.connection.state.Load().GetClusterId() == 0; batch.State.ClusterId != 0 {
				if s.pool.checkContinuity(s.connection, batch.State, isNewStream); isNewStream {
					s.connection.setRequestQueue(s.requests)
				}
			}
			s.connection.state.Store(batch.State)
			s.connection.lastState.Store(batch.State)
			s.pool.UpdateMembers()
		} else if state := s.connection.state.Load(); batch.Load != nil && state != nil {
			state = proto.CloneOf(state)
			state.Load = batch.Load
			s.connection.state.Store(state)
		}
		// A node that receives nothing still sends its loads, so those are no answers.
		if batch.HeartbeatNanoseconds != 0 || len(batch.Responses) > 0 {
			s.unansweredTicks.Store(0)
			s.idleTicks.Store(0)
			s.setSilent(false)
		}
		for _, response := range batch.Responses {
			s.handleResponse(response)
		}
	}
}

func (s *clientStream) handleResponse(response *storepb.Response) {
	if response.NeedsAcknowledgement {
		s.requests.push(&storepb.Request{Id: response.Id, Operation: storepb.Operation_ACKNOWLEDGE})
	}
	if response.Code == storepb.Code_GRANTED {
		s.connection.sendGrantedWrite(response.Id)
	} else {
		s.connection.completeCall(response.Id, response)
	}
}

func (s *clientStream) recordRoundTrip(batch *storepb.ResponseBatch) {
	roundTrip := s.connection.readClock() - time.Duration(batch.HeartbeatNanoseconds)
	// The first exchange may compete with those of all other workers.
	isUncongested := !batch.RequiresGrants && !batch.HasQueuedReads && s.connection.GetState() != nil
	if microseconds := uint32(roundTrip.Microseconds()); isUncongested {
		s.minRoundTripMicroseconds.Store(min(cmp.Or(s.minRoundTripMicroseconds.Load(), microseconds), microseconds))
	}
	s.connection.roundTrip.Store(int64(roundTrip))
}

func (s *clientStream) setSilent(isSilent bool) {
	if s.connection.isSilent.Swap(isSilent) != isSilent {
		s.pool.UpdateMembers()
	}
}

func (s *clientStream) monitorHeartbeats(ctx context.Context) error {
	// The random phase spreads the heartbeats of workers that started together.
	for tick := s.pool.heartbeatPhase; ; tick++ {
		if _, err := wait.SleepUntilTick(ctx, TickInterval); err != nil {
			return err
		}
		ticks := s.unansweredTicks.Load()
		if ticks >= disconnectTicks {
			return fmt.Errorf("no heartbeat response for %v", disconnectTicks*TickInterval)
		}
		s.setSilent(ticks >= silentTicks || (ticks > 0 && s.connection.isSilent.Load()))
		if ticks > 0 {
			s.unansweredTicks.CompareAndSwap(ticks, ticks+1)
		}
		// A node that has reported a queue is expected to be slow, so it gets no additional heartbeats.
		needsProbe := s.idleTicks.Add(1) >= probeTicks && ticks == 0 && !s.connection.requiresGrants.Load() &&
			s.connection.hasCallBefore(time.Now().Add(-probeTicks*TickInterval))
		if needsProbe || s.pool.hasFrequentHeartbeats.Load() || tick%infrequentHeartbeatTicks == 0 {
			s.requestHeartbeat()
		}
	}
}
