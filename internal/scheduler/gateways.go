package scheduler

import (
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/rpc/stream"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// gatewayTimeout is the silence after which a gateway's demand is withdrawn.
	gatewayTimeout = 3 * time.Second
	// demandsPerUpdate keeps a large batch from delaying workers' requests.
	demandsPerUpdate = 128
	// waitingReportInterval bounds the time spent on a long admission queue.
	waitingReportInterval = 400 * time.Millisecond
)

// gateway is the state of one demand stream. The server's mutex guards it.
type gateway struct {
	id          dispatch.GatewayID
	name        string
	outbox      *stream.Outbox[*schedulerpb.DemandReply]
	silentTicks int
	// workerChanges is the next schedulerpb.ShardState.WorkerChanges.
	workerChanges map[string]bool
	// wasWaitReported has an entry for each session that may be waiting for admission.
	wasWaitReported map[demand.ID]bool
	waitsReportedAt time.Time
}

// StreamDemand implements schedulerpb.DemandServiceServer.
func (s *server) StreamDemand(demands schedulerpb.DemandService_StreamDemandServer) error {
	time.Sleep(registrationPeriod - time.Since(s.startedAt))
	sender := &gateway{outbox: stream.NewOutbox[*schedulerpb.DemandReply](demands.Context()), silentTicks: 1}
	sender.wasWaitReported = map[demand.ID]bool{}
	s.update(func(time.Duration) {
		s.connectionCount++
		sender.id = dispatch.GatewayID(s.connectionCount)
		s.gateways[sender.id], sender.workerChanges = sender, s.listWorkerAddressesLocked()
	})
	defer s.update(func(now time.Duration) {
		s.dispatcher.RemoveGateway(now, sender.id)
		delete(s.gateways, sender.id)
		s.gatewayRoster.removeStream(now, sender.name)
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
	s.update(func(now time.Duration) {
		// Any batch is answered, so a shard with a backlog does not miss heartbeats.
		if sender.silentTicks > 0 {
			s.sendStateLocked(sender)
		}
		sender.silentTicks = 0
		if batch.GetGatewayName() != "" && sender.name == "" && !sender.outbox.IsClosed() {
			sender.name = batch.GetGatewayName()
			s.gatewayRoster.addStream(sender.name)
		}
		s.gatewayRoster.setState(sender.name, batch.GetNode())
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
			if id := demands[offset].Session.ID; s.dispatcher.IsSessionWaiting(sender.id, id) && !sender.wasWaitReported[id] {
				sender.wasWaitReported[id] = false
			}
		}
	})
	return nil
}

func (s *server) sendStateLocked(receiver *gateway) {
	admission := s.dispatcher.GetAdmission()
	state := &schedulerpb.ShardState{
		Name: s.node.Name, IsRefusing: s.checkAcceptanceLocked() != nil, RetryAfterUs: admission.RetryAfter.Microseconds(),
		WaitingTitlesStart: admission.WaitingTitles.Start, WaitingTitlesLength: admission.WaitingTitles.Length,
		SlotCount:             uint32(s.dispatcher.CountSlots()),
		FittingRenditionCount: uint32(admission.FittingRenditionCount),
	}
	for tier, isBusy := range admission.IsBusy {
		if isBusy {
			state.BusyTiers = append(state.BusyTiers, uint32(tier))
		}
	}
	state.WorkerChanges, receiver.workerChanges = receiver.workerChanges, map[string]bool{}
	receiver.outbox.Enqueue(&schedulerpb.DemandReply{State: state, SessionStates: s.takeWaitingChangesLocked(receiver)})
}

func (s *server) takeWaitingChangesLocked(receiver *gateway) map[uint64]uint32 {
	if time.Since(receiver.waitsReportedAt) < waitingReportInterval {
		return nil
	}
	receiver.waitsReportedAt = time.Now()
	changes := map[uint64]uint32{}
	for id, wasReported := range receiver.wasWaitReported {
		isWaiting := s.dispatcher.IsSessionWaiting(receiver.id, id)
		if isWaiting != wasReported {
			changes[uint64(id)], receiver.wasWaitReported[id] = uint32(convertBool(isWaiting)), isWaiting
		}
		if !isWaiting {
			delete(receiver.wasWaitReported, id)
		}
	}
	return changes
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
		}
	}
}

// startDrainLocked stops scheduling and tells every gateway to use another shard.
func (s *server) startDrainLocked(now time.Duration) {
	s.isDraining = true
	for id, receiver := range s.gateways {
		s.dispatcher.RemoveGateway(now, id)
		s.sendStateLocked(receiver)
	}
}
