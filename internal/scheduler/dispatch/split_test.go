package dispatch_test

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
)

const poolSize = 16

// reportPool reports one slot with the given slack for each worker of the pool, except the holders of the excluded claims.
func (h *schedulerHarness) reportPool(slack time.Duration, excluded ...claim.Claim) (claims []claim.Claim) {
	for worker := range dispatch.WorkerID(poolSize) {
		if !slices.ContainsFunc(excluded, func(held claim.Claim) bool { return h.holders[held.ID] == worker }) {
			claims = append(claims, h.reportSlots(worker, slack)...)
		}
	}
	return claims
}

func (h *schedulerHarness) completePart(granted claim.Claim) {
	h.sendReport(h.holders[granted.ID], claim.Report{Slots: claim.Slots{claim.IdleSlack}, Outcomes: []claim.Outcome{{
		ID: granted.ID, Key: getFirstKey(granted), BusyTime: granted.Cost, IsCostSample: true,
	}}})
}

// splitLastSegment returns the claims for the two parts of the only demanded segment.
func splitLastSegment(t *testing.T) (*schedulerHarness, []claim.Claim) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportPool(claim.IdleSlack)
	stated := newDemand("a", segmentCount-1, 1)
	stated.SourceCosts = slices.Repeat(segment.SourceCosts{}.Append(segment.SourceCost{Bytes: 500_000}), 6)
	parts := requireClaims(t, "a:199 a:199", h.stateDemand(1, stated))
	slices.SortFunc(parts, func(left, right claim.Claim) int { return int(left.Part.Start) - int(right.Part.Start) })
	require.Equal(t, segment.Part{Start: parts[0].Part.End, End: segment.PartUnits}, parts[1].Part)
	require.InEpsilon(t, parts[0].Cost, parts[1].Cost, 0.05, "the later part is shorter, because it has more pre-roll")
	return h, parts
}

func TestASecondViewerDoesNotCancelAMustClaim(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	stated := newDemand("a", 0, 1)
	stated.Tracks = []segment.Track{segment.Track1080p}
	h.stateDemand(1, stated)
	require.Len(t, h.requestClaims(3), 3)
	for worker := range dispatch.WorkerID(20) {
		h.reportSlots(1+worker, claim.IdleSlack)
	}
	require.Empty(t, h.stateDemand(2, stated))
	require.Empty(t, h.truncations)
}

func TestTheWorkerThatHasPrefetchedThePartsJoins(t *testing.T) {
	h, parts := splitLastSegment(t)
	require.Equal(t, []claim.PartLocation{{ID: parts[1].ID}}, parts[0].OtherParts)
	require.Empty(t, parts[1].OtherParts)
	h.completePart(parts[0])
	require.Empty(t, h.joins)
	h.completePart(parts[1])
	require.Len(t, h.joins, 1)
	require.Equal(t, []claim.PartLocation{{ID: parts[0].ID}, {ID: parts[1].ID}}, h.joins[0].Parts)
	require.Equal(t, h.holders[parts[0].ID], h.holders[h.joins[0].ID])
}

func TestASeekSplitsLookAheadWorkThatHasJustStarted(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportPool(claim.IdleSlack)
	seek := newDemand("a", 3, 1)
	seek.SourceCosts, seek.Windows[0].End = buildSourceCosts(3, 8*time.Second), 4
	early := seek
	early.Position, early.Windows = -time.Minute, []demand.Window{{Tier: demand.Soon, Range: seek.Windows[0].Range}}
	whole := requireClaims(t, "a:3", h.stateDemand(1, early))[0]
	parts := h.stateDemand(2, seek)
	require.Greater(t, len(parts), 1)
	require.False(t, slices.ContainsFunc(parts, func(part claim.Claim) bool { return part.Part.IsWhole() }))
	require.Equal(t, []claim.Truncation{{ID: whole.ID, End: 3}}, h.truncations)
}

func TestALongReplacementIsSplitOverAllWorkersOfASmallCluster(t *testing.T) {
	for _, workerCount := range []int{2, 3, 4} {
		h := newSerialHarness(dispatch.Config{})
		for worker := range dispatch.WorkerID(workerCount) {
			h.reportSlots(worker, claim.IdleSlack)
		}
		stated := newDemand("a", 4, 1)
		stated.Tracks, stated.SegmentDuration, stated.Windows[0].End = []segment.Track{segment.TrackOriginal}, 8*time.Second, 5
		parts := h.stateDemand(1, stated)
		require.Len(t, parts, workerCount)
		for _, part := range parts {
			require.False(t, part.Part.IsWhole())
		}
	}
}

