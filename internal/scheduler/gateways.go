package scheduler

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/rpc/stream"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/scheduler/ledger"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// gatewayTimeout is the silence after which a gateway's demand is withdrawn.
	gatewayTimeout = 3 * time.Second
	// failoverTicks is just under the silence after which a gateway moves its demand to other schedulers.
	failoverTicks = int(500 * time.Millisecond / claim.TickInterval)
	// demandsPerUpdate keeps a large batch from delaying workers' requests.
	demandsPerUpdate = 128
)

// gateway is the state of one demand stream. The server's mutex guards it.
type gateway struct {
	id          dispatch.GatewayID
	name        string
	outbox      *stream.Outbox[*schedulerpb.DemandReply]
	silentTicks int
	// uptimeMicroseconds is that of the latest batch. Its echo gives the gateway the round trip.
	uptimeMicroseconds int64
	// workerChanges is the next schedulerpb.SchedulerState.WorkerChanges.
	workerChanges map[string]bool
	// sessionStates is the next schedulerpb.DemandReply.SessionStates.
	sessionStates map[uint64]uint32
	// playingSessionIDs is the next schedulerpb.SchedulerState.PlayingSessionIds.
	playingSessionIDs []uint64
	// usage is the latest that the gateway has reported. admissionRelay.totalUsage includes countedUsage.
	usage, countedUsage demand.Usage
}

// StreamDemand implements schedulerpb.DemandServiceServer.
func (s *server) StreamDemand(demands schedulerpb.DemandService_StreamDemandServer) error {
	time.Sleep(registrationPeriod - time.Since(s.startedAt))
	sender := &gateway{outbox: stream.NewOutbox[*schedulerpb.DemandReply](demands.Context()), silentTicks: 1}
	s.update(func(time.Duration) {
		s.learnExternalHostLocked(demands.Context())
		s.connectionCount++
		sender.id = dispatch.GatewayID(s.connectionCount)
		s.gateways[sender.id], sender.workerChanges = sender, s.listWorkerAddressesLocked()
		sender.playingSessionIDs = s.relay.listSessions()
	})
	defer s.update(func(now time.Duration) {
		s.dispatcher.RemoveGateway(now, sender.id)
		delete(s.gateways, sender.id)
		s.gatewayNodes.removeStream(now, sender.name)
	})
	return sender.outbox.Exchange(demands.Send, func() error {
		batch, err := demands.Recv()
		if err != nil {
			return err
		}
		return s.applyBatch(sender, batch)
	})
}

func (s *server) applyBatch(sender *gateway, batch *schedulerpb.DemandBatch) error {
	state, err := decodeGatewayState(batch.GetState())
	if err != nil {
		return err
	}
	s.update(func(now time.Duration) {
		sender.uptimeMicroseconds = max(sender.uptimeMicroseconds, batch.GetUptimeUs())
		// Any batch is answered, so a scheduler with a backlog does not miss heartbeats.
		if sender.silentTicks > 0 {
			s.sendStateLocked(sender)
		}
		sender.silentTicks = 0
		if batch.GetGatewayName() != "" && sender.name == "" && !sender.outbox.IsClosed() {
			sender.name = batch.GetGatewayName()
			s.gatewayNodes.addStream(sender.name)
		}
		s.gatewayNodes.setState(sender.name, batch.GetNode())
		if batch.GetState() != nil && !sender.outbox.IsClosed() {
			s.dispatcher.SetGatewayState(sender.id, state)
		}
		s.relayBatchLocked(now, sender, batch)
		for _, id := range batch.GetMovedIds() {
			s.dispatcher.HandOverDemand(now, sender.id, demand.ID(id))
		}
	})
	for messages := range slices.Chunk(batch.GetStated(), demandsPerUpdate) {
		if err := s.stateDemands(sender, messages); err != nil {
			return err
		}
	}
	// Withdrawals come last, so that a claim survives if other demand in the batch needs it.
	for ids := range slices.Chunk(batch.GetWithdrawnIds(), demandsPerUpdate) {
		s.update(func(now time.Duration) {
			for _, id := range ids {
				s.dispatcher.WithdrawDemand(now, sender.id, demand.ID(id))
			}
		})
	}
	return nil
}

