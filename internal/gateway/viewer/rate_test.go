package viewer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

func TestSkipsRevealTheRateWithoutAddingMustWork(t *testing.T) {
	for _, rate := range []float64{1, 1.25, 1.5, 2} {
		f, position := newFixture(), 101*time.Second
		requestSegments := func(count uint32) (nextIndex uint32) {
			for offset := range count {
				f.requestReady(segment.ToIndex(position) + offset)
			}
			return segment.ToIndex(position) + count
		}
		// Two rates are indistinguishable after a time in which they diverge by a multiple of skipStep.
		for _, playTime := range []time.Duration{7 * time.Second, 17 * time.Second, 9 * time.Second} {
			requestSegments(18)
			f.advanceTime(playTime)
			position += scaleDuration(playTime, rate) + 30*time.Second
		}
		// At rate 2 this segment is in the must window.
		missingIndex := requestSegments(4)
		f.requestMissing(missingIndex, "")
		require.Equal(t, rate, f.demands[IDCount+firstEstimateIDOffset].Rate)
		require.Empty(t, f.listIndexes(demand.Must), "rate %g", rate)
		require.Contains(t, f.listIndexes(demand.Soon), missingIndex, "rate %g", rate)
	}
}
