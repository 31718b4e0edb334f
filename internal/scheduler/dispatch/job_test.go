package dispatch_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

func newWarmDemand(titleID string) demand.Demand {
	stated := newDemand(titleID, 0, 0)
	stated.Windows, stated.IsJob = []demand.Window{{Tier: demand.Background, Range: segment.Range{End: segmentCount}}}, true
	return stated
}

func TestJobsIgnoreTheByteBudgetButNotTheStore(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{BackgroundBytesPerSecond: 1})
	h.stateDemand(1, newWarmDemand("a"))
	h.advanceTime(time.Second, nil)
	h.stateDemand(2, demand.BuildIndexDemand(newTitle("b"), 0, demand.Background))
	h.SetStoreBackpressure(demand.Backpressure{IsBusy: [demand.TierCount]bool{demand.Background: true}})
	require.Empty(t, h.requestClaims(100))
	h.SetStoreBackpressure(demand.Backpressure{})
	claims := h.requestClaims(100)
	require.Equal(t, segmentCount+1, countSegments(claims))
	require.Equal(t, segment.TrackIndexRecord, claims[len(claims)-1].Track, "the older demand is first")
	for _, granted := range claims {
		require.Equal(t, claim.BackgroundSlack, granted.Slack)
	}
}

func TestJobsTakeOnlyIdleSlots(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, time.Minute, claim.BackgroundSlack)
	require.Empty(t, h.stateDemand(1, demand.BuildIndexDemand(newTitle("a"), 0, demand.Background)))
	requireClaims(t, "a:0", h.reportSlots(1, time.Minute, claim.IdleSlack))
}

func TestAnIndexPassForAViewerIsPreemptibleAndNeverLateOrHedged(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, claim.IdleSlack)
	pass := requireClaims(t, "a:0", h.stateDemand(1, demand.BuildIndexDemand(newTitle("a"), 0, demand.Must)))[0]
	require.True(t, claim.CanPreempt(-time.Millisecond, time.Second, pass.Slack))
	require.False(t, pass.IsInputBound)
	require.Empty(t, h.advanceTime(time.Minute, func() []claim.Claim {
		return append(h.reportSlots(1, pass.Slack), h.reportSlots(2, claim.IdleSlack)...)
	}))
	status, _ := h.BuildStatus(func() {})
	require.Zero(t, status.OverdueCount)
	h.WithdrawDemand(h.now, gatewayID, 1)
	require.Empty(t, h.stateDemand(2, demand.BuildIndexDemand(newTitle("a"), 0, demand.Background)))
	require.Empty(t, h.truncations, "the job continues the viewer's pass")
	h.completeClaim(pass, time.Minute)
	require.Zero(t, h.GetCounters().LateMustCount)
}

func TestAJobLearnsItsFailuresAndTheStatusNamesTheTitle(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, claim.IdleSlack)
	h.failClaim(h.stateDemand(1, demand.BuildIndexDemand(newTitle("a"), 0, demand.Background))[0])
	require.Equal(t, []error{errDamaged}, h.failures)
	h.RecordDamage(h.now, "b", newTitle("b").Version, errDamaged)
	status, _ := h.BuildStatus(func() {})
	require.Len(t, status.DamagedTitles, 2)
	require.Equal(t, "source_damaged in title b: no frames", status.Faults[0].Detail)
	require.Equal(t, "source_damaged in title a: no frames", status.Faults[1].Detail)
}

func TestDamageLaterInARunIsNoFaultOfItsWorker(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	for _, id := range []string{"a", "b", "c"} {
		h.reportSlots(1, claim.IdleSlack)
		run := h.stateDemand(1, newWarmDemand(id))[0]
		require.Greater(t, run.Segments.Len(), 1)
		h.reportSlots(2, -time.Minute)
		h.reportOutcome(run, claim.Outcome{Kind: claim.Failed, Err: errDamaged})
		h.completeClaim(requireClaims(t, id+":0", h.sendReport(2, claim.Report{RequestCount: 1}))[0], time.Second)
		h.WithdrawDemand(h.now, gatewayID, 1)
	}
	h.reportSlots(1, claim.IdleSlack)
	require.True(t, h.IsWorkerHealthy(1))
}

func TestAWorkerCanRequestAnIndexPass(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	require.Empty(t, h.stateScans(1, claim.ScanDemand{Title: newTitle("a"), Track: segment.TrackIndexRecord}))
	require.Len(t, h.scanResults, 1)
	require.Empty(t, h.advanceTime(time.Minute, func() []claim.Claim { return h.stateScans(1) }), "no slot is idle")
	h.failClaim(requireClaims(t, "a:0", h.reportSlots(1, claim.IdleSlack))[0])
	require.Empty(t, h.advanceTime(10*time.Minute, func() []claim.Claim { return h.reportSlots(1, claim.IdleSlack) }))
	require.Empty(t, h.failures)
}

func TestTheStatusFollowsTheVerdictOfEachIndexPass(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	for number, verdict := range []error{errDamaged, nil} {
		h.reportSlots(1, claim.IdleSlack)
		pass := h.stateDemand(1, demand.BuildIndexDemand(newTitle("a"), uint32(number), demand.Background))[0]
		h.reportOutcome(pass, claim.Outcome{Kind: claim.Encoded, Err: verdict})
		h.reportOutcome(pass, claim.Outcome{Kind: claim.Published})
		status, _ := h.BuildStatus(func() {})
		require.Len(t, status.DamagedTitles, 1-number)
	}
}

