package dispatch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

func newScanDemand(titleID string, end uint32, slack time.Duration) claim.ScanDemand {
	return claim.ScanDemand{
		Title: newTitle(titleID), Track: segment.TrackKeyframeScan, End: end, Slack: slack, SegmentTrack: segment.TrackOriginal,
	}
}

// stateScans reports that the only slot of worker holds must work.
func (h *schedulerHarness) stateScans(worker dispatch.WorkerID, demands ...claim.ScanDemand) []claim.Claim {
	return h.sendReport(worker, claim.Report{Slots: claim.Slots{-time.Second}, ScanDemands: demands})
}

func (h *schedulerHarness) publishFrontier(titleID string, index uint32) []claim.Claim {
	key := newTitle(titleID).Key(segment.TrackKeyframeScan, index)
	h.ApplyStoreEvent(h.now, model.Event{Kind: model.EventReady, Title: key.Title, Entry: model.Entry{Key: key}})
	return h.flush()
}

func TestScanDemandsShareOneClaimThatContinuesFromTheFrontier(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateScans(2)
	first := requireClaims(t, "a:160000", h.stateScans(1, newScanDemand("a", 100_000, 0)))[0]
	require.EqualValues(t, 1, h.holders[first.ID], "the requester has the title cached")
	require.Empty(t, h.stateScans(2, newScanDemand("a", 50_000, 0), newScanDemand("a", 900_000, 0)))
	require.Equal(t, client.StateScanning, h.ExplainSegment(h.now, first.Title.Key(segment.TrackOriginal, 0)).State)
	require.Empty(t, h.publishFrontier("a", 70_000))
	require.Equal(t, []claim.ScanResult{{Key: first.Title.Key(first.Track, 70_000)}}, h.scanResults, "a checkpoint meets one")
	second := requireClaims(t, "a:960000", h.publishFrontier("a", 160_000))[0]
	require.EqualValues(t, 160_000, second.ScanStart)
	require.Len(t, h.scanResults, 2)
	h.truncations = nil
	h.advanceTime(2*time.Second, func() []claim.Claim { return h.stateScans(2) })
	require.Equal(t, []claim.Truncation{{ID: second.ID}}, h.truncations, "nobody needs the scan any more")
}

func TestScansAreBoundedAndStartByDeadline(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	var demands []claim.ScanDemand
	for offset, id := range []string{"a", "b", "c", "d", "e", "f"} {
		demands = append(demands, newScanDemand(id, 1, time.Duration(10-offset)*time.Second))
	}
	requireClaims(t, "f:60001 e:60001 d:60001 c:60001", h.stateScans(1, demands...))
	requireClaims(t, "b:60001", h.publishFrontier("e", 60_001))
}

func TestAScanMovesFromASilentOrStalledWorker(t *testing.T) {
	for name, isSilent := range map[string]bool{"silent": true, "stalled": false} {
		t.Run(name, func(t *testing.T) {
			h, stated := newSchedulerHarness(t, dispatch.Config{}), newScanDemand("a", 1, 0)
			requireClaims(t, "a:60001", h.stateScans(1, stated))
			second := requireClaims(t, "a:60001", h.advanceTime(5*time.Second, func() (claims []claim.Claim) {
				if !isSilent {
					claims = h.stateScans(1, stated)
				}
				return append(claims, h.stateScans(2, stated)...)
			}))[0]
			require.EqualValues(t, 2, h.holders[second.ID])
		})
	}
}

func TestAScanFailsOnlyWithoutLookAheadAndOnTwoWorkers(t *testing.T) {
	h, stated := newSchedulerHarness(t, dispatch.Config{}), newScanDemand("a", 1000, 0)
	h.stateScans(2)
	claims := h.stateScans(1, stated)
	for _, expected := range []string{"a:61000", "a:1000", "a:1000"} {
		require.Empty(t, h.scanResults)
		failed := requireClaims(t, expected, claims)[0]
		claims = h.sendReport(h.holders[failed.ID], claim.Report{
			Slots: claim.Slots{-time.Second}, ScanDemands: []claim.ScanDemand{stated},
			Outcomes: []claim.Outcome{{ID: failed.ID, Key: getFirstKey(failed), Kind: claim.Failed, Err: errDamaged}},
		})
	}
	require.Empty(t, claims)
	require.Equal(t, claim.ScanResult{Key: stated.Title.Key(stated.Track, 1000), Err: errDamaged}, h.scanResults[0])
}

func TestAHeldSegmentIsScanningAndIsNotHedged(t *testing.T) {
	h, held := claimLastSegment(t)
	report := func(heldClaims ...claim.ID) func() []claim.Claim {
		return func() []claim.Claim {
			claims := h.sendReport(h.holders[held.ID], claim.Report{Slots: claim.Slots{claim.IdleSlack}, HeldClaims: heldClaims})
			return append(claims, h.reportSlots(2, claim.IdleSlack)...)
		}
	}
	require.Empty(t, h.advanceTime(10*time.Second, report(held.ID)))
	require.Equal(t, client.StateScanning, h.ExplainSegment(h.now, getFirstKey(held)).State)
	require.Empty(t, h.advanceTime(time.Second, report()), "the wait does not count as encode time")
	requireClaims(t, "a:199", h.advanceTime(5*time.Second, report()))
}
