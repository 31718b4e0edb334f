package transcode

import (
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder"
)

func TestEncodesForPlaybackKeepAQuarterOfACoreBesideABusyProcess(t *testing.T) {
	if runtime.NumCPU() == 1 {
		t.Skip("on one core, every encode yields to its worker")
	}
	const weightRatioPerNiceness = 1.25
	for _, tier := range []demand.Tier{demand.Must, demand.Soon} {
		job := &Job{Job: encoder.Job{Tier: tier}}
		require.Greater(t, 1/(1+math.Pow(weightRatioPerNiceness, float64(job.computePriority()))), 0.25, tier)
	}
}
