package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
)

var errDamaged = problem.Errorf(problem.SourceDamaged, "no frames")

// failClaim reports the failure of granted, whose holder then has a free slot and requests work.
func (h *schedulerHarness) failClaim(granted claim.Claim) []claim.Claim {
	outcome := claim.Outcome{ID: granted.ID, Key: getFirstKey(granted), Kind: claim.Failed, Err: errDamaged}
	return h.sendReport(h.holders[granted.ID],
		claim.Report{Outcomes: []claim.Outcome{outcome}, Slots: claim.Slots{claim.IdleSlack}, RequestCount: 1})
}

func TestAPermanentFailureNeedsASecondWorker(t *testing.T) {
	h, first := claimLastSegment(t)
	h.reportSlots(2, -time.Minute)
	require.Empty(t, h.failClaim(first), "the other worker is busy")
	require.Empty(t, h.failures)
	second := requireClaims(t, "a:199", h.sendReport(2, claim.Report{RequestCount: 1}))[0]
	require.Empty(t, h.failClaim(second))
	require.Equal(t, []error{errDamaged}, h.failures)
}

func TestATransientFailureDoesNotConfirmAPermanentOne(t *testing.T) {
	h, first := claimLastSegment(t)
	h.reportSlots(2, claim.IdleSlack)
	outage := claim.Outcome{Kind: claim.Failed, Err: problem.Errorf(problem.SourceUnavailable, "connection reset")}
	second := requireClaims(t, "a:199", h.reportOutcome(first, outage))[0]
	h.reportSlots(1, -time.Minute)
	h.failClaim(second)
	require.Empty(t, h.failures)
	h.failClaim(requireClaims(t, "a:199", h.sendReport(1, claim.Report{RequestCount: 1}))[0])
	require.Equal(t, []error{errDamaged}, h.failures)
}

func TestARetryDoesNotWaitLongForAnotherWorker(t *testing.T) {
	h, first := claimLastSegment(t)
	h.reportSlots(2, -time.Minute)
	h.failClaim(first)
	retries := h.advanceTime(2*time.Second, func() []claim.Claim {
		return append(h.reportSlots(2, -time.Minute), h.reportSlots(1, claim.IdleSlack)...)
	})
	h.failClaim(requireClaims(t, "a:199", retries)[0])
	require.Empty(t, h.failures, "a repeat by the same worker confirms nothing")
	h.failClaim(requireClaims(t, "a:199", h.sendReport(2, claim.Report{RequestCount: 1}))[0])
	require.Equal(t, []error{errDamaged}, h.failures)
}

func TestAWorkerThatFailsWhereOthersSucceedIsQuarantined(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	for _, id := range []string{"a", "b"} {
		h.reportSlots(1, claim.IdleSlack)
		first := h.stateDemand(1, newDemand(id, segmentCount-1, 1))[0]
		h.reportSlots(2, claim.IdleSlack)
		second := requireClaims(t, id+":199", h.failClaim(first))[0]
		require.EqualValues(t, 2, h.holders[second.ID])
		h.completeClaim(second, time.Second)
	}
	require.Empty(t, h.failures)
	status, _ := h.BuildStatus(func() {})
	require.True(t, slices.ContainsFunc(status.Nodes, func(node client.Node) bool {
		return node.Detail == "fails where other workers succeed: no frames"
	}))
	sendHeartbeats := func() []claim.Claim {
		return append(h.reportSlots(2, -time.Minute), h.reportSlots(1, claim.IdleSlack)...)
	}
	require.Empty(t, h.stateDemand(1, newDemand("c", segmentCount-1, 1)))
	require.Empty(t, h.advanceTime(time.Second, sendHeartbeats))
	requireClaims(t, "c:199", h.advanceTime(2*time.Second, sendHeartbeats))
}

func TestTwoOutdatedCopiesLeaveTheSegmentToAThirdWorker(t *testing.T) {
	h, granted := claimLastSegment(t)
	for _, next := range []dispatch.WorkerID{2, 3} {
		h.reportSlots(next, -time.Minute)
		h.sendReport(h.holders[granted.ID], claim.Report{Outcomes: []claim.Outcome{
			{ID: granted.ID, Key: getFirstKey(granted), Kind: claim.Failed, Err: problem.Errorf(problem.VersionGone, "modified")},
		}})
		require.Empty(t, h.failures)
		granted = requireClaims(t, "a:199", h.sendReport(next, claim.Report{RequestCount: 1}))[0]
	}
}

