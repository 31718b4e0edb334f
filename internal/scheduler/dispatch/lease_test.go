package dispatch_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// claimLastSegment gives worker 1 the only demanded segment.
func claimLastSegment(t *testing.T) (*schedulerHarness, claim.Claim) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, claim.IdleSlack)
	return h, requireClaims(t, "a:199", h.stateDemand(1, newDemand("a", segmentCount-1, 1)))[0]
}

func TestASilentWorkerLosesItsUrgentClaim(t *testing.T) {
	h, _ := claimLastSegment(t)
	reportIdle := func() []claim.Claim { return h.reportSlots(2, claim.IdleSlack) }
	require.Empty(t, h.advanceTime(400*time.Millisecond, reportIdle))
	requireClaims(t, "a:199", h.advanceTime(claim.TickInterval, reportIdle))
	require.Empty(t, h.truncations, "the first worker may still finish")
	require.Equal(t, 1, h.CountSlots())
}

func TestAPausedSchedulerExpiresNoLease(t *testing.T) {
	h, _ := claimLastSegment(t)
	h.now += time.Second
	require.Empty(t, h.advanceTime(claim.TickInterval, func() []claim.Claim { return h.reportSlots(2, claim.IdleSlack) }))
}

func TestAnOverduePublishIsHedgedOnceAndTheLoserCancelled(t *testing.T) {
	h, first := claimLastSegment(t)
	h.reportOutcome(first, claim.Outcome{Kind: claim.Encoded})
	hedges := requireClaims(t, "a:199", h.advanceTime(20*time.Second, func() []claim.Claim {
		return append(h.reportSlots(2, claim.IdleSlack), h.reportSlots(1, claim.IdleSlack, claim.IdleSlack)...)
	}))
	require.EqualValues(t, 2, h.holders[hedges[0].ID])
	h.reportOutcome(first, claim.Outcome{Kind: claim.Published})
	require.Equal(t, []claim.Truncation{{ID: hedges[0].ID, End: segmentCount - 1}}, h.truncations)
}

func TestAStalledTitleLeavesHedgesForOtherTitles(t *testing.T) {
	h, _ := claimLastSegment(t)
	reportSlots := func() []claim.Claim {
		return append(h.reportSlots(1, claim.IdleSlack), h.reportSlots(2, claim.IdleSlack)...)
	}
	requireClaims(t, "a:199", h.advanceTime(10*time.Second, reportSlots))
	requireClaims(t, "b:199", h.stateDemand(2, newDemand("b", segmentCount-1, 1)))
	requireClaims(t, "b:199", h.advanceTime(10*time.Second, reportSlots))
}

func (h *schedulerHarness) reportStall(id dispatch.WorkerID) []claim.Claim {
	return h.sendReport(id, claim.Report{Slots: claim.Slots{claim.IdleSlack}, SourceStall: "no answer"})
}

func TestAHedgeLeavesTheWorkersWhoseSourceStalls(t *testing.T) {
	h, _ := claimLastSegment(t)
	reportStalls := func() []claim.Claim { return slices.Concat(h.reportStall(1), h.reportStall(2)) }
	requireClaims(t, "a:199", h.advanceTime(10*time.Second, reportStalls))
	replacement := requireClaims(t, "a:199", h.advanceTime(10*time.Second, func() []claim.Claim {
		return append(h.reportSlots(3, time.Minute), reportStalls()...)
	}))[0]
	require.EqualValues(t, 3, h.holders[replacement.ID])
}

func TestAHedgeAvoidsAWorkerWhoseOwnEncodeIsOverdue(t *testing.T) {
	h, _ := claimLastSegment(t)
	h.reportSlots(2, claim.IdleSlack)
	requireClaims(t, "b:199", h.stateDemand(2, newDemand("b", segmentCount-1, 1)))
	hedges := h.advanceTime(4*time.Second, func() []claim.Claim {
		return slices.Concat(h.reportSlots(1, claim.IdleSlack), h.reportSlots(2, claim.IdleSlack), h.reportSlots(3, time.Minute))
	})
	require.EqualValues(t, 3, h.holders[hedges[0].ID])
}

