package dispatch_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// requireClaims compares claims with a list of TITLE:INDEX, or TITLE:FIRST-LAST for a run.
func requireClaims(t *testing.T, expected string, claims []claim.Claim) []claim.Claim {
	t.Helper()
	var names []string
	for _, granted := range claims {
		name := fmt.Sprintf("%s:%d", granted.Title.ID, granted.Segments.Start)
		if granted.Segments.Len() > 1 {
			name += fmt.Sprint("-", granted.Segments.End-1)
		}
		names = append(names, name)
	}
	require.Equal(t, expected, strings.Join(names, " "))
	return claims
}

func TestNothingIsClaimedBeforeTheSnapshot(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.isStoreSilent = true
	h.reportSlots(1, claim.IdleSlack, claim.IdleSlack)
	require.Empty(t, h.stateDemand(1, newDemand("a", 0, 3)))
	require.Empty(t, h.requestClaims(1))
	h.ApplyStoreEvent(h.now, model.Event{
		Title: newTitle("a").TitleVersion, Ready: map[segment.Track]segment.IndexSet{segment.Track720p: {{Start: 1, End: 9}}},
	})
	requireClaims(t, "a:0 a:9-12", h.flush())
}

func TestClaimsFollowSlackAndMergeViewers(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("a", 0, 2))
	h.advanceTime(100*time.Millisecond, nil)
	for id := range demand.ID(1000) {
		h.stateDemand(2+id, newDemand("b", 50, 2))
	}
	claims := requireClaims(t, "a:0 a:1 a:2 b:50 b:51 b:52", h.requestClaims(6))
	require.True(t, claims[0].IsBlocking)
	require.False(t, claims[1].IsBlocking)
	require.Equal(t, 2*28, countSegments(h.requestClaims(1000)), "each soon segment is claimed once")
}

func TestAudioPrecedesTheVideoOfTheSameIndex(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	stated := newDemand("a", 0, 1)
	stated.Tracks = append(stated.Tracks, segment.NewTrack(segment.KindAudio, 0))
	h.stateDemand(1, stated)
	claims := requireClaims(t, "a:0-2 a:0 a:1 a:2", h.requestClaims(4))
	require.Equal(t, segment.KindAudio, claims[0].Track.Kind())
}

func TestAnExpensiveTitleStartsEarlier(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("cheap", 0, 1))
	h.completeClaim(h.requestClaims(3)[0], time.Second/2)
	h.stateDemand(2, newDemand("costly", 0, 1))
	h.completeClaim(h.requestClaims(3)[0], 2*time.Second)
	h.stateDemand(1, newDemand("cheap", 50, 1))
	h.advanceTime(100*time.Millisecond, nil)
	h.stateDemand(2, newDemand("costly", 50, 1))
	requireClaims(t, "costly:50", h.requestClaims(1))
}

func TestMustWorkPreemptsTheSlotsWithTheMostSlack(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, -time.Second)
	h.reportSlots(2, 5*time.Second)
	h.reportSlots(3, claim.BackgroundSlack)
	claims := h.stateDemand(1, newDemand("a", 0, 2))
	slices.SortFunc(claims, func(left, right claim.Claim) int { return int(left.ID) - int(right.ID) })
	requireClaims(t, "a:0 a:1", claims)
	require.Equal(t, map[claim.ID]dispatch.WorkerID{claims[0].ID: 3, claims[1].ID: 2}, h.holders)
}

func TestTheFirstSegmentOfASeekGoesToTheCachingWorker(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, claim.IdleSlack)
	h.completeClaim(h.stateDemand(1, newDemand("a", segmentCount-1, 1))[0], time.Second)
	h.reportSlots(1, claim.IdleSlack)
	h.reportSlots(2, claim.IdleSlack, claim.IdleSlack)
	require.EqualValues(t, 1, h.holders[h.stateDemand(1, newDemand("a", segmentCount-2, 1))[0].ID])
}

func TestASlowWorkerGetsUrgentWorkLast(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("a", 0, 3))
	for round := range 31 {
		worker := dispatch.WorkerID(1 + round%2)
		h.completeClaim(h.sendReport(worker, claim.Report{RequestCount: 1})[0], time.Duration(worker)*time.Second)
	}
	h.WithdrawDemand(h.now, gatewayID, 1)
	h.reportSlots(1, time.Minute)
	h.reportSlots(2, claim.IdleSlack)
	require.EqualValues(t, 1, h.holders[h.stateDemand(2, newDemand("b", segmentCount-1, 1))[0].ID])
}

func TestAbandonedWorkIsCancelledUnlessAnotherViewerNeedsIt(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("a", 0, 1))
	claims := h.requestClaims(3)
	h.stateDemand(2, newDemand("a", 1, 1))
	h.stateDemand(1, newDemand("a", 100, 1))
	require.Equal(t, []claim.Truncation{{ID: claims[0].ID, End: 0}}, h.truncations)
	h.RemoveGateway(h.now, gatewayID)
	require.Empty(t, h.requestClaims(1))
	require.Len(t, h.truncations, 1, "the loss of a gateway cancels no running segment")
}

func TestRunsGrowWithSlackAndSplitAtASeek(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("a", 0, 3))
	claims := requireClaims(t, "a:0 a:1 a:2 a:3 a:4 a:5-6 a:7-9 a:10-14", h.requestClaims(8))
	h.stateDemand(2, newDemand("a", 10, 1))
	require.Equal(t, []claim.Promotion{{ID: claims[7].ID}}, h.promotions)
	require.Equal(t, []claim.Truncation{{ID: claims[7].ID, End: 11}}, h.truncations)
	requireClaims(t, "a:11 a:12", h.requestClaims(2))
}

