package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkFollowsThePixelCountOfTheRendition(t *testing.T) {
	computeWork := func(track Track, pixelCount uint32) float64 {
		var model WorkModel
		model.Factors.PixelCounts[track.Ordinal()] = pixelCount
		return model.ComputeSegmentWork(track, 0)
	}
	require.InDelta(t, computeWork(Track720p, 0), computeWork(Track720p, 1280*720), 1e-9)
	require.InDelta(t, computeWork(Track720p, 0), computeWork(Track1080p, 1280*720), 1e-9)
	require.InDelta(t, 0.83, computeWork(Track720p, 1024*576)/computeWork(Track720p, 0), 0.01)
	require.Greater(t, computeWork(Track360p, 4), 0.8*computeWork(Track360p, 0))
}

func TestPrerollStartsAgainAtEachKeyframeOfAShortGOP(t *testing.T) {
	const ms = time.Millisecond
	require.Zero(t, FindShortGOP([]time.Duration{0, 300 * ms, 2300 * ms, 4300 * ms}))
	model := WorkModel{Factors: CostFactors{ShortGOPSeconds: FindShortGOP([]time.Duration{0, 300 * ms, 1100 * ms, 1900 * ms})}}
	for _, preroll := range []time.Duration{0, 400 * ms, 0, 1500 * ms} {
		model.Costs = model.Costs.Append(SourceCost{Preroll: preroll, Bytes: TypicalSourceBytes})
	}
	for _, testCase := range []struct {
		index           uint32
		unit            int
		expectedSeconds float64
	}{
		{0, 18, 0.6}, {0, 25, 0.83}, {0, 27, 0.1}, {0, 54, 0.2}, {1, 6, 0.6}, {1, 18, 0.2}, {1, 48, 0.4},
		{3, 30, 2.5}, // This GOP is longer than usual.
	} {
		preroll := model.DescribePreroll(testCase.index)
		seconds := (preroll.ComputeStartWork(testCase.unit) - startupWork) / preroll.rate
		require.InDelta(t, testCase.expectedSeconds, seconds, 0.01, "%+v", testCase)
	}
}
