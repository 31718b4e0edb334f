package report

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
)

var testStream = trace.Stream{Track: segment.Track720p}

// buildTrace returns 100 s in which two viewers play the same first 50 s of one title.
func buildTrace(t *testing.T) *trace.Trace {
	replayed, err := trace.Read(strings.NewReader(`{"at_s": 0, "viewer": 1, "title": "synthetic-5"}
		{"at_s": 1, "viewer": 2, "title": "synthetic-5"}
		{"at_s": 49.5, "viewer": 1, "rate": 0}
		{"at_s": 49.5, "viewer": 2, "rate": 0}
		{"at_s": 100, "viewer": 1, "end": "close"}`))
	require.NoError(t, err)
	return replayed
}

func buildCluster(slotCount int) Cluster {
	return Cluster{WorkerSlots: slotCount, Encoder: profile.Settings{Name: profile.NameFake, FakeCost: time.Second}}
}

func sumCosts(replayed *trace.Trace, start, end uint32) (seconds float64) {
	for cluster, index := buildCluster(1), start; index < end; index++ {
		seconds += cluster.ComputeCost(replayed, trace.SegmentID{Stream: testStream, Index: index}).Seconds()
	}
	return seconds
}

func TestLoadCountsEachMissingSegmentOnce(t *testing.T) {
	replayed, cluster := buildTrace(t), buildCluster(2)
	// Segment index enters at 2*index - 4 s, so segments 7 to 26 enter in the scored 90 s.
	work := ComputeMustWork(replayed, trace.Subset{}, cluster).Summarize()
	require.InDelta(t, sumCosts(replayed, 7, 27)/(2*90), work.Load, 1e-9)
	require.EqualValues(t, 20, work.EncodeTime.Count)
	var expectedPeak float64
	for start := uint32(7); start+15 <= 27; start++ {
		expectedPeak = max(expectedPeak, sumCosts(replayed, start, start+15)/(2*30))
	}
	require.InDelta(t, expectedPeak, work.PeakLoad, 1e-9)
	require.Zero(t, work.BurstOverloadSeconds)

	cluster.ReadyAtStart = trace.SegmentSet{testStream: {{Start: 0, End: 20}}}
	require.InDelta(t, sumCosts(replayed, 20, 27)/(2*90), ComputeMustWork(replayed, trace.Subset{}, cluster).ComputeMeanLoad(), 1e-9)
}

func TestBurstOverloadLastsUntilBacklogFitsDeadline(t *testing.T) {
	replayed, err := trace.Read(strings.NewReader(`{"at_s": 20, "viewer": 1, "title": "synthetic-5", "rate": 4}
		{"at_s": 20.1, "viewer": 1, "rate": 0}
		{"at_s": 100, "viewer": 1}`))
	require.NoError(t, err)
	work := ComputeMustWork(replayed, trace.Subset{}, buildCluster(1)).Summarize()
	longestJob := work.EncodeTime.Max * (0.03 + 0.1*1.5 + 0.97/4)
	require.InDelta(t, (sumCosts(replayed, 0, 9)-(3-longestJob))/0.9, work.BurstOverloadSeconds, workResolution.Seconds())

	replayed.Titles[0].Cost = &trace.Cost{EncodeRatios: []float64{0.5, 0.8}, DecodeRatio: 0.2, LongestGOP: 4 * time.Second}
	replayed.Titles[0].Duration = 17 * time.Second
	work = ComputeMustWork(replayed, trace.Subset{}, buildCluster(1)).Summarize()
	require.InDelta(t, 17*0.8/90, work.Load, 1e-9)
	require.InDelta(t, (17*0.8-(3-0.8*0.5-0.2*3.5))/0.9, work.BurstOverloadSeconds, workResolution.Seconds())
}

func TestReportCountsUnscoredLateWaitsAndSourceReads(t *testing.T) {
	replayed := buildTrace(t)
	replayed.Titles[0].Cost = &trace.Cost{EncodeRatios: []float64{0.5, 0.8}, BytesPerSecond: 500}
	recorder := NewRecorder(replayed, trace.Subset{}, nil)
	for _, enteredAt := range []time.Duration{0, 9 * time.Second, 10 * time.Second} {
		recorder.RecordWait(viewer.Wait{EnteredAt: enteredAt, Duration: 4 * time.Second})
		recorder.RecordWait(viewer.Wait{EnteredAt: enteredAt, Duration: time.Second})
	}
	for _, track := range []segment.Track{segment.Track360p, segment.Track720p} {
		for index := range uint32(2) {
			recorder.AddVersion(replayed, trace.SegmentID{Stream: trace.Stream{Track: track}, Index: index}, Version{})
		}
	}
	recorder.Cluster.SourceReadBytes = 6000
	result := Build(replayed, recorder.Measurements)
	require.Equal(t, []int64{1, 2}, []int64{result.MustLateCount, result.UnscoredLateCount})
	require.Len(t, result.SlowestWaits, 4)
	require.InDelta(t, 3, result.ReadRatio, 1e-9)
}

