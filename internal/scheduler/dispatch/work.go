package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// otherStartupWork is the start of a job without video, relative to one of its segments.
const otherStartupWork = 1

var renditionWork = segment.RenditionWork

// step is the share of a claim that ends with one segment or part.
type step struct {
	index uint32
	part  segment.Part
	// isContinuation means that the claim includes the previous segment, so the step needs no start-up or pre-roll.
	isContinuation bool
}

// getWorkModel returns what the viewer's gateway has stated about the source. v may be nil.
func (v *viewer) getWorkModel() segment.WorkModel {
	if v == nil {
		return segment.WorkModel{}
	} else if v.title.meanSourceBytes == 0 {
		v.title.meanSourceBytes = v.SourceCosts.ComputeMeanBytes()
	}
	return segment.WorkModel{
		Factors: v.CostFactors, Costs: v.SourceCosts, FirstIndex: demand.FindFirstSourceCost(v.Position),
		MeanBytes: v.title.meanSourceBytes,
	}
}

func (v *viewer) findPreroll(index uint32) (preroll time.Duration, isKnown bool) {
	source, isKnown := v.getWorkModel().FindCost(index)
	return source.Preroll, isKnown
}

func computeWork(owner *viewer, id segment.Track, planned step) float64 {
	if id.Kind() != segment.KindVideo {
		if planned.isContinuation {
			return 1
		}
		return 1 + otherStartupWork
	}
	start, end := planned.part.Select(0, segment.PartUnits)
	model := owner.getWorkModel()
	work := model.ComputeSegmentWork(id, planned.index) / segment.PartUnits * float64(end-start)
	if !planned.isContinuation {
		work += model.DescribePreroll(planned.index).ComputeStartWork(int(start))
	}
	return work * owner.getDurationRatio()
}

// getDurationRatio returns the media time of the viewer's segments, relative to segment.Duration. v may be nil.
func (v *viewer) getDurationRatio() float64 {
	if v == nil || v.SegmentDuration == 0 {
		return 1
	}
	return float64(v.SegmentDuration) / float64(segment.Duration)
}
