package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/demand"
)

const (
	// sessionRetention covers a stock player that plays its buffer before it returns to a restarted gateway.
	sessionRetention, sessionSweepInterval = 2 * time.Minute, 10 * time.Second
	maxRetainedSessions                    = 500_000
	// maxSessionsPerState keeps a state far below the limit on the size of a message.
	maxSessionsPerState = 100_000
	// estimateRetention covers the restart of the only gateway.
	estimateRetention = time.Minute
)

// admissionRelay holds what gateways tell each other so that they admit viewers as one. The scheduler decides nothing from it.
type admissionRelay struct {
	// announcedAt has the time of the latest announcement of each admitted session.
	announcedAt map[uint64]time.Duration
	sweptAt     time.Duration
	// totalUsage is the sum of gateway.countedUsage.
	totalUsage demand.Usage
	// estimate is the latest that any gateway has reported, at estimatedAt.
	estimate    demand.CapacityEstimate
	estimatedAt time.Duration
}

// relayBatchLocked records the sessions and the remuxes that batch reports.
func (s *server) relayBatchLocked(now time.Duration, sender *gateway, batch *schedulerpb.DemandBatch) {
	if report := batch.GetState().GetRemuxes(); report != nil {
		var estimate demand.CapacityEstimate
		if sender.usage, estimate = report.Decode(); estimate.BaseLatency > 0 {
			s.relay.estimate, s.relay.estimatedAt = estimate, now
		}
	}
	if s.relay.announcedAt == nil {
		s.relay.announcedAt = map[uint64]time.Duration{}
	}
	for _, sessionID := range slices.Concat(batch.GetPlayingSessionIds(), batch.GetRetainedSessionIds()) {
		if _, isKnown := s.relay.announcedAt[sessionID]; isKnown || len(s.relay.announcedAt) < maxRetainedSessions {
			s.relay.announcedAt[sessionID] = now
		}
	}
	if len(batch.GetPlayingSessionIds()) == 0 {
		return
	}
	for _, receiver := range s.gateways {
		if receiver != sender {
			receiver.playingSessionIDs = append(receiver.playingSessionIDs, batch.GetPlayingSessionIds()...)
		}
	}
}

// updateRelayLocked runs at each tick.
func (s *server) updateRelayLocked(now time.Duration) {
	s.relay.totalUsage = demand.Usage{}
	for _, counted := range s.gateways {
		// The viewers of a silent gateway are moving to the others.
		if counted.countedUsage = counted.usage; counted.silentTicks > failoverTicks {
			counted.countedUsage = demand.Usage{}
		}
		s.relay.totalUsage = s.relay.totalUsage.AddScaled(counted.countedUsage, 1)
	}
	if now-s.relay.sweptAt >= sessionSweepInterval {
		s.relay.sweptAt = now
		maps.DeleteFunc(s.relay.announcedAt, func(_ uint64, latestAt time.Duration) bool { return now-latestAt > sessionRetention })
	}
}

// listSessions returns the sessions that a gateway needs to know when it connects.
func (r *admissionRelay) listSessions() []uint64 { return slices.Collect(maps.Keys(r.announcedAt)) }

// fillState adds what the other gateways have reported to the next state for receiver.
func (r *admissionRelay) fillState(now time.Duration, receiver *gateway, state *schedulerpb.SchedulerState) {
	estimate := r.estimate
	if estimate.Age += now - r.estimatedAt; now-r.estimatedAt > estimateRetention {
		estimate = demand.CapacityEstimate{}
	}
	state.PeerRemuxes = schedulerpb.EncodeRemuxReport(r.totalUsage.AddScaled(receiver.countedUsage, -1), estimate)
	if count := maxSessionsPerState; len(receiver.playingSessionIDs) > count {
		state.PlayingSessionIds, receiver.playingSessionIDs = receiver.playingSessionIDs[:count], receiver.playingSessionIDs[count:]
	} else {
		state.PlayingSessionIds, receiver.playingSessionIDs = receiver.playingSessionIDs, nil
	}
}