func TestWorkWithSlackIsNotSplit(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportPool(claim.IdleSlack)
	for _, granted := range h.stateDemand(1, newDemand("a", 0, 3)) {
		require.Equal(t, granted.Slack >= 0, granted.Part.IsWhole(), "segment %d", granted.Segments.Start)
	}
}

func TestAClusterWithoutSlackDoesNotSplitAnAverageSegment(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("a", segmentCount-1, 1))
	h.advanceTime(5*time.Second, func() []claim.Claim { return h.reportPool(-2 * time.Second) })
	require.True(t, h.requestClaims(1)[0].Part.IsWhole())
}

func TestALostOrSlowPartIsClaimedAgainAlone(t *testing.T) {
	for name, impair := range map[string]func(*schedulerHarness, dispatch.WorkerID){
		"disconnected": func(h *schedulerHarness, holder dispatch.WorkerID) { h.RemoveWorker(h.now, holder) },
		"silent":       func(*schedulerHarness, dispatch.WorkerID) {},
		"slow":         func(h *schedulerHarness, holder dispatch.WorkerID) { h.reportSlots(holder, -time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			h, parts := splitLastSegment(t)
			h.completePart(parts[0])
			replacements := h.advanceTime(1500*time.Millisecond, func() []claim.Claim {
				impair(h, h.holders[parts[1].ID])
				return h.reportPool(claim.IdleSlack, parts[1])
			})
			for _, replacement := range replacements {
				require.Equal(t, parts[1].Part, replacement.Part)
			}
			h.completePart(replacements[0])
			require.Len(t, h.joins, 1)
		})
	}
}

func TestALostJoinerCostsOnlyItsOwnPart(t *testing.T) {
	h, parts := splitLastSegment(t)
	h.completePart(parts[0])
	h.completePart(parts[1])
	h.RemoveWorker(h.now, h.holders[h.joins[0].ID])
	replacement := requireClaims(t, "a:199", h.flush())[0]
	require.Equal(t, parts[0].Part, replacement.Part)
	h.completePart(replacement)
	require.Equal(t, []claim.PartLocation{{ID: replacement.ID}, {ID: parts[1].ID}}, h.joins[1].Parts)
	require.Empty(t, h.advanceTime(500*time.Millisecond, func() []claim.Claim { return h.reportPool(claim.IdleSlack) }))
	require.Len(t, h.joins, 3, "an overdue publish is hedged")
	require.Equal(t, h.joins[1].Parts, h.joins[2].Parts)
}

func TestWorkersThatCannotReachEachOtherEncodeTheSegmentWhole(t *testing.T) {
	h, parts := splitLastSegment(t)
	h.completePart(parts[0])
	missing := parts[1]
	for attempt, expected := range []segment.Part{missing.Part, {}} {
		h.completePart(missing)
		outcome := claim.Outcome{Kind: claim.Failed, Err: errors.New("connection refused"), MissingPart: new(missing.ID)}
		missing = requireClaims(t, "a:199", h.reportOutcome(h.joins[attempt].Claim, outcome))[0]
		require.Equal(t, expected, missing.Part)
	}
	require.Empty(t, h.failures)
}

func TestAFailedPartMakesTheNextAttemptWhole(t *testing.T) {
	h, parts := splitLastSegment(t)
	retry := h.reportOutcome(parts[0], claim.Outcome{Kind: claim.Failed, Err: errors.New("no frames")})
	require.True(t, requireClaims(t, "a:199", retry)[0].Part.IsWhole())
	require.Contains(t, h.truncations, claim.Truncation{ID: parts[1].ID})
	require.Empty(t, h.failures)
}

func TestRunsEndAtKeyframes(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	stated := newDemand("a", 0, 2)
	stated.SourceCosts = buildSourceCosts(0, 7*time.Second)
	h.stateDemand(1, stated)
	for _, granted := range h.requestClaims(100) {
		if granted.Slack > 0 {
			require.Less(t, stated.SourceCosts.Get(granted.Segments.Start).Preroll, segment.Duration)
		}
	}
}

