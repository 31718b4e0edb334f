package average

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMovingIsAMeanUpToItsSpanAndThenExponential(t *testing.T) {
	moving := Moving{Mean: 100}
	require.InDelta(t, 1, moving.EstimateFactor(2), 1e-9)
	for _, step := range []struct{ sample, expectedMean float64 }{{2, 2}, {4, 3}, {9, 6}} {
		moving.AddSample(step.sample, 2)
		require.InDelta(t, step.expectedMean, moving.Mean, 1e-9)
	}
	require.InDelta(t, 3.5, moving.EstimateFactor(2), 1e-9)
}
