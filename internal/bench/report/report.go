// Package report turns what viewers experienced into the report of a real or simulated run.
package report

import (
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// Report is the result of a run. docs/benchmarks.md defines each field.
type Report struct {
	Experience
	UnscoredLateCount int64 `json:"unscored_late_count"`
	// LateOutsideBurstCount counts the late waits, scored or not, that did not begin during burst overload.
	LateOutsideBurstCount int64               `json:"late_outside_burst_count"`
	Startup               client.Distribution `json:"startup_s"`
	Seek                  client.Distribution `json:"seek_s"`
	TitleWait             client.Distribution `json:"title_wait_s"`
	// Work is nil if the encode costs are unknown, as they are for real video without a calibration.
	*Work
	// PlayedEncodeRatio is nil if Work is, or if the cluster reported no encode time.
	PlayedEncodeRatio *float64               `json:"played_encode_ratio"`
	SlotSeconds       client.ByTier[float64] `json:"slot_time_s,omitzero"`
	// EncodedCostSeconds is the reference cost of the segments that became ready, and SlotTimeRatio is SlotSeconds over it.
	EncodedCostSeconds float64 `json:"encoded_cost_s,omitempty"`
	SlotTimeRatio      float64 `json:"slot_time_ratio,omitempty"`
	// PlayedCostSeconds is the reference cost of the segments that were played.
	PlayedCostSeconds float64 `json:"played_cost_s,omitempty"`
	// PlayedLoad is the part of that cost in the scored period, over all slot time.
	PlayedLoad float64 `json:"played_load,omitempty"`
	// FetchedSourceBytes is the source of the segments that viewers fetched, and ReadRatio is Cluster.SourceReadBytes over it.
	FetchedSourceBytes float64 `json:"fetched_source_bytes,omitempty"`
	ReadRatio          float64 `json:"read_ratio,omitempty"`

	ViewerCount int `json:"viewer_count"`
	WorkerSlots int `json:"worker_slots"`

	// AuditedCount is the number of the ReadyCount ready segments that an audit has received.
	ReadyCount   int `json:"ready_count,omitempty"`
	AuditedCount int `json:"audited_count,omitempty"`

	ViolationCount  int64               `json:"violation_count"`
	Violations      []string            `json:"violations,omitempty"`
	ErrorCounts     map[string]int64    `json:"error_counts,omitempty"`
	BusyWindowCount int64               `json:"busy_window_count"`
	DownloadedCount int                 `json:"downloaded_count,omitempty"`
	GeneratorLag    client.Distribution `json:"generator_lag_s,omitzero"`
	Failover        string              `json:"failover,omitempty"`

	SlowestWaits []SlowWait `json:"slowest_waits"`
	Intervals    []Interval `json:"intervals"`
}

// Experience summarizes Counters.
type Experience struct {
	MustWait           client.Distribution `json:"must_wait_s"`
	ColdMustWait       client.Distribution `json:"cold_must_wait_s"`
	ColdSeekWait       client.Distribution `json:"cold_seek_wait_s"`
	AdmittedSeekWait   client.Distribution `json:"admitted_seek_wait_s"`
	MustLateCount      int64               `json:"must_late_count"`
	AbandonedCount     int64               `json:"abandoned_count"`
	RebufferRatio      float64             `json:"rebuffer_ratio"`
	StalledViewerCount int                 `json:"stalled_viewer_count"`
}

// Work summarizes MustWork.
type Work struct {
	Load                 float64             `json:"load"`
	PeakLoad             float64             `json:"peak_load"`
	BurstOverloadSeconds float64             `json:"burst_overload_s"`
	LongestJobSeconds    float64             `json:"longest_job_s"`
	EncodeTime           client.Distribution `json:"encode_time_s"`
}

// Interval describes IntervalLength of the run.
type Interval struct {
	StartSeconds          float64 `json:"start_s"`
	Load                  float64 `json:"load"`
	PlayedLoad            float64 `json:"played_load"`
	BurstOverloadSeconds  float64 `json:"burst_overload_s"`
	LateOutsideBurstCount int64   `json:"late_outside_burst_count"`
	Experience
}

// Summarize returns the report fields of the counters.
func (c *Counters) Summarize() Experience {
	return Experience{
		MustWait: c.MustWait.Summarize(), ColdMustWait: c.ColdMustWait.Summarize(), ColdSeekWait: c.ColdSeekWait.Summarize(),
		MustLateCount: c.LateCount, AbandonedCount: c.AbandonedCount, AdmittedSeekWait: c.AdmittedSeekWait.Summarize(),
		RebufferRatio: computeRatio(c.StallTime, c.StallTime+c.PlayTime), StalledViewerCount: len(c.StallTimeByViewer),
	}
}

// Summarize returns the report fields of the must work.
func (w *MustWork) Summarize() *Work {
	return &Work{
		Load: w.ComputeMeanLoad(), PeakLoad: w.ComputePeakLoad(), LongestJobSeconds: w.longestJob.Seconds(),
		BurstOverloadSeconds: w.ComputeBurstOverload().Seconds(), EncodeTime: w.EncodeTime.Summarize(),
	}
}

// Build returns the report of one replay of replayed.
func Build(replayed *trace.Trace, measured *Measurements) *Report {
	encodeTime := measured.Cluster.EncodeTime
	report := &Report{
		SlotSeconds: client.ByTier[float64]{
			Must: encodeTime[demand.Must].Seconds(), Soon: encodeTime[demand.Soon].Seconds(),
			Background: encodeTime[demand.Background].Seconds(),
		},
		Experience: measured.Scored.Summarize(), DownloadedCount: measured.DownloadedCount,
		ViewerCount: len(replayed.ViewerIDs),
		WorkerSlots: measured.Cluster.WorkerSlots, ViolationCount: measured.ViolationCount, Violations: measured.Violations,
		ErrorCounts: measured.ErrorCounts, BusyWindowCount: measured.BusyWindowCount, GeneratorLag: measured.GeneratorLag.Summarize(),
		UnscoredLateCount: -measured.Scored.LateCount, FetchedSourceBytes: measured.sumFetchedSourceBytes(replayed),
		TitleWait: measured.Scored.TitleWait.Summarize(), Failover: measured.Failover,
		Startup: measured.Scored.Startup.Summarize(), Seek: measured.Scored.Seek.Summarize(),
	}
	if report.FetchedSourceBytes > 0 {
		report.ReadRatio = float64(measured.Cluster.SourceReadBytes) / report.FetchedSourceBytes
	}
	report.ReadyCount, report.AuditedCount = measured.countReadySegments()
	var work *MustWork
	var overloads bursts
	if measured.Cluster.WorkerSlots > 0 && replayed.CheckCosts() == nil {
		work = ComputeMustWork(replayed, measured.Subset, measured.Cluster)
		report.Work, overloads = work.Summarize(), work.bursts
		encodedCost := measured.Cluster.sumCosts(replayed, measured.Cluster.ReadyAtEnd)
		report.EncodedCostSeconds, report.SlotTimeRatio = encodedCost.Seconds(), computeRatio(encodeTime.Sum(), encodedCost)
		playedCost := measured.ComputePlayedCost(replayed)
		if report.PlayedCostSeconds = playedCost.Seconds(); encodeTime.Sum() > 0 {
			report.PlayedEncodeRatio = new(computeRatio(playedCost, encodeTime.Sum()))
		}
	}
	report.SlowestWaits = describeWaits(replayed, measured.SlowestWaits, overloads)
	lateOutsideBurstCounts := make([]int64, len(measured.Intervals))
	for _, start := range measured.LateStarts {
		if !overloads.containsTime(start) {
			report.LateOutsideBurstCount++
			lateOutsideBurstCounts[start/IntervalLength]++
		}
	}
	for index, counters := range measured.Intervals {
		report.UnscoredLateCount += counters.LateCount
		start := time.Duration(index) * IntervalLength
		if start == replayed.Duration {
			break
		}
		interval := Interval{
			StartSeconds: start.Seconds(), Experience: counters.Summarize(), LateOutsideBurstCount: lateOutsideBurstCounts[index],
			BurstOverloadSeconds: overloads.sumDuration(start, min(start+IntervalLength, replayed.Duration)).Seconds(),
		}
		if work != nil {
			interval.Load = work.ComputeLoad(start, start+IntervalLength)
		}
		report.Intervals = append(report.Intervals, interval)
	}
	if work != nil {
		report.addPlayedLoads(replayed, measured)
	}
	return report
}

func (m *Measurements) countReadySegments() (readyCount, auditedCount int) {
	ready := m.ListReadySegments().ListSegments()
	return len(ready), len(ready) - len(slices.DeleteFunc(ready, m.Audited.Contains))
}

// sumFetchedSourceBytes counts each 2 s of a title once, however many tracks and viewers fetched it.
func (m *Measurements) sumFetchedSourceBytes(replayed *trace.Trace) (fetchedBytes float64) {
	isCounted := map[trace.SegmentID]bool{}
	for _, id := range slices.AppendSeq(m.FetchedOriginals.ListSegments(), maps.Keys(m.Versions)) {
		cost := replayed.Titles[id.TitleIndex].Cost
		if cost == nil || id.Track.IsCopied() {
			continue
		}
		if id.Track = trace.DefaultTrack; !isCounted[id] {
			isCounted[id] = true
			fetchedBytes += cost.BytesPerSecond * segment.Duration.Seconds()
		}
	}
	return fetchedBytes
}

func computeRatio(part, whole time.Duration) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}
