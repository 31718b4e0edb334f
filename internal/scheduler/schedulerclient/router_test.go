package schedulerclient_test

import (
	"log/slog"
	"maps"
	"math"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/scheduler/schedulerclient"
	"github.com/dimora/playhead/internal/segment"
)

const (
	demandCount  = 1000
	waitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

// scriptedScheduler records the age of each stated demand, and answers with state unless that is nil.
type scriptedScheduler struct {
	schedulerpb.UnimplementedDemandServiceServer
	mutex sync.Mutex
	state *schedulerpb.SchedulerState
	ages  map[uint64]time.Duration
	// backlog is added to the round trip that the router sees.
	backlog       time.Duration
	admissionRate float64
	sessionStates map[uint64]uint32
	// relayedIDs and retainedIDs hold the announced sessions.
	relayedIDs, retainedIDs []uint64
}

func (s *scriptedScheduler) StreamDemand(stream schedulerpb.DemandService_StreamDemandServer) error {
	ages := map[uint64]time.Duration{}
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		s.mutex.Lock()
		for _, stated := range batch.GetStated() {
			ages[stated.GetId()] = schedulerpb.DecodeDuration(stated.GetAgeUs())
		}
		for _, id := range append(batch.GetWithdrawnIds(), batch.GetMovedIds()...) {
			delete(ages, id)
		}
		s.ages = ages
		s.relayedIDs = append(s.relayedIDs, batch.GetPlayingSessionIds()...)
		s.retainedIDs = append(s.retainedIDs, batch.GetRetainedSessionIds()...)
		if batch.GetState() != nil {
			s.admissionRate = batch.GetState().GetAdmissionRate()
		}
		if s.state != nil {
			s.state.EchoedUptimeUs = batch.GetUptimeUs() - s.backlog.Microseconds()
		}
		_ = stream.Send(&schedulerpb.DemandReply{State: s.state, SessionStates: s.sessionStates})
		s.mutex.Unlock()
	}
}

func (s *scriptedScheduler) setState(state *schedulerpb.SchedulerState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state = state
}

func (s *scriptedScheduler) getAges() map[uint64]time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.ages)
}

func startRouter(t *testing.T, schedulers ...*scriptedScheduler) *schedulerclient.Router {
	config := schedulerclient.Config{Logger: slog.New(slog.DiscardHandler)}
	for _, scheduler := range schedulers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := rpc.Transport{}.NewServer()
		schedulerpb.RegisterDemandServiceServer(server, scheduler)
		go func() { _ = rpc.Serve(t.Context(), server, listener) }()
		config.Addresses = append(config.Addresses, listener.Addr().String())
	}
	router, err := schedulerclient.NewRouter(config)
	require.NoError(t, err)
	go router.Run(t.Context())
	return router
}

func TestDemandLeavesAnImpairedSchedulerWithItsAgeAndReturns(t *testing.T) {
	for name, impairedState := range map[string]*schedulerpb.SchedulerState{
		"silent":              nil,
		"refusing":            {Name: "a", SlotCount: 10, IsRefusing: true},
		"few workers":         {Name: "a", SlotCount: 4},
		"half of the workers": {Name: "a", SlotCount: 5},
		"all workers but one": {Name: "a", SlotCount: 9},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			healthyState := &schedulerpb.SchedulerState{Name: "a", SlotCount: 10}
			impaired := &scriptedScheduler{state: healthyState}
			other := &scriptedScheduler{state: &schedulerpb.SchedulerState{Name: "b", SlotCount: 10}}
			router := startRouter(t, impaired, other)
			for id := range demandCount {
				router.SetDemand(demand.ID(id), demand.Demand{Title: segment.NewTitleRef(strconv.Itoa(id), "", "", 0), Age: time.Hour})
			}
			isDivided := func() bool {
				impairedCount, otherCount := len(impaired.getAges()), len(other.getAges())
				return impairedCount+otherCount == demandCount && min(impairedCount, otherCount) > 0.4*demandCount
			}
			require.Eventually(t, isDivided, waitTimeout, pollInterval)

			impaired.setState(impairedState)
			require.Eventually(t, func() bool { return len(other.getAges()) == demandCount }, waitTimeout, pollInterval)
			for _, age := range other.getAges() {
				require.GreaterOrEqual(t, age, time.Hour)
			}
			impaired.setState(healthyState)
			require.Eventually(t, isDivided, waitTimeout, pollInterval)
		})
	}
}