func TestAnEncodeThatIsReportedAfterItsReadyEventRestoresItsWorkerForHedges(t *testing.T) {
	h, slow := claimLastSegment(t)
	require.Empty(t, h.advanceTime(4*time.Second, func() []claim.Claim { return h.reportSlots(1, 0) }))
	h.reportOutcome(slow, claim.Outcome{Kind: claim.Published})
	h.reportOutcome(slow, claim.Outcome{Kind: claim.Encoded})
	h.reportStall(2)
	requireClaims(t, "b:199", h.stateDemand(2, newDemand("b", segmentCount-1, 1)))
	hedges := h.advanceTime(4*time.Second, func() []claim.Claim {
		return slices.Concat(h.reportStall(2), h.reportStall(3), h.reportSlots(1, time.Minute))
	})
	require.EqualValues(t, 1, h.holders[hedges[0].ID])
}

func TestAThirdWorkerIsInTimeWhenTwoHaveJustLostTheSource(t *testing.T) {
	require.LessOrEqual(t, measureWaitForThirdWorker(t, 200*time.Millisecond), demand.MustDeadline)
}

func TestAThirdWorkerFinishesALongEncodeInTimeWhenTwoHaveJustLostTheSource(t *testing.T) {
	knownbug.ExpectExcess(t, "the wait", measureWaitForThirdWorker(t, time.Second), demand.MustDeadline, 3700*time.Millisecond)
}

// measureWaitForThirdWorker returns the time until a segment is ready whose claim and hedge stall on workers 1 and 2.
// Worker 3 needs encodeTime for it, and 100 ms for the publish.
func measureWaitForThirdWorker(t *testing.T, encodeTime time.Duration) time.Duration {
	h, first := claimLastSegment(t)
	h.completeClaim(first, 200*time.Millisecond)
	h.reportSlots(1, claim.IdleSlack)
	startedAt := h.now
	claims := requireClaims(t, "b:199", h.stateDemand(2, newDemand("b", segmentCount-1, 1)))
	reportSlots := func() []claim.Claim {
		return slices.Concat(h.reportSlots(1, claim.IdleSlack), h.reportSlots(2, claim.IdleSlack), h.reportSlots(3, time.Minute))
	}
	// A worker lists a claim in its first heartbeat after 1 s without input.
	const reportDelay = 1200 * time.Millisecond
	for _, expectedHolder := range []int{2, 3} {
		stalled := claims[len(claims)-1].ID
		require.Empty(t, h.advanceTime(reportDelay, reportSlots))
		h.sendReport(h.holders[stalled], claim.Report{Slots: claim.Slots{claim.IdleSlack}, StalledClaims: []claim.ID{stalled}})
		claims = requireClaims(t, "b:199", h.advanceTime(2*claim.TickInterval, nil))
		require.EqualValues(t, expectedHolder, h.holders[claims[0].ID])
	}
	h.advanceTime(encodeTime+100*time.Millisecond, reportSlots)
	for _, truncation := range h.truncations {
		require.NotEqual(t, claims[0].ID, truncation.ID, "the claim of worker 3 was cancelled")
	}
	return h.now - startedAt
}

func TestAMustClaimThatWasDeferredGoesToAnotherWorker(t *testing.T) {
	h, first := claimLastSegment(t)
	require.Empty(t, h.advanceTime(time.Second, func() []claim.Claim {
		return append(h.reportSlots(1, claim.IdleSlack), h.reportSlots(2, time.Minute)...)
	}))
	second := requireClaims(t, "a:199", h.sendReport(1, claim.Report{
		Slots: claim.Slots{claim.IdleSlack}, RequestCount: 1,
		Outcomes: []claim.Outcome{{Kind: claim.Released, ID: first.ID, Key: getFirstKey(first)}},
	}))[0]
	require.EqualValues(t, 2, h.holders[second.ID])
}

func TestALostHedgeIsReplaced(t *testing.T) {
	reportKind := func(kind claim.OutcomeKind, err error) func(*schedulerHarness, claim.Claim) {
		return func(h *schedulerHarness, hedge claim.Claim) {
			h.reportOutcome(hedge, claim.Outcome{Kind: kind, Err: err})
		}
	}
	for name, loseHedge := range map[string]func(*schedulerHarness, claim.Claim){
		"released":       reportKind(claim.Released, nil),
		"failed":         reportKind(claim.Failed, errors.New("read timed out")),
		"cannot publish": reportKind(claim.Encoded, nil),
		"disconnected":   func(h *schedulerHarness, hedge claim.Claim) { h.RemoveWorker(h.now, h.holders[hedge.ID]) },
	} {
		t.Run(name, func(t *testing.T) {
			h, first := claimLastSegment(t)
			h.reportOutcome(first, claim.Outcome{Kind: claim.Encoded})
			loseHedge(h, requireClaims(t, "a:199", h.advanceTime(time.Second, func() []claim.Claim {
				return append(h.reportSlots(1), h.reportSlots(2, claim.IdleSlack)...)
			}))[0])
			replacement := requireClaims(t, "a:199", h.advanceTime(time.Second, func() []claim.Claim {
				return slices.Concat(h.reportSlots(1), h.reportSlots(2), h.reportSlots(3, claim.IdleSlack))
			}))[0]
			require.EqualValues(t, 3, h.holders[replacement.ID])
		})
	}
}

