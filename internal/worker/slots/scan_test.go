package slots_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
)

func TestAHeldJobFreesItsSlotAndItsScanNeedsNone(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.pushClaims(0, newClaim(1, -time.Second, 1))
	h.HandleHeld(h.now, 1, true)
	require.Equal(t, []claim.ID{1}, h.lastReports[0].HeldClaims)
	require.Zero(t, h.CountBusySlots())
	scan := newClaim(3, -time.Second, 1)
	scan.Track, scan.IsInputBound = segment.TrackKeyframeScan, true
	h.pushClaims(0, newClaim(2, -time.Second, 1), scan)
	h.requireLog("start 1 x1, start 3 x1, start 2 x1")
	h.advanceTime(10 * time.Second)
	require.Empty(t, h.lastReports[0].StalledClaims)
	h.HandleHeld(h.now, 1, false)
	require.Empty(t, h.lastReports[0].HeldClaims)
	require.Zero(t, h.GetBusyTime(h.now, 1))
}

func TestScanDemandMovesFromASilentScheduler(t *testing.T) {
	h := newHarness(t, 1, 1)
	for scheduler := range 2 {
		h.ApplyAssignment(h.now, scheduler, claim.Assignment{NameHash: uint64(scheduler + 1), QueueSlack: claim.IdleSlack})
	}
	h.AddScanDemand(h.now, &claim.ScanDemand{End: 1})
	other := len(h.lastReports[0].ScanDemands)
	require.Len(t, h.lastReports[1-other].ScanDemands, 1)
	require.Empty(t, h.lastReports[other].ScanDemands)
	for range 2 * time.Second / claim.TickInterval {
		h.advanceTime(claim.TickInterval)
		h.ApplyAssignment(h.now, other, claim.Assignment{IsAnswer: true, NameHash: uint64(other + 1), QueueSlack: claim.IdleSlack})
	}
	require.Len(t, h.lastReports[other].ScanDemands, 1)
}

func TestAPreemptedIndexPassKeepsItsProgress(t *testing.T) {
	for _, slack := range []time.Duration{claim.BackgroundSlack, 4 * time.Second} {
		h, pass := newHarness(t, 1, 1), newClaim(1, slack, 1)
		pass.Track, pass.Cost = segment.TrackIndexRecord, time.Minute
		h.pushClaims(0, pass)
		h.HandleBlocked(h.now, 1, true)
		h.advanceTime(10 * time.Minute)
		require.Equal(t, 1, h.CountBusySlots(), "its reads are no stall")
		h.pushClaims(0, newClaim(2, -time.Second, 1))
		h.advanceTime(time.Minute)
		h.HandleEncoded(h.now, 2)
		h.HandlePublished(h.now, 2, 0, nil)
		h.pushClaims(0, newClaim(3, -time.Second, 1))
		h.requireLog("start 1 x1, suspend 1, start 2 x1, resume 1, suspend 1, start 3 x1")
	}
}