func TestAnIncompleteProbeNeedsASecondWorker(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	requestProbe := func(id string) claim.Claim {
		h.reportSlots(1, claim.IdleSlack)
		return h.stateDemand(1, demand.Demand{
			Title: newTitle(id), Tracks: []segment.Track{segment.TrackManifest},
			Windows: []demand.Window{{Tier: demand.Must, Range: segment.Range{End: 1}}},
		})[0]
	}
	alone := requestProbe("a")
	require.False(t, alone.NeedsCompleteProbe)
	h.completeClaim(alone, time.Second)
	for _, id := range []string{"b", "c", "d", "e"} {
		h.reportSlots(2, -time.Minute)
		first := requestProbe(id)
		require.True(t, first.NeedsCompleteProbe)
		h.reportSlots(2, claim.IdleSlack)
		second := h.sendReport(h.holders[first.ID], claim.Report{Outcomes: []claim.Outcome{{
			ID: first.ID, Key: getFirstKey(first), Kind: claim.Failed,
			Err: problem.Errorf(problem.IncompleteProbe, "a chunk is missing"),
		}}})[0]
		require.NotEqual(t, h.holders[first.ID], h.holders[second.ID])
		require.False(t, second.NeedsCompleteProbe)
		h.completeClaim(second, time.Second)
	}
	require.Empty(t, h.failures)
	status, _ := h.BuildStatus(func() {})
	for _, node := range status.Nodes {
		require.NotContains(t, node.Detail, "fails where")
	}
}

func TestAnIncompleteHedgeOfAProbeNeedsASecondWorker(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, claim.IdleSlack)
	h.reportSlots(2, -time.Minute)
	claims := append(h.demandProbe(), h.advanceTime(3*time.Second, h.reportSlowProbe)...)
	require.Len(t, claims, 2)
	for _, held := range claims {
		require.True(t, held.NeedsCompleteProbe)
		h.failIncompleteProbe(held)
	}
	require.False(t, h.advanceTime(time.Second/2, h.reportSlowProbe)[0].NeedsCompleteProbe)
	require.Empty(t, h.failures)
}

func TestAnIncompleteProbeDoesNotHedgeItsSlowRetry(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(2, claim.IdleSlack)
	h.reportSlots(1, -time.Minute)
	first := h.demandProbe()[0]
	h.reportSlots(1, claim.IdleSlack)
	require.EqualValues(t, 1, h.holders[h.failIncompleteProbe(first)[0].ID])
	require.Empty(t, h.advanceTime(9*time.Second, h.reportSlowProbe))
}

func TestAThirdWorkerReplacesAnIncompleteHedge(t *testing.T) {
	for _, sourceStall := range []string{"", "no answer"} {
		t.Run(sourceStall, func(t *testing.T) {
			h := failIncompleteHedge(t)
			claims := h.advanceTime(3*time.Second, func() []claim.Claim {
				return slices.Concat(h.sendReport(1, claim.Report{Slots: claim.Slots{0}, SourceStall: sourceStall}),
					h.reportSlots(2, claim.IdleSlack), h.reportSlots(3, time.Minute))
			})
			require.Len(t, claims, 1)
			require.EqualValues(t, 3, h.holders[claims[0].ID])
		})
	}
}

func TestAnIncompleteHedgeDoesNotOvertakeAVerySlowProbe(t *testing.T) {
	for _, sourceStall := range []string{"", "no answer"} {
		t.Run(sourceStall, func(t *testing.T) {
			h, report := failIncompleteHedge(t), claim.Report{Slots: claim.Slots{0}, SourceStall: sourceStall}
			claims := h.advanceTime(20*time.Second, func() []claim.Claim {
				return append(h.sendReport(1, report), h.reportSlots(2, claim.IdleSlack)...)
			})
			require.False(t, slices.ContainsFunc(claims, func(held claim.Claim) bool { return !held.NeedsCompleteProbe }))
		})
	}
}

func TestAHungProbeBlocksAnIncompleteHedgeForThirtySeconds(t *testing.T) {
	for _, sourceStall := range []string{"", "no answer"} {
		t.Run(sourceStall, func(t *testing.T) {
			h, report := failIncompleteHedge(t), claim.Report{Slots: claim.Slots{0}, SourceStall: sourceStall}
			sendReports := func() []claim.Claim { return append(h.sendReport(1, report), h.reportSlots(2, claim.IdleSlack)...) }
			require.Empty(t, h.advanceTime(29*time.Second, sendReports))
			claims := h.advanceTime(2*time.Second, sendReports)
			require.Len(t, claims, 1)
			require.False(t, claims[0].NeedsCompleteProbe)
		})
	}
}

