package schedulerclient

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/ramp"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// maxMissedHeartbeats is counted in ticks, not in elapsed time, so that a
	// gateway that was itself paused does not mark every scheduler unreachable.
	maxMissedHeartbeats     = 6
	maxMissedWhileCongested = 30
	// congestionRetention is the time for which maxMissedWhileCongested outlasts its cause.
	congestionRetention = 6 * time.Second
	// A heartbeat and its answer wait for the CPU in queuesPerRoundTrip goroutines at each end.
	queuesPerRoundTrip = 4
	reconnectDelay     = 50 * time.Millisecond
	maxBatchChanges    = 256
	maxBatchSessions   = 20_000
)

// availability ranks schedulers for routing. A refusing scheduler still owns titles when no
// scheduler accepts, so that an outage of all workers or of the store loses no queue.
type availability int

const (
	unreachable availability = iota
	refusing
	accepting
)

type demandStream = schedulerpb.DemandService_StreamDemandClient

// scheduler is the router's link to one scheduler.
type scheduler struct {
	router     *Router
	address    string
	connection *grpc.ClientConn
	hasChanges wait.Signal

	// departures and departuresReceivedAt belong to exchangeReports.
	departures           schedulerpb.Departures
	departuresReceivedAt time.Time

	missedHeartbeats atomic.Int32
	// isStateDue makes the next batch carry a GatewayState.
	isStateDue atomic.Bool

	// The router's mutex guards the remaining fields.
	name                    string
	slotCount               uint32
	nameHash                uint64
	availability            availability
	backpressure            demand.Backpressure
	workerAddresses         map[string]bool
	balance                 []byte
	ramp                    ramp.Ramp
	roundTrip, minRoundTrip time.Duration
	isSaturated             bool
	congestedAt             time.Time
	// listsWorkers means that workerAddresses counts for Config.OnWorkers.
	listsWorkers bool
	// reachFault is set while the scheduler reaches too few slots. It last reached enough at fullReachAt.
	reachFault  string
	fullReachAt time.Time
	// changeQueue lists the members of changedIDs, oldest first.
	changeQueue []demand.ID
	changedIDs  map[demand.ID]bool
	// playingSessionIDs and retainedSessionIDs are those of the next heartbeat's schedulerpb.DemandBatch.
	playingSessionIDs, retainedSessionIDs []uint64
}

// markChangedLocked queues the state of demand id for sending. A nil scheduler ignores it.
func (s *scheduler) markChangedLocked(id demand.ID) {
	if s != nil && !s.changedIDs[id] {
		s.changedIDs[id], s.changeQueue = true, append(s.changeQueue, id)
		s.hasChanges.Notify()
	}
}

// isCongestedLocked is false for a nil scheduler.
func (s *scheduler) isCongestedLocked() bool {
	return s != nil && (s.isSaturated || s.roundTrip-s.minRoundTrip > ramp.MaxDelay)
}

func (s *scheduler) run(ctx context.Context) {
	defer s.connection.Close()
	for ctx.Err() == nil {
		err := s.runStream(ctx)
		s.router.config.Logger.Debug("demand stream ended", "address", s.address, "error", err)
		s.router.mutex.Lock()
		s.router.setAvailabilityLocked(s, unreachable)
		// The end of the stream has withdrawn everything that was stated on it.
		clear(s.changedIDs)
		clear(s.workerAddresses)
		s.changeQueue, s.roundTrip, s.isSaturated = nil, 0, false
		s.router.mutex.Unlock()
		_ = wait.Sleep(ctx, reconnectDelay)
	}
}