func TestSteadyPlaybackWithoutABackgroundWindowIsClaimedInRuns(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	var claims []claim.Claim
	for index := range uint32(25) {
		stated := newDemand("a", index, 2)
		stated.SinceSeek = h.now
		h.stateDemand(1, stated)
		for _, granted := range h.requestClaims(10) {
			claims = append(claims, granted)
			h.completeClaim(granted, time.Second)
		}
		h.now += segment.Duration
	}
	requireClaims(t, "a:0 a:1 a:2 a:3 a:4 a:5-6 a:7-9 a:10-14 a:15-19 a:20-24 a:25-29 a:30-34 a:35-39 a:40-44 a:45-49", claims)
}

func TestOverloadServesPlayingViewersThenLargeAudiences(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("playing", 0, 1))
	for _, granted := range h.requestClaims(3) {
		h.completeClaim(granted, time.Second)
	}
	h.stateDemand(2, newDemand("lone", 0, 2))
	require.Zero(t, h.GetBackpressure().IsBusy)
	h.advanceTime(4*time.Second, nil)
	playing := newDemand("playing", 1, 1)
	playing.SinceSeek = h.now
	h.stateDemand(1, playing)
	h.advanceTime(2*time.Second, nil)
	for id := range demand.ID(5) {
		h.stateDemand(3+id, newDemand("popular", 0, 2))
	}
	require.Equal(t, [demand.TierCount]bool{demand.Soon: true, demand.Background: true}, h.GetBackpressure().IsBusy)
	requireClaims(t, "playing:3 popular:0 popular:1 popular:2 lone:0 lone:1 lone:2", h.requestClaims(7))
	h.advanceTime(2*time.Second, func() []claim.Claim { return h.requestClaims(0) })
	require.Zero(t, h.GetBackpressure().IsBusy)
}

func TestTheStoreCanRefuseFarTiers(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("a", 0, 3))
	h.SetStoreBackpressure(demand.Backpressure{IsBusy: [demand.TierCount]bool{demand.Soon: true, demand.Background: true}})
	require.Equal(t, 3, countSegments(h.requestClaims(100)))
	h.SetStoreBackpressure(demand.Backpressure{IsBusy: [demand.TierCount]bool{demand.Background: true}})
	require.Equal(t, 28, countSegments(h.requestClaims(100)))
	require.True(t, h.GetBackpressure().IsBusy[demand.Background])
}

func TestWorkersWithoutSlotsWaitOnlyForAnOverloadedStore(t *testing.T) {
	h, first := claimLastSegment(t)
	h.reportOutcome(first, claim.Outcome{Kind: claim.Encoded})
	h.advanceTime(time.Second, func() []claim.Claim { return h.reportSlots(1) })
	require.Zero(t, h.CountSlots())
	require.False(t, h.IsWaitingForStore())
	h.SetStoreBackpressure(demand.Backpressure{IsBusy: [demand.TierCount]bool{demand.Soon: true, demand.Background: true}})
	require.True(t, h.IsWaitingForStore())
	h.SetStoreBackpressure(demand.Backpressure{})
	h.advanceTime(time.Second, func() []claim.Claim { return h.reportSlots(1) })
	require.True(t, h.IsWaitingForStore(), "the queued publishes need time to complete")
	h.advanceTime(time.Second, func() []claim.Claim { return nil })
	require.False(t, h.IsWaitingForStore(), "the worker is silent")
	h.advanceTime(2*time.Second, func() []claim.Claim { return h.reportSlots(1) })
	require.False(t, h.IsWaitingForStore(), "the store has had space for 4 s")
}

func TestInspectionDescribesTheQueue(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("a", 0, 3))
	h.stateDemand(2, newDemand("a", 1, 1))
	claims := h.requestClaims(2)
	h.completeClaim(claims[0], time.Second)
	status, _ := h.BuildStatus(func() {})
	require.Equal(t, client.ByTier[int64]{Must: 2, Soon: 27, Background: segmentCount - 31}, status.QueueDepth)
	require.Equal(t, 2, status.HotTitles[0].ViewerCount)
	require.InDelta(t, 1, status.EncodeTime.Total, 0)

	require.Equal(t, client.StateReady, h.ExplainSegment(h.now, getFirstKey(claims[0])).State)
	require.Equal(t, []client.Claim{{Worker: "worker"}}, h.ExplainSegment(h.now, getFirstKey(claims[1])).Claims)
	require.Equal(t, client.StateUndemanded, h.ExplainSegment(h.now, newTitle("b").Key(segment.Track720p, 0)).State)
	near := h.ExplainSegment(h.now, newTitle("a").Key(segment.Track720p, 10))
	far := h.ExplainSegment(h.now, newTitle("a").Key(segment.Track720p, 20))
	require.Equal(t, []any{client.StateQueued, "soon", 10, 20.0},
		[]any{far.State, far.Tier, far.Rank - near.Rank, math.Round(1e6*(far.DeadlineSeconds-near.DeadlineSeconds)) / 1e6})

	timeline := h.BuildTimeline(newTitle("a").TitleVersion)[segment.Track720p]
	require.Equal(t, []client.IndexRange{client.IndexRange(claims[1].Segments)}, timeline.Encoding)
	require.Equal(t, []client.IndexRange{{End: 4}}, timeline.Demanded.Must)
}
