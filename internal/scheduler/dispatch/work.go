package dispatch

import (
	"math"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// These constants are fitted to ffmpeg. Their unit is the work of one 720p segment within a run.
const (
	videoStartupWork, otherStartupWork = 0.08, 1
	prerollWorkPerSecond               = 0.14
	// typicalSourceBytes is a segment at 5 Mbit/s. Work grows with the power 0.5 of the size, and pre-roll with 0.75.
	typicalSourceBytes = 1_250_000
	// keyframeMargin is the rounding error of segment.SourceCost.Preroll, plus one frame.
	keyframeMargin = 85 * time.Millisecond
)

// renditionWork is indexed by segment.Track.Ordinal.
var renditionWork = [len(segment.Renditions)]float64{0.6, 1, 1.7}

// step is the share of a claim that ends with one segment or part.
type step struct {
	index uint32
	part  segment.Part
	// isContinuation means that the claim includes the previous segment, so the step needs no start-up or pre-roll.
	isContinuation bool
}

// findSourceCost returns what the viewer's gateway has stated about a segment, or else typical values. v may be nil.
func (v *viewer) findSourceCost(index uint32) (cost segment.SourceCost, isKnown bool) {
	if v != nil {
		if offset := index - segment.ToIndex(v.Position); offset < v.SourceCosts.Len() {
			return v.SourceCosts.Get(offset), true
		}
	}
	return segment.SourceCost{Preroll: segment.Duration, Bytes: typicalSourceBytes}, false
}

func (v *viewer) findPreroll(index uint32) (preroll time.Duration, isKnown bool) {
	source, isKnown := v.findSourceCost(index)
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
	source := describeSource(owner, planned.index)
	work := source.computeUnitWork(id) * float64(end-start)
	if !planned.isContinuation {
		work += source.computeStartWork(int(start))
	}
	return work
}

// sourceSegment is what determines the work for a video segment.
type sourceSegment struct {
	// preroll is that of the segment, and nextPreroll that of the following one.
	preroll, nextPreroll        time.Duration
	outputFactor, prerollFactor float64
}

func describeSource(owner *viewer, index uint32) sourceSegment {
	own, _ := owner.findSourceCost(index)
	next, isKnown := owner.findSourceCost(index + 1)
	if !isKnown {
		next.Preroll = own.Preroll + segment.Duration
	}
	size := float64(own.Bytes)/typicalSourceBytes + 0.05
	return sourceSegment{own.Preroll, next.Preroll, math.Sqrt(size), math.Sqrt(size * math.Sqrt(size))}
}

func (s sourceSegment) computeUnitWork(id segment.Track) float64 {
	return s.outputFactor * renditionWork[findProfile(id)-kindCount] / segment.PartUnits
}

// computeStartWork places a keyframe within the segment as late as rounding allows,
// because a part that starts one frame before it decodes the whole previous GOP.
func (s sourceSegment) computeStartWork(unit int) float64 {
	offset := segment.Duration * time.Duration(unit) / segment.PartUnits
	preroll := s.preroll + offset
	if sinceKeyframe := s.nextPreroll - segment.Duration + offset; sinceKeyframe >= keyframeMargin {
		preroll = min(preroll, sinceKeyframe)
	}
	return videoStartupWork + s.prerollFactor*prerollWorkPerSecond*preroll.Seconds()
}