func TestReleasedAndDisconnectedClaimsAreRequeued(t *testing.T) {
	h, first := claimLastSegment(t)
	h.reportSlots(2, claim.IdleSlack)
	requireClaims(t, "a:199", h.reportOutcome(first, claim.Outcome{Kind: claim.Released}))
	h.RemoveWorker(h.now, 2)
	requireClaims(t, "a:199", h.requestClaims(1))
}

func TestRestatedClaimsAreNotClaimedAgain(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	restated := claim.Claim{ID: 77, Title: newTitle("a"), Track: segment.Track720p, Segments: segment.Range{Start: 1, End: 2}}
	h.sendReport(1, claim.Report{Registration: &claim.Registration{Claims: []claim.Claim{restated}}})
	h.stateDemand(1, newDemand("a", 0, 1))
	requireClaims(t, "a:0 a:2", h.requestClaims(3))
}

func TestAPermanentFailureIsReportedAndRetriedLater(t *testing.T) {
	h, first := claimLastSegment(t)
	cause := problem.Errorf(problem.WrongKey, "no identity matches")
	h.reportOutcome(first, claim.Outcome{Kind: claim.Failed, Err: cause})
	h.stateDemand(2, newDemand("a", segmentCount-1, 1))
	require.Equal(t, []error{cause, cause}, h.failures)
	require.Empty(t, h.requestClaims(1))
	h.advanceTime(5*time.Second, nil)
	requireClaims(t, "a:199", h.requestClaims(1))
}

func TestATransientFailureIsReportedAfterThreeAttempts(t *testing.T) {
	h, attempt := claimLastSegment(t)
	failure := claim.Outcome{Kind: claim.Failed, Err: errors.New("read timed out")}
	for range 2 {
		h.reportOutcome(attempt, failure)
		h.advanceTime(time.Second, nil)
		attempt = requireClaims(t, "a:199", h.requestClaims(1))[0]
	}
	require.Empty(t, h.failures)
	h.reportOutcome(attempt, failure)
	require.Equal(t, []error{failure.Err}, h.failures)
}

func TestAFailingTitleBacksOff(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("a", 0, 3))
	attempts := h.advanceTime(time.Minute, func() []claim.Claim {
		claims := h.requestClaims(1)
		for _, granted := range claims {
			h.reportOutcome(granted, claim.Outcome{Kind: claim.Failed, Err: problem.Errorf(problem.SourceDamaged, "bad chunk")})
		}
		return claims
	})
	require.InDelta(t, 3*12, len(attempts), 10, "three must segments every 5 s, and hardly any other")
}

func TestAPurgeStopsClaimsUntilARestore(t *testing.T) {
	h, first := claimLastSegment(t)
	h.ApplyStoreEvent(h.now, model.Event{Kind: model.EventRetired, Title: first.Title.TitleVersion})
	h.stateDemand(2, newDemand("a", 0, 3))
	require.Empty(t, h.requestClaims(1))
	require.Equal(t, []claim.Truncation{{ID: first.ID}}, h.truncations)
	require.Empty(t, h.failures)

	// A restore undoes the purge.
	h.ResetReadiness(h.now)
	h.ApplyStoreEvent(h.now, model.Event{Kind: model.EventSnapshot, Title: first.Title.TitleVersion})
	require.NotEmpty(t, h.requestClaims(1))
}

