package ramp

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateIsZeroDuringAQueueAndThenDoublesEachSecond(t *testing.T) {
	var ramp Ramp
	addSamples := func(period, delay time.Duration) {
		for range period / UpdateInterval {
			ramp.AddSample(delay)
		}
	}
	addSamples(2*UpdateInterval, time.Minute)
	require.Equal(t, math.Inf(1), ramp.ComputeRate(3200), "one pause of the process")
	addSamples(UpdateInterval, time.Minute)
	require.Zero(t, ramp.ComputeRate(MinSessionCount))
	require.Equal(t, math.Inf(1), ramp.ComputeRate(MinSessionCount-1))
	addSamples(time.Second, MaxDelay)
	require.Equal(t, math.Inf(1), ramp.ComputeRate(3200), "one short queue")

	addSamples(time.Minute, time.Second)
	for _, expected := range []float64{100, 200, 400, 800, 1600, math.Inf(1)} {
		addSamples(time.Second, 0)
		require.Equal(t, expected, ramp.ComputeRate(3200))
	}
}
