package encoder

import (
	"cmp"
	"context"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// CostEstimator is an Encoder that knows the CPU time of an encode without running it.
type CostEstimator interface {
	// EstimateCosts returns the time for each segment of job.
	EstimateCosts(job Job) []time.Duration
}

// MeasureEncodeTimes returns a record with SeekTime and SegmentTime. It encodes the costliest segment
// and the next one, at 720p or else 360p, with the Title, Manifest, File, LoadIndexPage and Suspension of job.
// getBusyTime is the clock. The time of a segment that cannot be encoded is zero.
func MeasureEncodeTimes(ctx context.Context, measured Encoder, job Job, getBusyTime func() time.Duration) segment.IndexRecord {
	first := timeEncode(ctx, measured, job, getBusyTime)
	if !first.IsSlow() {
		return first
	}
	// The first time can include the start of a process, or a moment of contention for the core.
	if second := timeEncode(ctx, measured, job, getBusyTime); second.SeekTime > 0 {
		return second
	}
	return first
}

func timeEncode(ctx context.Context, measured Encoder, job Job, getBusyTime func() time.Duration) (record segment.IndexRecord) {
	manifest := job.Manifest
	video := cmp.Or(manifest.FindTrack(segment.Track720p), manifest.FindTrack(segment.Track360p))
	if video == nil {
		return record
	}
	start := manifest.SourceCosts.FindCostliest(manifest.SegmentCount() / 2)
	job.Track, job.Tier, job.Threads = video.Track, demand.Background, 1
	job.Segments = segment.Range{Start: start, End: min(start+2, manifest.SegmentCount())}
	var times []time.Duration
	if estimator, isEstimator := measured.(CostEstimator); isEstimator {
		times = estimator.EstimateCosts(job)
	} else {
		previous := getBusyTime()
		_ = measured.Encode(ctx, job, func(uint32, []byte) error {
			current := getBusyTime()
			times, previous = append(times, current-previous), current
			return nil
		})
	}
	if len(times) > 1 {
		record.SegmentTime = min(times[0], times[1])
	}
	if len(times) > 0 {
		record.SeekTime = time.Duration(float64(times[0]) * estimateSeekShare(manifest, video.Track, start))
	}
	return record
}

// estimateSeekShare returns the work for the costliest part of the segment at index, over that for the whole segment.
func estimateSeekShare(manifest *segment.Manifest, track segment.Track, index uint32) float64 {
	model := segment.WorkModel{
		Factors: manifest.CostFactors, Costs: manifest.SourceCosts, MeanBytes: manifest.SourceCosts.ComputeMeanBytes(),
	}
	preroll, work := model.DescribePreroll(index), model.ComputeSegmentWork(track, index)
	startWork := preroll.ComputeMaxStartWork(segment.PartUnits - segment.PartUnits/segment.SeekPartCount)
	return (startWork + work/segment.SeekPartCount) / (preroll.ComputeStartWork(0) + work)
}