func TestDemandForAProbeThatARestoreHasUndoneIsNoFault(t *testing.T) {
	for name, isUndone := range map[string]bool{"kept": false, "undone": true} {
		t.Run(name, func(t *testing.T) {
			h, granted := claimLastSegment(t)
			snapshot := model.Event{Kind: model.EventSnapshot, Title: granted.Title.TitleVersion}
			snapshot.Ready = map[segment.Track]segment.IndexSet{segment.TrackManifest: {{End: 1}}}
			h.ApplyStoreEvent(h.now, snapshot)
			if h.ResetReadiness(h.now); isUndone {
				snapshot.Ready = nil
			}
			h.ApplyStoreEvent(h.now, snapshot)
			claims := []claim.Claim{granted}
			h.advanceTime(demand.MustDeadline+time.Second, func() []claim.Claim {
				for claims = append(claims, h.requestClaims(1)...); len(claims) > 0; claims = claims[1:] {
					claims = append(claims, h.reportOutcome(claims[0], claim.Outcome{Kind: claim.Failed, Err: errInjected})...)
				}
				return nil
			})
			status, _ := h.BuildStatus(func() {})
			require.NotEmpty(t, h.failures)
			require.Equal(t, isUndone, len(status.Faults) == 0)
			require.Equal(t, isUndone, status.OverdueCount == 0)
			key := granted.Title.Key(segment.TrackManifest, 0)
			h.ApplyStoreEvent(h.now, model.Event{Kind: model.EventReady, Title: key.Title, Entry: model.Entry{Key: key}})
			require.Equal(t, isUndone, len(h.requestClaims(1)) > 0, "a new probe ends the delay of the retry")
		})
	}
}

func TestAudioThatCostsLessThanItsReadsTakesNoSlot(t *testing.T) {
	for busyTime, isInputBound := range map[time.Duration]bool{time.Millisecond: true, 200 * time.Millisecond: false} {
		h := newSerialHarness(dispatch.Config{})
		stated := newDemand("a", 0, 2)
		stated.Tracks = []segment.Track{segment.NewTrack(segment.KindAudio, 0)}
		h.stateDemand(1, stated)
		h.reportSlots(0, claim.ReservedSlack)
		h.reportOutcome(h.requestClaims(1)[0], claim.Outcome{BusyTime: busyTime, ReadTime: 60 * time.Millisecond, IsCostSample: true})
		next := h.sendReport(0, claim.Report{Slots: claim.Slots{claim.ReservedSlack}, RequestCount: 1})
		require.Equal(t, isInputBound, next[0].IsInputBound)
	}
}

func TestAProbeDoesNotWaitBehindQueuedVideo(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, -time.Second)
	require.Empty(t, h.stateDemand(1, newDemand("a", 0, 1)))
	probe := newDemand("b", 0, 1)
	probe.Tracks, probe.Windows[0].End = []segment.Track{segment.TrackManifest}, 1
	require.True(t, requireClaims(t, "b:0", h.stateDemand(2, probe))[0].IsInputBound)
}

func TestUrgentVideoAvoidsAWorkerWithAnInputBoundJob(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportSlots(1, time.Minute)
	h.sendReport(2, claim.Report{Slots: claim.Slots{claim.IdleSlack}, InputBoundCount: 1})
	require.EqualValues(t, 1, h.holders[h.stateDemand(1, newDemand("a", segmentCount-1, 1))[0].ID])
}

func TestARunThatIsSlowerThanPlaybackKeepsItsSlack(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("a", 0, 2))
	h.completeClaim(h.requestClaims(1)[0], 3*time.Second)
	var continuations []claim.Continuation
	for _, granted := range h.requestClaims(100) {
		continuations = append(continuations, granted.Continuations...)
	}
	require.NotEmpty(t, continuations)
	for _, next := range continuations {
		require.Greater(t, next.Cost, segment.Duration)
		require.GreaterOrEqual(t, next.Interval, next.Cost)
	}
}

func TestARunContinuesWhenItsPlayerHasReceivedASegmentThatTheWorkerHasNotReported(t *testing.T) {
	h, stated := newSchedulerHarness(t, dispatch.Config{}), newDemand("a", 0, 1)
	stated.Windows = []demand.Window{{Tier: demand.Soon, Range: segment.Range{Start: 20, End: 28}}}
	h.stateDemand(1, stated)
	require.Greater(t, h.requestClaims(1)[0].Segments.Len(), 2)
	stated.Windows = []demand.Window{{Tier: demand.Soon, Range: segment.Range{Start: 21, End: 29}}}
	h.stateDemand(1, stated)
	require.Empty(t, h.truncations)
}
