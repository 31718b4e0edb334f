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

// scriptedShard records the age of each stated demand, and answers with state unless that is nil.
type scriptedShard struct {
	schedulerpb.UnimplementedDemandServiceServer
	mutex sync.Mutex
	state *schedulerpb.ShardState
	ages  map[uint64]time.Duration
	// backlog is added to the round trip that the router sees.
	backlog       time.Duration
	admissionRate float64
	sessionStates map[uint64]uint32
}

func (s *scriptedShard) StreamDemand(stream schedulerpb.DemandService_StreamDemandServer) error {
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

func (s *scriptedShard) setState(state *schedulerpb.ShardState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state = state
}

func (s *scriptedShard) getAges() map[uint64]time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.ages)
}

func startRouter(t *testing.T, shards ...*scriptedShard) *schedulerclient.Router {
	config := schedulerclient.Config{Logger: slog.New(slog.DiscardHandler)}
	for _, shard := range shards {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := rpc.Transport{}.NewServer()
		schedulerpb.RegisterDemandServiceServer(server, shard)
		go func() { _ = rpc.Serve(t.Context(), server, listener) }()
		config.Addresses = append(config.Addresses, listener.Addr().String())
	}
	router, err := schedulerclient.NewRouter(config)
	require.NoError(t, err)
	go router.Run(t.Context())
	return router
}

func TestDemandLeavesAnImpairedShardWithItsAgeAndReturns(t *testing.T) {
	for name, impairedState := range map[string]*schedulerpb.ShardState{
		"silent":      nil,
		"refusing":    {Name: "a", SlotCount: 10, IsRefusing: true},
		"few workers": {Name: "a", SlotCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			healthyState := &schedulerpb.ShardState{Name: "a", SlotCount: 10}
			impaired := &scriptedShard{state: healthyState}
			other := &scriptedShard{state: &schedulerpb.ShardState{Name: "b", SlotCount: 10}}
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

func TestDemandStaysQueuedAndIsBusyWhileEveryShardRefuses(t *testing.T) {
	shard := &scriptedShard{state: &schedulerpb.ShardState{Name: "a", IsRefusing: true}}
	router := startRouter(t, shard)
	router.SetDemand(1, demand.Demand{})
	require.Eventually(t, func() bool { return len(shard.getAges()) == 1 }, waitTimeout, pollInterval)
	require.True(t, router.GetAdmission(0).IsBusy[demand.Must])
	router.WithdrawDemand(1)
	require.Eventually(t, func() bool { return len(shard.getAges()) == 0 }, waitTimeout, pollInterval)
}

func TestShardWithABacklogMayAdmitNoSession(t *testing.T) {
	shard := &scriptedShard{state: &schedulerpb.ShardState{Name: "a"}}
	router := startRouter(t, shard)
	for id := range demand.ID(demandCount) {
		router.SetDemand(id, demand.Demand{Session: demand.Session{ID: id}})
	}
	require.Eventually(t, router.HasAcceptingShard, waitTimeout, pollInterval)
	for _, step := range []struct {
		backlog      time.Duration
		isSaturated  bool
		expectedRate float64
	}{{0, false, math.Inf(1)}, {time.Second, false, 0}, {0, false, math.Inf(1)}, {0, true, 0}} {
		require.Eventually(t, func() bool {
			shard.mutex.Lock()
			defer shard.mutex.Unlock()
			shard.backlog, shard.state.IsSaturated = step.backlog, step.isSaturated
			return shard.admissionRate == step.expectedRate
		}, waitTimeout, pollInterval)
	}
}

func TestUnchangedDemandOfAWaitingSessionIsNotSentAgain(t *testing.T) {
	shard := &scriptedShard{state: &schedulerpb.ShardState{Name: "a"}, sessionStates: map[uint64]uint32{7: uint32(demand.Waiting)}}
	router, stated := startRouter(t, shard), demand.Demand{Session: demand.Session{ID: 7}}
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
	require.Eventually(t, func() bool { return shard.getAges()[2] >= time.Hour }, waitTimeout, pollInterval)
	require.Less(t, shard.getAges()[1], time.Hour)
	router.WithdrawDemand(1)
	router.WithdrawDemand(2)
	require.False(t, isWaiting())
}
