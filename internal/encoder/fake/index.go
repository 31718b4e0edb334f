package fake

import (
	"context"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// indexCostRatio is profile.Settings.FakeCost over the CPU time of an index pass.
const indexCostRatio = 1000

// IndexSource implements encoder.Indexer.
func (e Encoder) IndexSource(
	ctx context.Context, title segment.TitleRef, file source.File, reportProgress func(offset int64) error,
) (result encoder.IndexResult, err error) {
	if err := reportProgress(0); err != nil {
		return result, err
	}
	result.Status = encoder.IndexOK
	err = consumeCPU(ctx, e.Settings.FakeCost/indexCostRatio, nil, func() (err error) {
		result.Probe, err = e.Probe(ctx, title, file)
		return err
	})
	return result, err
}

// EstimateCosts implements encoder.CostEstimator.
func (e Encoder) EstimateCosts(job encoder.Job) (costs []time.Duration) {
	number, err := ParseTitleID(job.Title.ID)
	for index := job.Segments.Start; index < job.Segments.End && err == nil; index++ {
		step := Step{Track: job.Track, Index: index, IsContinuation: index > job.Segments.Start}
		costs = append(costs, ComputeStepCost(e.Settings, number, step))
	}
	return costs
}