func TestAJobGetsItsShareWhileLookAheadWorkTakesEverySlot(t *testing.T) {
	const slotCount, passTime, duration = 10, time.Second, 50 * time.Second
	h := newSchedulerHarness(t, dispatch.Config{})
	for id := range demand.ID(100) {
		h.stateDemand(100+id, demand.BuildIndexDemand(newTitle(fmt.Sprint("indexed-", id)), 0, demand.Background))
	}
	var passes []claim.Claim
	var passEndsAt time.Duration
	h.advanceTime(duration, func() []claim.Claim {
		if len(passes) > 0 && h.now == passEndsAt {
			h.completeClaim(passes[len(passes)-1], passTime)
		}
		viewer := newDemand(fmt.Sprint("played-", h.now), 0, 0)
		viewer.Windows = []demand.Window{{Tier: demand.Soon, Range: segment.Range{Start: 20, End: 21}}}
		h.stateDemand(1, viewer)
		busySlots := slices.Repeat(claim.Slots{time.Second}, slotCount)
		for _, granted := range h.sendReport(1, claim.Report{Slots: busySlots, RequestCount: 1}) {
			if granted.Track == segment.TrackIndexRecord {
				require.True(t, claim.CanPreempt(-time.Millisecond, time.Second, granted.Slack))
				passes, passEndsAt = append(passes, granted), h.now+passTime
			}
		}
		return nil
	})
	require.InDelta(t, 0.022, float64(len(passes))*passTime.Seconds()/(slotCount*duration.Seconds()), 0.003)
}

func TestASchedulerWithoutViewersClaimsTheShareOfItsJobs(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, demand.BuildIndexDemand(newTitle("a"), 0, demand.Background))
	require.Empty(t, h.advanceTime(time.Second, func() []claim.Claim { return h.reportSlots(1, time.Minute) }))
	pass := requireClaims(t, "a:0", h.requestClaims(1))[0]
	require.False(t, claim.CanPreempt(time.Minute, time.Second, pass.Slack), "look-ahead work must not preempt it")
}

func TestANewJobReadsATitleThatHasFailedBefore(t *testing.T) {
	for name, earlier := range map[string]demand.Demand{
		"for a job": demand.BuildIndexDemand(newTitle("a"), 0, demand.Background), "for a viewer": newDemand("a", segmentCount-1, 1),
	} {
		t.Run(name, func(t *testing.T) {
			h := newSchedulerHarness(t, dispatch.Config{})
			h.reportSlots(1, claim.IdleSlack)
			failed := h.stateDemand(1, earlier)[0]
			require.Empty(t, h.failClaim(failed))
			require.Equal(t, []error{errDamaged}, h.failures)
			h.WithdrawDemand(h.now, gatewayID, 1)
			job := earlier
			job.Windows, job.IsJob = []demand.Window{{Tier: demand.Background, Range: failed.Segments}}, true
			claims := append(h.stateDemand(2, job), h.advanceTime(claim.TickInterval, nil)...)
			require.Len(t, claims, 1)
			require.Len(t, h.failures, 1, "the old failure was sent again")
			require.Empty(t, h.failClaim(claims[0]))
			require.Empty(t, h.stateDemand(2, job), "a repeated statement is no new job")
		})
	}
}

func TestStatusFailsForAsLongAsEveryClaimOfAJobDoes(t *testing.T) {
	for _, failure := range []error{source.MarkOutage(errUnavailable), errors.New("the encoder has crashed")} {
		h, stated := newSerialHarness(dispatch.Config{}), demand.BuildIndexDemand(newTitle("a"), 0, demand.Background)
		h.advanceTime(5*time.Minute, func() []claim.Claim {
			for _, granted := range append(h.stateDemand(1, stated), h.requestClaims(1)...) {
				h.reportOutcome(granted, claim.Outcome{Kind: claim.Failed, Err: failure})
			}
			if status, _ := h.BuildStatus(func() {}); len(h.failures) > 0 {
				require.NotEmpty(t, status.Faults, "%v after %s", failure, h.now)
			}
			return nil
		})
		require.NotEmpty(t, h.failures)
	}
}

func TestAJobLearnsOfAnOutageOnlyIfEveryAttemptHasMetOne(t *testing.T) {
	errOutage := source.MarkOutage(errUnavailable)
	for _, firstErr := range []error{errOutage, errUnavailable} {
		h, failure := newSerialHarness(dispatch.Config{}), firstErr
		h.stateDemand(1, demand.BuildIndexDemand(newTitle("a"), 0, demand.Background))
		h.advanceTime(2*time.Second, func() []claim.Claim {
			for _, granted := range h.requestClaims(1) {
				h.reportOutcome(granted, claim.Outcome{Kind: claim.Failed, Err: failure})
				failure = errOutage
			}
			return nil
		})
		require.Equal(t, []error{firstErr}, h.failures)
	}
}

func TestARepairEndsTheListingOfATitleUnlessItKeepsItsVersion(t *testing.T) {
	h, version := newSchedulerHarness(t, dispatch.Config{}), newTitle("a").Version
	for keptVersion, expectedCount := range map[segment.Version]int{version: 1, version + 1: 0, 0: 0} {
		h.RecordDamage(h.now, "a", version, errDamaged)
		h.RecordRepair("a", keptVersion)
		status, _ := h.BuildStatus(func() {})
		require.Len(t, status.DamagedTitles, expectedCount)
	}
}