func TestACostlySegmentGoesToAMultiCoreWorkerOrNamesOne(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	stateCostly := func(index uint32) []claim.Claim {
		stated := newDemand("a", index, 1)
		stated.SourceCosts, stated.Windows[0].End = buildSourceCosts(index, 10*time.Second), index+1
		return h.stateDemand(1, stated)
	}
	stateCostly(4)
	first := h.requestClaims(1)[0]
	h.now += 9 * time.Second
	h.completeClaim(first, 9*time.Second)
	status, _ := h.BuildStatus(func() {})
	require.Contains(t, status.Faults[0].Detail, "at least 5 cores")
	stateCostly(9)
	require.Contains(t, h.ExplainSegment(h.now, newTitle("a").Key(segment.Track720p, 9)).Advice, "at least 5 cores")

	h.WithdrawDemand(h.now, gatewayID, 1)
	h.reportPool(claim.IdleSlack)
	h.sendReport(poolSize, claim.Report{Registration: &claim.Registration{CoreCount: 8}, Slots: claim.Slots{time.Minute}})
	routed := requireClaims(t, "a:14", stateCostly(14))[0]
	require.EqualValues(t, poolSize, h.holders[routed.ID])
	require.Empty(t, h.ExplainSegment(h.now, getFirstKey(routed)).Advice)
}

func TestNoPartStartsJustBeforeAKeyframeOfTheSource(t *testing.T) {
	const unit = segment.Duration / segment.PartUnits
	for keyframeUnit := uint8(12); keyframeUnit < 48; keyframeUnit++ {
		h := newSerialHarness(dispatch.Config{})
		h.reportPool(claim.IdleSlack)
		stated := newDemand("a", 4, 1)
		stated.SourceCosts, stated.Windows[0].End = buildSourceCosts(4, 8*time.Second+time.Duration(keyframeUnit)*unit), 5
		parts := h.stateDemand(1, stated)
		require.Greater(t, len(parts), 1)
		for _, granted := range parts {
			if granted.Part.Start < keyframeUnit {
				require.LessOrEqual(t, granted.Part.End, keyframeUnit+5, "the frames after unit %d need no pre-roll", keyframeUnit)
			}
		}
	}
}

func TestALongPrerollGoesToTheFastestWorker(t *testing.T) {
	for keyframeInterval, expectedHolder := range map[time.Duration]dispatch.WorkerID{2 * time.Second: 2, 10 * time.Second: 1} {
		h := newSerialHarness(dispatch.Config{})
		h.stateDemand(1, newDemand("a", 0, 3))
		for round := range 30 {
			worker := dispatch.WorkerID(1 + round%2)
			h.completeClaim(h.sendReport(worker, claim.Report{RequestCount: 1})[0], time.Duration(8+worker)*100*time.Millisecond)
		}
		h.WithdrawDemand(h.now, gatewayID, 1)
		h.reportSlots(1, time.Second)
		h.reportSlots(2, claim.IdleSlack)
		stated := newDemand("b", 4, 1)
		stated.SourceCosts, stated.Windows[0].End = buildSourceCosts(4, keyframeInterval), 5
		require.Equal(t, expectedHolder, h.holders[h.stateDemand(2, stated)[0].ID])
	}
}

func TestLongPartsAreTakenOverAndAfterStragglersDuplicated(t *testing.T) {
	for slowdown, expectsDuplicates := range map[time.Duration]bool{1: false, 2: true} {
		h := newSerialHarness(dispatch.Config{})
		claimParts := func(titleID string, keyframeInterval time.Duration) []claim.Claim {
			h.reportPool(claim.IdleSlack)
			stated := newDemand(titleID, 4, 1)
			stated.SourceCosts, stated.Windows[0].End = buildSourceCosts(4, keyframeInterval), 5
			return h.stateDemand(1, stated)
		}
		for round := range 20 {
			parts := claimParts(strconv.Itoa(round), segment.Duration)
			parts[round%len(parts)].Cost *= slowdown
			for _, granted := range parts {
				h.completePart(granted)
			}
		}
		parts, joinCount := claimParts("long", 10*time.Second), len(h.joins)
		slices.SortFunc(parts, func(left, right claim.Claim) int { return cmp.Compare(left.ID, right.ID) })
		require.Equal(t, expectsDuplicates, parts[len(parts)-2].Part.Start == 0)
		require.Equal(t, []segment.Part{parts[0].Part}, parts[1].NextParts)
		if expectsDuplicates {
			// The worker of the last part is slow, and its neighbor encodes both.
			h.completePart(parts[1])
			parts[0].ID = parts[1].ID + 1
		}
		lastID := parts[0].ID
		for _, granted := range slices.CompactFunc(parts, func(left, right claim.Claim) bool { return left.Part == right.Part }) {
			h.completePart(granted)
		}
		require.Len(t, h.joins, joinCount+1)
		locations := h.joins[joinCount].Parts
		require.Equal(t, lastID, locations[len(locations)-1].ID)
	}
}