func (s *scheduler) runStream(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	stream, err := schedulerpb.NewDemandServiceClient(s.connection).StreamDemand(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	s.missedHeartbeats.Store(0)
	group.Go(func() error { return s.sendBatches(ctx, stream) })
	group.Go(func() error { return s.receiveReplies(stream) })
	group.Go(func() error { return s.monitorHeartbeats(ctx) })
	return group.Wait()
}

func (s *scheduler) monitorHeartbeats(ctx context.Context) error {
	for ticks := time.Tick(heartbeatInterval); s.missedHeartbeats.Add(1) <= s.computeHeartbeatLimit(); {
		s.router.mutex.Lock()
		delay := s.roundTrip - s.minRoundTrip
		if s.isSaturated {
			delay /= queuesPerRoundTrip // Look-ahead work keeps it busy, and it limits admissions by itself.
		}
		s.ramp.AddSample(delay)
		s.router.forwardDeferredSessionsLocked()
		s.router.mutex.Unlock()
		s.isStateDue.Store(true)
		s.hasChanges.Notify()
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return fmt.Errorf("scheduler missed %d heartbeats", maxMissedHeartbeats)
}

// computeHeartbeatLimit allows for a known backlog at either end. A false failover would add a restatement of all demand to it.
func (s *scheduler) computeHeartbeatLimit() int32 {
	limit := int32(maxMissedHeartbeats)
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	if s.isSaturated || !math.IsInf(s.computeRateLocked(), 1) {
		s.congestedAt = time.Now()
	}
	if s.wasCongestedLocked() {
		limit = maxMissedWhileCongested
	}
	if getDelay := s.router.config.GetOwnDelay; getDelay != nil {
		limit += int32(queuesPerRoundTrip * getDelay() / heartbeatInterval)
	}
	return limit
}

// computeRateLocked returns the sessions per second that this gateway could add if every scheduler were like this one.
func (s *scheduler) computeRateLocked() float64 {
	return s.ramp.ComputeRate(len(s.router.sessions) - len(s.router.waitStarts))
}

func (s *scheduler) sendBatches(ctx context.Context, stream demandStream) error {
	for batch := (&schedulerpb.DemandBatch{GatewayName: s.router.config.GatewayName}); ; batch = s.takeBatch() {
		batch.Node, batch.UptimeUs = s.router.nodeState.Load(), time.Since(s.router.createdAt).Microseconds()
		if err := stream.Send(batch); err != nil {
			return err
		}
		select {
		case <-s.hasChanges:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *scheduler) takeBatch() *schedulerpb.DemandBatch {
	batch := &schedulerpb.DemandBatch{}
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	if s.isStateDue.Swap(false) {
		batch.State = s.buildStateLocked()
		batch.PlayingSessionIds, s.playingSessionIDs = s.playingSessionIDs, nil
		count := min(len(s.retainedSessionIDs), maxBatchSessions)
		batch.RetainedSessionIds, s.retainedSessionIDs = s.retainedSessionIDs[:count], s.retainedSessionIDs[count:]
	}
	now, count := time.Now(), min(len(s.changeQueue), maxBatchChanges)
	for _, id := range s.changeQueue[:count] {
		delete(s.changedIDs, id)
		switch routed := s.router.demands[id]; {
		case routed != nil && routed.owner == s:
			routed.Age, routed.Session.State = now.Sub(routed.statedAt), s.router.sessions.GetState(routed.Session.ID)
			batch.Stated = append(batch.Stated, schedulerpb.EncodeDemand(id, routed.Demand))
		case routed != nil && routed.isRerouted:
			batch.MovedIds = append(batch.MovedIds, uint64(id))
		default:
			batch.WithdrawnIds = append(batch.WithdrawnIds, uint64(id))
		}
	}
	if s.changeQueue = s.changeQueue[count:]; len(s.changeQueue) > 0 {
		s.hasChanges.Notify()
	}
	return batch
}

func (s *scheduler) buildStateLocked() *schedulerpb.GatewayState {
	state := &schedulerpb.GatewayState{}
	for _, other := range s.router.schedulers {
		if other != s && other.availability != unreachable {
			state.Balances = append(state.Balances, other.balance)
		}
	}
	rate := s.computeRateLocked()
	if getRate := s.router.config.GetAdmissionRate; getRate != nil {
		rate = min(rate, getRate())
	}
	if report := s.router.config.ReportRemuxes; report != nil {
		state.Remuxes = schedulerpb.EncodeRemuxReport(report())
	}
	state.AdmissionRate = new(rate / float64(len(state.Balances)+1))
	return state
}

func (s *scheduler) receiveReplies(stream demandStream) error {
	for {
		reply, err := stream.Recv()
		if err != nil {
			return err
		}
		// A gateway is ready once it has a state, and must know the sessions by then.
		if sessionIDs := reply.GetState().GetPlayingSessionIds(); len(sessionIDs) > 0 && s.router.config.OnPlayingSessions != nil {
			s.router.config.OnPlayingSessions(sessionIDs)
		}
		if reply.GetState() != nil {
			s.applyState(reply.GetState())
		}
		s.router.applySessionStates(reply.GetSessionStates())
		for _, failure := range reply.GetFailures() {
			key, err := segment.DecodeKey(failure.GetKey())
			if err != nil {
				return err
			}
			s.router.config.OnFailure(key, problem.Errorf(problem.Code(failure.GetCode()), "%s", failure.GetMessage()))
		}
	}
}

func (s *scheduler) applyState(state *schedulerpb.SchedulerState) {
	s.missedHeartbeats.Store(0)
	backpressure := demand.Backpressure{
		RetryAfter:            schedulerpb.DecodeDuration(state.GetRetryAfterUs()),
		WaitingTitles:         demand.TitleHashRange{Start: state.GetWaitingTitlesStart(), Length: state.GetWaitingTitlesLength()},
		FittingRenditionCount: int(state.GetFittingRenditionCount()), RemuxLoad: state.GetRemuxLoad(),
	}
	for _, tier := range state.GetBusyTiers() {
		backpressure.IsBusy[min(tier, demand.TierCount-1)] = true
	}
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	s.name, s.nameHash, s.backpressure = state.GetName(), segment.HashTitle(state.GetName()), backpressure
	s.slotCount, s.balance = state.GetSlotCount(), state.GetBalance()
	s.isSaturated = state.GetIsSaturated()
	if echoed := state.GetEchoedUptimeUs(); echoed > 0 {
		s.roundTrip = time.Since(s.router.createdAt) - schedulerpb.DecodeDuration(echoed)
		s.minRoundTrip = min(cmp.Or(s.minRoundTrip, s.roundTrip), s.roundTrip)
	}
	s.compareSlotCountsLocked()
	if state.GetIsRefusing() || s.reachFault != "" {
		s.router.setAvailabilityLocked(s, refusing)
	} else {
		s.router.setAvailabilityLocked(s, accepting)
	}
	if report := state.GetPeerRemuxes(); report != nil && s.router.config.OnPeerRemuxes != nil && s.router.findOwnerLocked(0) == s {
		s.router.config.OnPeerRemuxes(report.Decode())
	}
	for address, hasJoined := range state.GetWorkerChanges() {
		if s.workerAddresses[address] = true; !hasJoined {
			delete(s.workerAddresses, address)
		}
	}
	s.router.publishWorkersLocked(len(state.GetWorkerChanges()) > 0)
}
