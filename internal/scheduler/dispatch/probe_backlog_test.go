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
	"github.com/dimora/playhead/internal/segment"
)

// requestProbe states the demand for the manifest of the title whose ID is id.
func (h *schedulerHarness) requestProbe(id demand.ID, stage demand.Stage) []claim.Claim {
	return h.stateDemand(id, demand.Demand{
		Title: newTitle(fmt.Sprint(id)), Tracks: []segment.Track{segment.TrackManifest}, Session: demand.Session{Stage: stage},
		Windows: []demand.Window{{Tier: demand.Must, Range: segment.Range{End: 1}}},
	})
}

// repeatReport sends report as worker 1 at each tick of duration.
func (h *schedulerHarness) repeatReport(duration time.Duration, report claim.Report) []claim.Claim {
	return h.advanceTime(duration, func() []claim.Claim {
		report.Slots = slices.Clone(report.Slots)
		return h.sendReport(1, report)
	})
}

func TestABacklogOfProbesDrainsInOrderWithTheCPUTimeThatRemuxesLeave(t *testing.T) {
	const probeCount = 12
	for share, expectedConcurrency := range map[float64]int{0.6: 3, 0.78: 2, 0.9: 1} {
		h := newSerialHarness(dispatch.Config{})
		report := claim.Report{Slots: claim.Slots{claim.IdleSlack}, RemuxShare: share}
		h.repeatReport(time.Second, report)
		var running []claim.Claim
		for id := range demand.ID(probeCount) {
			running = slices.Concat(running, h.requestProbe(id, demand.Newcomer), h.repeatReport(claim.TickInterval, report))
		}
		for id := range probeCount {
			running = append(running, h.repeatReport(time.Second, report)...)
			require.Len(t, running, min(expectedConcurrency, probeCount-id), "at a share of %v", share)
			require.Equal(t, fmt.Sprint(id), running[0].Title.ID)
			h.completeClaim(running[0], time.Millisecond)
			running = running[1:]
		}
	}
}

func TestAProbeWaitsNeitherForAStalledOneNorInASessionThatHasPlayed(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	report := claim.Report{Slots: claim.Slots{claim.IdleSlack}, RemuxShare: 0.9}
	h.repeatReport(time.Second, report)
	first := requireClaims(t, "1:0", h.requestProbe(1, demand.Newcomer))[0]
	require.Empty(t, h.requestProbe(2, demand.Newcomer))
	h.completeClaim(requireClaims(t, "3:0", h.requestProbe(3, demand.Playing))[0], time.Millisecond)
	require.Empty(t, h.repeatReport(time.Second, report))
	report.StalledClaims = []claim.ID{first.ID}
	requireClaims(t, "2:0", h.repeatReport(time.Second, report))
}

func TestAViewersProbeOfALocalSourceDoesNotWaitBehindLateEncodes(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.repeatReport(time.Second, claim.Report{Slots: claim.Slots{claim.IdleSlack}})
	h.completeClaim(h.requestProbe(1, demand.Newcomer)[0], 200*time.Millisecond)
	h.repeatReport(time.Second, claim.Report{Slots: claim.Slots{-time.Second}})
	require.True(t, requireClaims(t, "2:0", h.requestProbe(2, demand.Newcomer))[0].IsInputBound)
}