func decodeGatewayState(message *schedulerpb.GatewayState) (ledger.GatewayState, error) {
	state := ledger.GatewayState{AdmissionRate: math.Inf(1)}
	if message != nil && message.AdmissionRate != nil {
		state.AdmissionRate = message.GetAdmissionRate()
	}
	for _, encoded := range message.GetBalances() {
		balance, err := ledger.DecodeBalance(encoded)
		if err != nil {
			return state, err
		}
		state.Balances = append(state.Balances, balance)
	}
	return state, nil
}

func (s *server) stateDemands(sender *gateway, messages []*schedulerpb.Demand) (err error) {
	demands := make([]demand.Demand, len(messages))
	for offset, message := range messages {
		if demands[offset], err = message.Decode(); err != nil {
			return err
		}
	}
	s.update(func(now time.Duration) {
		if sender.outbox.IsClosed() || s.isDraining {
			return
		}
		for offset, message := range messages {
			s.dispatcher.SetDemand(now, sender.id, demand.ID(message.GetId()), demands[offset])
		}
	})
	return nil
}

func (s *server) sendStateLocked(receiver *gateway) {
	backpressure := s.dispatcher.GetBackpressure()
	state := &schedulerpb.SchedulerState{
		Name: s.node.Name, IsRefusing: s.checkAcceptanceLocked() != nil, RetryAfterUs: backpressure.RetryAfter.Microseconds(),
		WaitingTitlesStart: backpressure.WaitingTitles.Start, WaitingTitlesLength: backpressure.WaitingTitles.Length,
		SlotCount: uint32(s.dispatcher.CountReachedSlots()), EchoedUptimeUs: receiver.uptimeMicroseconds,
		IsSaturated: s.dispatcher.IsSaturated(), RemuxLoad: backpressure.RemuxLoad,
		FittingRenditionCount: uint32(backpressure.FittingRenditionCount), Balance: s.dispatcher.BuildBalance().Encode(),
	}
	for tier, isBusy := range backpressure.IsBusy {
		if isBusy {
			state.BusyTiers = append(state.BusyTiers, uint32(tier))
		}
	}
	state.WorkerChanges, receiver.workerChanges = receiver.workerChanges, map[string]bool{}
	s.relay.fillState(time.Since(s.startedAt), receiver, state)
	receiver.outbox.Enqueue(&schedulerpb.DemandReply{State: state})
}

// SendSessionState implements dispatch.Effects.
func (s *server) SendSessionState(id dispatch.GatewayID, sessionID demand.ID, state demand.SessionState) {
	receiver := s.gateways[id]
	if receiver.sessionStates == nil {
		receiver.sessionStates, s.unflushedGateways = map[uint64]uint32{}, append(s.unflushedGateways, receiver)
	}
	receiver.sessionStates[uint64(sessionID)] = uint32(state)
}

func (s *server) flushSessionStatesLocked() {
	for _, receiver := range s.unflushedGateways {
		receiver.outbox.Enqueue(&schedulerpb.DemandReply{SessionStates: receiver.sessionStates})
		receiver.sessionStates = nil
	}
	s.unflushedGateways = nil
}

// SendFailure implements dispatch.Effects.
func (s *server) SendFailure(id dispatch.GatewayID, key segment.Key, err error) {
	failure := &schedulerpb.Failure{Key: key.AppendTo(nil), Code: string(problem.GetCode(err)), Message: err.Error()}
	s.gateways[id].outbox.Enqueue(&schedulerpb.DemandReply{Failures: []*schedulerpb.Failure{failure}})
}

func (s *server) closeSilentGatewaysLocked() {
	for _, checked := range s.gateways {
		if checked.silentTicks++; checked.silentTicks > int(gatewayTimeout/claim.TickInterval) {
			checked.outbox.Close(fmt.Errorf("gateway %s sent no heartbeat for %s", checked.name, gatewayTimeout))
		} else if checked.silentTicks == failoverTicks {
			s.dispatcher.MarkGatewaySilent(checked.id)
		}
	}
}

// startDrainLocked stops scheduling and tells every gateway to use another scheduler.
func (s *server) startDrainLocked(now time.Duration) {
	s.isDraining = true
	for id, receiver := range s.gateways {
		s.dispatcher.RemoveGateway(now, id)
		s.sendStateLocked(receiver)
	}
}
