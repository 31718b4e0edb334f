package report

import (
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// referencePartCount is the number of parts into which a segment is split for the longest job.
const referencePartCount = 4

// ComputeCost returns the reference encode time of a segment of replayed: unsplit and without pre-roll.
func (c *Cluster) ComputeCost(replayed *trace.Trace, id trace.SegmentID) time.Duration {
	title := replayed.Titles[id.TitleIndex]
	if id.Track.IsCopied() {
		return 0
	} else if title.Cost == nil {
		return fake.ComputeCost(c.Encoder, title.Number, id.Track, id.Index)
	}
	length := min(segment.Duration, max(title.Duration-segment.GetStart(id.Index), 0))
	return time.Duration(title.Cost.EncodeRatios[id.Track.Ordinal()] * float64(length))
}

// computeLongestPartCost returns the cost of the costliest part of a segment, with its pre-roll.
// For a real title, it assumes the part that ends the longest GOP.
func (c *Cluster) computeLongestPartCost(replayed *trace.Trace, id trace.SegmentID) (longest time.Duration) {
	title := replayed.Titles[id.TitleIndex]
	if id.Track.IsCopied() {
		return 0
	} else if title.Cost != nil {
		preroll := max(title.Cost.LongestGOP-segment.Duration/referencePartCount, 0)
		return c.ComputeCost(replayed, id)/referencePartCount + time.Duration(title.Cost.DecodeRatio*float64(preroll))
	}
	for partIndex := range referencePartCount {
		step := fake.Step{Track: id.Track, Index: id.Index, Part: segment.NewEvenPart(partIndex, referencePartCount)}
		longest = max(longest, fake.ComputeStepCost(c.Encoder, title.Number, step))
	}
	return longest
}

// sumCosts returns the cost of those segments that were not ready at the start.
func (c *Cluster) sumCosts(replayed *trace.Trace, segments trace.SegmentSet) (cost time.Duration) {
	for _, id := range segments.ListSegments() {
		if !c.ReadyAtStart.Contains(id) {
			cost += c.ComputeCost(replayed, id)
		}
	}
	return cost
}
