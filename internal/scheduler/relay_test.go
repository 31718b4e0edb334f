package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

func TestARestartedGatewayLearnsTheSessionsAndTheCapacity(t *testing.T) {
	stopped, running, restarted := &gateway{}, &gateway{}, &gateway{}
	scheduler := &server{gateways: map[dispatch.GatewayID]*gateway{1: stopped, 2: running}}
	usage := demand.Usage{GatewayCount: 1, Load: 40, StartRate: 41, EndRate: 42, RetriedRate: 1, LatencySum: 3}
	estimate := demand.CapacityEstimate{
		Capacity: 90, Age: time.Second, HasRecurred: true, BaseLatency: time.Millisecond, MeanRate: 80,
	}
	state := &schedulerpb.GatewayState{Remuxes: schedulerpb.EncodeRemuxReport(usage, estimate)}
	scheduler.relayBatchLocked(0, stopped, &schedulerpb.DemandBatch{State: state, PlayingSessionIds: []uint64{7}})
	scheduler.relayBatchLocked(0, running, &schedulerpb.DemandBatch{State: state, RetainedSessionIds: []uint64{8}})
	require.Equal(t, []uint64{7}, running.playingSessionIDs)
	require.Empty(t, stopped.playingSessionIDs)

	stopped.silentTicks, scheduler.gateways[3] = failoverTicks+1, restarted
	restarted.playingSessionIDs = scheduler.relay.listSessions()
	scheduler.relayBatchLocked(time.Second, restarted, &schedulerpb.DemandBatch{State: &schedulerpb.GatewayState{
		Remuxes: schedulerpb.EncodeRemuxReport(demand.Usage{GatewayCount: 1}, demand.CapacityEstimate{}),
	}})
	scheduler.updateRelayLocked(time.Second)
	var reply schedulerpb.SchedulerState
	scheduler.relay.fillState(time.Second, restarted, &reply)
	require.ElementsMatch(t, []uint64{7, 8}, reply.GetPlayingSessionIds())
	peers, adopted := reply.GetPeerRemuxes().Decode()
	require.Equal(t, usage, peers)
	estimate.Age += time.Second
	require.Equal(t, estimate, adopted)

	scheduler.updateRelayLocked(2 * sessionRetention)
	require.Empty(t, scheduler.relay.listSessions())
}
