package dispatch

import (
	"math"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// These constants are fitted to ffmpeg. Their unit is the work of one 720p segment within a run.
const (
	videoStartupWork, otherStartupWork = 0.08, 1
	// A second of pre-roll costs prerollFrameWork, plus prerollByteWork in proportion to the size of its segment.
	prerollFrameWork, prerollByteWork = 0.05, 0.115
	// typicalSourceBytes is a segment at 5 Mbit/s. The work for its frames grows with the square root of the size.
	typicalSourceBytes = 1_250_000
	// keyframeMargin is the rounding error of segment.SourceCost.Preroll, plus one frame.
	keyframeMargin = 85 * time.Millisecond
)

// renditionWork is indexed by segment.Track.Ordinal. 1080p is 10% above the fit, or it is late in the first burst.
var renditionWork = [len(segment.Renditions)]float64{0.65, 1, 1.7}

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
		if offset := index - demand.FindFirstSourceCost(v.Position); offset < v.SourceCosts.Len() {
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
	work := computeUnitWork(owner, id, planned.index) * float64(end-start)
	if !planned.isContinuation {
		work += describePreroll(owner, planned.index).computeStartWork(int(start))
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

// getMeanSourceBytes returns the mean size of the segments that were first stated for the viewer's title.
func (v *viewer) getMeanSourceBytes() int64 {
	if count := v.SourceCosts.Len(); v.title.meanSourceBytes == 0 {
		for offset := range count {
			v.title.meanSourceBytes += v.SourceCosts.Get(offset).Bytes
		}
		v.title.meanSourceBytes /= int64(count)
	}
	return v.title.meanSourceBytes
}

func computeUnitWork(owner *viewer, id segment.Track, index uint32) float64 {
	source, isKnown := owner.findSourceCost(index)
	if isKnown {
		// Sizes also follow the rate control of the source, so they vary more within a title than the work does.
		source.Bytes = (source.Bytes + owner.getMeanSourceBytes()) / 2
	}
	return math.Sqrt(float64(source.Bytes)/typicalSourceBytes+0.05) * renditionWork[findProfile(id)-kindCount] / segment.PartUnits
}

// computePrerollRate returns the work for a second of pre-roll within the segment at index.
func computePrerollRate(owner *viewer, index uint32) float64 {
	source, _ := owner.findSourceCost(index)
	return prerollFrameWork + prerollByteWork*float64(source.Bytes)/typicalSourceBytes
}

// prerollWork is what determines the work before the first frame of a job in one video segment.
type prerollWork struct {
	// initialWork is that of the earlier segments, and rate that for each second of this one.
	initialWork, rate float64
	// keyframeOffset is the time of the segment's last keyframe. It is at most 0 if there is none after the start.
	keyframeOffset time.Duration
}

func describePreroll(owner *viewer, index uint32) (described prerollWork) {
	described.rate = computePrerollRate(owner, index)
	if nextPreroll, isKnown := owner.findPreroll(index + 1); isKnown {
		described.keyframeOffset = segment.Duration - nextPreroll
	}
	for preroll, _ := owner.findPreroll(index); preroll > 0; preroll -= segment.Duration {
		index--
		described.initialWork += computePrerollRate(owner, index) * min(preroll, segment.Duration).Seconds()
	}
	return described
}

// computeStartWork places a keyframe within the segment as late as rounding allows,
// because a part that starts one frame before it decodes the whole previous GOP.
func (p prerollWork) computeStartWork(unit int) float64 {
	offset := segment.Duration * time.Duration(unit) / segment.PartUnits
	if p.keyframeOffset > 0 && offset >= p.keyframeOffset+keyframeMargin {
		return videoStartupWork + p.rate*(offset-p.keyframeOffset).Seconds()
	}
	return videoStartupWork + p.initialWork + p.rate*offset.Seconds()
}