func TestAnIncompletePassWaitsForABusyWorkerWithoutATimeout(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	reportSlots := func() []claim.Claim { return append(h.reportSlots(1, claim.IdleSlack), h.reportSlots(2, 0)...) }
	reportSlots()
	claims := h.stateDemand(1, demand.BuildIndexDemand(newTitle("a"), 0, demand.Background))
	for ; h.now < time.Minute; claims = h.advanceTime(time.Second, reportSlots) {
		for ; len(claims) > 0; claims = append(claims[1:], h.failIncompleteProbe(claims[0])...) {
			require.True(t, claims[0].NeedsCompleteProbe, "worker %d at %s", h.holders[claims[0].ID], h.now)
		}
	}
	require.Empty(t, h.failures)
}

func TestAnIncompleteProbeWaitsForAWorkerThatTakesNoClaims(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	reportSlots := func() []claim.Claim { return append(h.reportSlots(1, claim.IdleSlack), h.reportSlots(2)...) }
	reportSlots()
	claims := h.demandProbe()
	for range 3 {
		require.True(t, claims[0].NeedsCompleteProbe)
		claims = append(h.failIncompleteProbe(claims[0]), h.advanceTime(time.Second, reportSlots)...)
	}
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(h.failures[0]))
	claims = h.advanceTime(5*time.Second, func() []claim.Claim {
		return append(h.reportSlots(1), h.reportSlots(2, claim.IdleSlack)...)
	})
	require.EqualValues(t, 2, h.holders[claims[0].ID])
	require.False(t, claims[0].NeedsCompleteProbe)
}

func TestAnotherErrorDoesNotConfirmAnIncompleteProbe(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, claim.IdleSlack)
	h.reportSlots(2, -time.Minute)
	first := h.demandProbe()[0]
	h.reportSlots(2, claim.IdleSlack)
	failure := claim.Outcome{Kind: claim.Failed, Err: problem.Errorf(problem.SourceUnavailable, "connection reset")}
	require.True(t, h.reportOutcome(first, failure)[0].NeedsCompleteProbe)
}

func TestAProbeThatFailsOnDamageConfirmsAnIncompleteOne(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	reportSlots := func() []claim.Claim {
		return append(h.reportSlots(1, claim.IdleSlack), h.reportSlots(2, claim.IdleSlack)...)
	}
	reportSlots()
	for claims := h.demandProbe(); h.now < 20*time.Second; claims = h.advanceTime(time.Second, reportSlots) {
		for ; len(claims) > 0; claims = claims[1:] {
			if claims[0].NeedsCompleteProbe {
				claims = append(claims, h.failIncompleteProbe(claims[0])...)
			} else {
				claims = append(claims, h.failClaim(claims[0])...)
			}
		}
	}
	require.Equal(t, []error{errDamaged}, slices.Compact(h.failures))
}

// failIncompleteHedge returns a harness in which worker 1 has probed for 3 s, and the hedge on worker 2 has just lacked a chunk.
func failIncompleteHedge(t *testing.T) *schedulerHarness {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, claim.IdleSlack)
	h.reportSlots(2, -time.Minute)
	h.demandProbe()
	require.Empty(t, h.failIncompleteProbe(h.advanceTime(3*time.Second, h.reportSlowProbe)[0]))
	return h
}

func (h *schedulerHarness) demandProbe() []claim.Claim {
	return h.stateDemand(1, demand.Demand{
		Title: newTitle("a"), Tracks: []segment.Track{segment.TrackManifest},
		Windows: []demand.Window{{Tier: demand.Must, Range: segment.Range{End: 1}}},
	})
}

// reportSlowProbe reports that worker 1 is busy and worker 2 is idle.
func (h *schedulerHarness) reportSlowProbe() []claim.Claim {
	return append(h.reportSlots(1, 0), h.reportSlots(2, claim.IdleSlack)...)
}

func (h *schedulerHarness) failIncompleteProbe(held claim.Claim) []claim.Claim {
	err := problem.Errorf(problem.IncompleteProbe, "a chunk is missing")
	return h.reportOutcome(held, claim.Outcome{Kind: claim.Failed, Err: err})
}