func TestDemandStaysQueuedAndIsBusyWhileEverySchedulerRefuses(t *testing.T) {
	scheduler := &scriptedScheduler{state: &schedulerpb.SchedulerState{Name: "a", IsRefusing: true}}
	router := startRouter(t, scheduler)
	router.SetDemand(1, demand.Demand{})
	require.Eventually(t, func() bool { return len(scheduler.getAges()) == 1 }, waitTimeout, pollInterval)
	require.True(t, router.GetBackpressure(0).IsBusy[demand.Must])
	router.WithdrawDemand(1)
	require.Eventually(t, func() bool { return len(scheduler.getAges()) == 0 }, waitTimeout, pollInterval)
}

func TestSchedulerWithABacklogMayAdmitNoSession(t *testing.T) {
	scheduler := &scriptedScheduler{state: &schedulerpb.SchedulerState{Name: "a"}}
	router := startRouter(t, scheduler)
	for id := range demand.ID(demandCount) {
		router.SetDemand(id, demand.Demand{Session: demand.Session{ID: id}})
	}
	require.Eventually(t, router.HasAcceptingScheduler, waitTimeout, pollInterval)
	for _, step := range []struct {
		backlog      time.Duration
		isSaturated  bool
		expectedRate float64
	}{
		{0, false, math.Inf(1)}, {time.Second, false, 0}, {0, false, math.Inf(1)},
		{time.Second, true, 0}, {200 * time.Millisecond, true, math.Inf(1)}, {200 * time.Millisecond, false, 0},
	} {
		require.Eventually(t, func() bool {
			scheduler.mutex.Lock()
			defer scheduler.mutex.Unlock()
			scheduler.backlog, scheduler.state.IsSaturated = step.backlog, step.isSaturated
			return scheduler.admissionRate == step.expectedRate
		}, waitTimeout, pollInterval)
	}
}

func TestUnchangedDemandOfAWaitingSessionIsNotSentAgain(t *testing.T) {
	scheduler := &scriptedScheduler{
		state: &schedulerpb.SchedulerState{Name: "a"}, sessionStates: map[uint64]uint32{7: uint32(demand.Waiting)},
	}
	router, stated := startRouter(t, scheduler), demand.Demand{Session: demand.Session{ID: 7}}
	isWaiting := func() bool {
		_, isWaiting := router.GetSessionWait(7)
		return isWaiting
	}
	router.SetDemand(1, stated)
	router.SetDemand(2, stated)
	require.Eventually(t, isWaiting, waitTimeout, pollInterval)
	stated.Age = time.Hour
	router.SetDemand(1, stated)
	stated.Position = time.Minute
	router.SetDemand(2, stated)
	require.Eventually(t, func() bool { return scheduler.getAges()[2] >= time.Hour }, waitTimeout, pollInterval)
	require.Less(t, scheduler.getAges()[1], time.Hour)
	router.WithdrawDemand(1)
	router.WithdrawDemand(2)
	require.False(t, isWaiting())
}

func TestEverySchedulerLearnsAnAnnouncedSessionAndOneRelaysIt(t *testing.T) {
	first, late := &scriptedScheduler{state: &schedulerpb.SchedulerState{Name: "first"}}, &scriptedScheduler{}
	router := startRouter(t, first, late)
	require.Eventually(t, router.HasReachableScheduler, waitTimeout, pollInterval)
	router.AnnounceSession(7)
	late.setState(&schedulerpb.SchedulerState{Name: "late"})
	for _, scheduler := range []*scriptedScheduler{first, late} {
		require.Eventually(t, func() bool {
			scheduler.mutex.Lock()
			defer scheduler.mutex.Unlock()
			return len(scheduler.relayedIDs)+len(scheduler.retainedIDs) > 0
		}, waitTimeout, pollInterval)
	}
	late.mutex.Lock()
	defer late.mutex.Unlock()
	require.Empty(t, late.relayedIDs)
}
