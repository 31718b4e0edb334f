package dispatch_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

func newBackgroundDemand(titleID string) demand.Demand {
	stated := newDemand(titleID, 0, demand.TierCount)
	stated.Windows = stated.Windows[demand.Background:]
	return stated
}

func TestBackgroundKeepsItsShareAndAdmittedTitlesAdvanceEveryMinute(t *testing.T) {
	const slotCount, titleCount, duration = 20, 80, 10 * time.Minute
	h := newSchedulerHarness(t, dispatch.Config{})
	admittedSince, turnCounts := map[uint64]time.Duration{}, map[uint64]int{}
	for number := range 10 * titleCount {
		// Title 0 has nearly all viewers.
		stated := newBackgroundDemand(strconv.Itoa(max(number-9*titleCount, 0)))
		h.stateDemand(demand.ID(1+number), stated)
		admittedSince[stated.Title.TitleHash] = 0
	}
	h.advanceTime(duration, func() []claim.Claim {
		// One new must segment for each request keeps the foreground queue from emptying.
		h.stateDemand(0, newDemand("foreground-"+h.now.String(), 0, 1))
		report := claim.Report{RequestCount: 1, Slots: slices.Repeat(claim.Slots{claim.ReservedSlack}, slotCount)}
		granted := h.sendReport(0, report)[0]
		h.completeClaim(granted, time.Second)
		if granted.Tier == demand.Background {
			turnCounts[granted.Title.TitleHash]++
			admittedSince[granted.Title.TitleHash] = h.now
		}
		for titleHash, since := range admittedSince {
			if h.GetBackpressure().ResolveForTitle(titleHash).IsBusy[demand.Background] {
				admittedSince[titleHash] = h.now
			} else if h.now-since > time.Minute {
				t.Fatalf("title %x has been admitted since %s and has no progress at %s", titleHash, since, h.now)
			}
		}
		return h.reportSlots(0, report.Slots...)
	})
	require.Len(t, turnCounts, titleCount)
	for _, count := range turnCounts {
		require.Contains(t, []int{3, 4}, count, "2% of the slot time is 3 turns for each title")
	}
}

func TestBackgroundStaysWithinItsByteBudget(t *testing.T) {
	const bytesPerSegment = 750_000
	h := newSchedulerHarness(t, dispatch.Config{BackgroundBytesPerSecond: 2 * bytesPerSegment})
	h.stateDemand(1, newBackgroundDemand("a"))
	claims := h.advanceTime(20*time.Second, func() []claim.Claim { return h.requestClaims(10) })
	require.InDelta(t, 40, countSegments(claims), 1)
}
