package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
)

// stateImage states demand as a gateway does. A coarse image has a lead.
func (h *schedulerHarness) stateImage(id demand.ID, titleID string, lead time.Duration) []claim.Claim {
	stated := newDemand(titleID, 42, 1)
	stated.Tracks, stated.Windows[0].End, stated.SinceSeek = []segment.Track{segment.TrackStoryboard}, 43, lead
	stated.Session = demand.Session{Stage: demand.RequestOnly, Client: uint64(id) << 8}
	return h.stateDemand(id, stated)
}

func TestImagesFollowMustWorkAndCoarseOnesComeFirst(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateImage(1, "fine", 0)
	h.advanceTime(time.Second, nil)
	h.stateImage(2, "coarse", demand.MustHorizon)
	h.advanceTime(5*time.Second, nil)
	status, _ := h.BuildStatus(func() {})
	require.Zero(t, status.OverdueCount)
	h.stateDemand(3, newDemand("viewer", 0, 1))
	claims := h.requestClaims(5)
	requireClaims(t, "viewer:0 viewer:1 viewer:2 coarse:42 fine:42", claims)
	require.True(t, claim.CanPreempt(-time.Second, time.Second, claims[3].Slack))
	require.False(t, claims[3].IsInputBound || claims[3].IsBlocking)
}

func TestImagePreemptsOnlyWorkWithMuchSlack(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	require.Empty(t, h.reportSlots(0, 5*time.Second))
	require.Empty(t, h.stateImage(1, "image", demand.MustHorizon))
	requireClaims(t, "image:42", h.reportSlots(0, 20*time.Second))
}

func TestBacklogOfImagesFollowsAllLookAhead(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	for id := range demand.ID(1000) {
		h.stateImage(id, fmt.Sprint(id), 0)
	}
	h.stateDemand(1000, newDemand("viewer", 0, 2))
	segmentCount := 0
	for granted := h.requestClaims(1); granted[0].Track != segment.TrackStoryboard; granted = h.requestClaims(1) {
		segmentCount += countSegments(granted)
	}
	require.Equal(t, 31, segmentCount)
}
