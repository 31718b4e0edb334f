package sizing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestHitsSaveRemuxesOnlyIfOriginalsAreStored(t *testing.T) {
	cost := titleCost{
		probe:    usage{mediaSeconds: 120},
		segments: usage{mediaSeconds: 2, cpuSeconds: 0.012, sourceBytes: 3e6, objectSizes: []int{1e6}},
	}
	sample := Sample{originalCosts: []titleCost{cost, cost}}
	scenario := Scenario{ViewerCount: 1000, OriginalShare: 1, HitRatio: 0.5, StoreNodeCount: 3}

	stored := sample.PredictResources(scenario, false)
	require.Equal(t, 5, stored.WorkerCores)
	require.InEpsilon(t, 750e6, stored.SourceBytesPerSecond, 1e-9)
	require.InEpsilon(t, 250e6*1.5*86400, stored.DiskBytesPerDay, 1e-3)

	digestOnly := sample.PredictResources(scenario, true)
	require.Equal(t, 9, digestOnly.WorkerCores)
	require.InEpsilon(t, 1500e6, digestOnly.SourceBytesPerSecond, 1e-9)
	require.Less(t, digestOnly.DiskBytesPerDay, stored.DiskBytesPerDay/1000)
}

func TestEncodesAreStoredInBothModes(t *testing.T) {
	encode := usage{mediaSeconds: 2, cpuSeconds: 2 * playedEncodeRatio, objectSizes: []int{1e6}}
	sample := Sample{
		encodeCosts:   []titleCost{{probe: usage{mediaSeconds: 120}, segments: encode}},
		originalCosts: []titleCost{{probe: usage{mediaSeconds: 120}, segments: usage{mediaSeconds: 2}, encodedAudio: encode}},
	}
	scenario := Scenario{ViewerCount: 100, OriginalShare: 0.25, StoreNodeCount: 9}
	prediction := sample.PredictResources(scenario, true)
	require.InEpsilon(t, 75*encodeOverheadFactor+25, prediction.EncodeCores, 1e-9)
	require.InEpsilon(t, 50e6/playedEncodeRatio*1.8*86400, prediction.DiskBytesPerDay, 1e-3)
	require.Equal(t, prediction, sample.PredictResources(scenario, false))
}

func TestPreparationScalesTheMeasuredTitlesToTheArchive(t *testing.T) {
	sample := Sample{PlayableCount: 10, SlowTitles: make([]SlowTitle, 4)}
	for range 10 {
		sample.indexing.addTitle(usage{elapsedSeconds: 30, sourceRequestCount: 2500}, 1)
	}
	sample.warming.addTitle(usage{elapsedSeconds: 40, sourceRequestCount: 2}, 100)
	steps := sample.PredictPreparation(1000, 200)
	require.Equal(t, Step{TitleCount: 1000, Seconds: 150, SourceRequestCount: 2_500_000}, steps.Index)
	require.Equal(t, Step{TitleCount: 400, Seconds: 8000, SourceRequestCount: 80_000}, steps.WarmSlow)
	require.InDelta(t, 30, sample.PredictPreparation(10, 200).Index.Seconds, 1e-9, "a pass uses one slot")
}

func TestLargeWorkersServeOnlyTheSlowTitlesThatTheyCanEncodeInTime(t *testing.T) {
	longGOP := segment.IndexRecord{SeekTime: 4050 * time.Millisecond, SegmentTime: time.Second}
	sample := Sample{PlayableCount: 11, OriginalCount: 1, SlowTitles: []SlowTitle{
		describeSlowTitle("long GOP", false, longGOP), describeSlowTitle("with an original", true, longGOP),
		describeSlowTitle("4320p", false, segment.IndexRecord{SeekTime: 6 * time.Second, SegmentTime: 9 * time.Second}),
	}}
	require.InDelta(t, 2, sample.SlowTitles[0].LargeWorkerSeconds, 1e-6)
	require.True(t, sample.SlowTitles[2].NeedsWarming)
	// 80 viewers of the first title make two seeks a second, which keep four workers busy.
	require.Equal(t, 9, sample.CountLargeWorkers(Scenario{ViewerCount: 1600, OriginalShare: 0.5}))
	require.Zero(t, sample.CountLargeWorkers(Scenario{ViewerCount: 1600, HitRatio: 1}))
}
