package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

const fastPublish, congestedPublish = 10 * time.Millisecond, 2 * time.Second

// reportPublishes reports ample slots in each tick of duration, and 8 publishes for each of publishTimes.
func (h *shardHarness) reportPublishes(duration time.Duration, publishTimes ...time.Duration) {
	report := claim.Report{Slots: slices.Repeat(claim.Slots{claim.ReservedSlack}, 1000)}
	for _, publishTime := range slices.Repeat(publishTimes, 8) {
		report.Outcomes = append(report.Outcomes, claim.Outcome{ID: 1 << 60, Kind: claim.Published, PublishTime: publishTime})
	}
	h.advanceTime(duration, func() []claim.Claim { return h.sendReport(0, report) })
}

func (h *shardHarness) startNewcomers(gateway dispatch.GatewayID, count int) {
	for id := range demand.ID(count) {
		stated := newDemand(fmt.Sprint("newcomer-", gateway, "-", id), 0, 1)
		stages := []demand.Stage{demand.Newcomer, demand.RequestOnly}
		stated.Session = demand.Session{ID: 100 + id, Stage: stages[id%2], Client: uint64(id)}
		h.SetDemand(h.now, gateway, 100+id, stated)
	}
	h.flush()
}

func TestACongestedStoreShedsFarWorkAndDelaysOnlyNewcomers(t *testing.T) {
	h := newShardHarness(t, dispatch.Config{})
	h.reportPublishes(time.Second, congestedPublish)
	h.stateDemand(1, newDemand("playing", 0, 3))
	h.startNewcomers(gatewayID, 500)
	require.Equal(t, 500, h.CountWaitingSessions())
	require.Equal(t, 3, countSegments(h.requestClaims(1000)), "only the must window")

	h.reportPublishes(time.Second, fastPublish)
	require.InDelta(t, 485, h.CountWaitingSessions(), 14, "admission resumes gradually")

	claimedCount := 0
	for range 12 {
		h.reportPublishes(500*time.Millisecond, fastPublish)
		claimedCount += countSegments(h.requestClaims(5000))
	}
	require.Zero(t, h.CountWaitingSessions())
	require.Equal(t, 500*3+segmentCount-3, claimedCount, "all work, background included")
}

func TestAShortQueueShedsOnlyFarWork(t *testing.T) {
	h := newShardHarness(t, dispatch.Config{})
	h.reportPublishes(time.Second, 750*time.Millisecond)
	h.stateDemand(1, newDemand("playing", 0, 3))
	require.InDelta(t, 15, countSegments(h.requestClaims(1000)), 10, "the near part of the soon window")
	h.startNewcomers(gatewayID, 500)
	require.Zero(t, h.CountWaitingSessions())
}

func TestSlowPublishesOfAMinorityAreNotCongestion(t *testing.T) {
	h := newShardHarness(t, dispatch.Config{})
	h.reportPublishes(time.Second, fastPublish, fastPublish, time.Minute)
	require.Equal(t, demand.SoonHorizon, h.GetHorizon())
}

func TestAConstantLatencyIsNotCongestion(t *testing.T) {
	h := newShardHarness(t, dispatch.Config{})
	h.reportPublishes(time.Minute, 900*time.Millisecond)
	require.Equal(t, demand.SoonHorizon, h.GetHorizon())
}

func TestACongestedGatewayDelaysOnlyItsOwnNewcomers(t *testing.T) {
	h := newShardHarness(t, dispatch.Config{})
	h.SetGatewayDelay(1, time.Second)
	h.SetGatewayDelay(2, 0)
	h.reportPublishes(time.Second)
	h.startNewcomers(1, 7)
	h.startNewcomers(2, 20)
	require.Equal(t, 7, h.CountWaitingSessions())
	require.Equal(t, demand.SoonHorizon, h.GetHorizon())

	h.SetGatewayDelay(1, 0)
	h.reportPublishes(2 * time.Second)
	require.Zero(t, h.CountWaitingSessions())
}