func TestReportClassifiesWaitsAndPlayback(t *testing.T) {
	replayed := buildTrace(t)
	recorder := NewRecorder(replayed, trace.Subset{}, nil)
	recorder.Cluster = buildCluster(1)
	recorder.Cluster.EncodeTime = EncodeTime{3 * time.Second, time.Second}
	recorder.RecordWait(viewer.Wait{EnteredAt: 9 * time.Second, Duration: 8 * time.Second, IsCold: true})
	for _, wait := range []viewer.Wait{
		{Duration: time.Millisecond},
		{Duration: time.Millisecond, IsSeek: true},
		{Duration: 3 * time.Second, IsCold: true, IsSeek: true},
		{Duration: 3 * time.Second, IsCold: true, IsAbandoned: true},
		{Duration: 4 * time.Second, IsCold: true, IsAbandoned: true},
	} {
		wait.EnteredAt = 10 * time.Second
		recorder.RecordWait(wait)
	}
	played := trace.SegmentID{Stream: testStream}
	recorder.RecordStall(0, played, 8*time.Second, 11*time.Second)
	recorder.RecordPlay(played, 14*time.Second, 17*time.Second)

	result := Build(replayed, recorder.Measurements)
	require.Equal(t, []int64{4, 2, 1, 1, 1}, []int64{
		result.MustWait.Count, result.ColdMustWait.Count, result.ColdSeekWait.Count, result.MustLateCount, result.AbandonedCount,
	})
	require.InDelta(t, 0.25, result.RebufferRatio, 1e-9)
	require.InDelta(t, sumCosts(replayed, 0, 1)/4, *result.PlayedEncodeRatio, 1e-9)
	require.Len(t, result.Intervals, 20)
	require.InDelta(t, 8, result.Intervals[1].MustWait.Max, 0)
	require.InDelta(t, 0.5, result.Intervals[2].RebufferRatio, 1e-9)

	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	var members map[string]any
	require.NoError(t, json.Unmarshal(encoded, &members))
	for name := range strings.FieldsSeq(`must_wait_s cold_must_wait_s cold_seek_wait_s must_late_count abandoned_count
		rebuffer_ratio violation_count load peak_load burst_overload_s played_encode_ratio`) {
		require.NotNil(t, members[name], name)
	}
}

func TestMergeAddsSubsetsAndFindsSecondVersions(t *testing.T) {
	replayed := buildTrace(t)
	var parts []*Measurements
	for index := range 2 {
		recorder := NewRecorder(replayed, trace.Subset{Index: index, Count: 2}, nil)
		recorder.RecordWait(viewer.Wait{EnteredAt: time.Minute, Duration: time.Duration(index+3) * time.Second})
		recorder.RecordStall(index, trace.SegmentID{}, time.Minute, time.Minute+time.Second)
		recorder.AddVersion(replayed, trace.SegmentID{Stream: testStream, Index: 1}, Version{DigestPrefix: 7})
		recorder.AddVersion(replayed, trace.SegmentID{Stream: testStream, Index: 2}, Version{DigestPrefix: uint32(index)})
		parts = append(parts, copyThroughFile(t, recorder.Measurements))
	}
	merged, err := Merge(replayed, parts)
	require.NoError(t, err)
	result := Build(replayed, merged)
	require.Equal(t, []int64{2, 1, 1}, []int64{result.MustWait.Count, result.MustLateCount, result.ViolationCount})
	require.Equal(t, 2, result.StalledViewerCount)
	require.Equal(t, result.Experience, result.Intervals[12].Experience)
	require.Contains(t, result.Violations[0], "second version: segment synthetic-5/720p/2")

	_, err = Merge(replayed, parts[:1])
	require.ErrorContains(t, err, "one file for each subset")
	_, err = Merge(replayed, []*Measurements{parts[0], parts[0]})
	require.ErrorContains(t, err, "appears twice")
	replayed.Duration *= 2
	_, err = Merge(replayed, parts)
	require.ErrorContains(t, err, "different trace")
	_, err = ReadMeasurements(strings.NewReader("{}"))
	require.ErrorContains(t, err, "not a file written by load")
}

func TestPlayedLoadCountsEachColdSegmentWhereItFirstPlays(t *testing.T) {
	replayed := buildTrace(t)
	recorder := NewRecorder(replayed, trace.Subset{}, nil)
	recorder.Cluster = buildCluster(2)
	recorder.Cluster.ReadyAtStart = trace.SegmentSet{testStream: {{Start: 2, End: 3}}}
	for index, starts := range [][]time.Duration{{21, 3}, {22, 40}, {23}} {
		for _, start := range starts {
			recorder.RecordPlay(trace.SegmentID{Stream: testStream, Index: uint32(index)}, start*time.Second, (start+1)*time.Second)
		}
	}
	result := Build(replayed, recorder.Measurements)
	cost := recorder.Cluster.ComputeCost(replayed, trace.SegmentID{Stream: testStream, Index: 1}).Seconds()
	require.InDelta(t, cost/(2*90), result.PlayedLoad, 1e-9)
	require.InDelta(t, cost/(2*5), result.Intervals[4].PlayedLoad, 1e-9)
	require.Positive(t, result.Intervals[0].PlayedLoad)
	require.Zero(t, result.Intervals[8].PlayedLoad)
}

func copyThroughFile(t *testing.T, measured *Measurements) *Measurements {
	var file bytes.Buffer
	require.NoError(t, measured.Write(&file))
	copied, err := ReadMeasurements(&file)
	require.NoError(t, err)
	return copied
}
