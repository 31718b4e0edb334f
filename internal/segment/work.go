package segment

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// The unit of work is one 720p segment within a run, from 1080p H.264 at 30 frames a second and TypicalSourceBytes.
// journal/film-archive.md has the fit.
const (
	// TypicalSourceBytes is a segment at 5 Mbit/s.
	TypicalSourceBytes = 1_250_000
	// KeyframeMargin is the rounding error of SourceCost.Preroll, plus one frame.
	KeyframeMargin = 85 * time.Millisecond

	startupWork = 0.08
	// decodeWork is the part of RenditionWork that decodes.
	decodeWork = 0.45
	// A second of pre-roll costs prerollFrameWork, plus prerollByteWork in proportion to the size of its segment.
	// Above TypicalSourceBytes, their sum grows with the square root of the size.
	prerollFrameWork, prerollByteWork = 0.05, 0.115
	// The rate limit of a rendition keeps its encode from growing beyond that for a source of maxOutputBytes.
	maxOutputBytes = TypicalSourceBytes * 5 / 4
)

// RenditionWork is indexed by Track.Ordinal. 1080p is 10% above the fit, or it is late in the first burst.
var RenditionWork = [len(Renditions)]float64{0.65, 1, 1.7}

// CostFactors relates the work for a title to that for 1080p H.264 at 30 frames a second with the same SourceCosts.
// A zero factor stands for 1.
type CostFactors struct {
	Decode float32 `json:"decode"`
	// Output applies to the filters and the encoder.
	Output float32 `json:"output"`
	// PixelCounts holds the picture size of each rendition. Zero stands for that of its element of Renditions.
	PixelCounts [len(Renditions)]uint32 `json:"pixel_counts,omitzero"`
	// ShortGOPSeconds is the usual time between keyframes, or 0 if that is not less than Duration.
	ShortGOPSeconds float32 `json:"short_gop_s,omitzero"`
}

// computeOutputWork interpolates RenditionWork, without decodeWork, at the pixel count of a rendition.
// Below the lowest step it stays constant. Less would make output cheaper than pre-roll, so that no split would gain.
func (f CostFactors) computeOutputWork(ordinal int) float64 {
	getBoxPixels := func(step int) float64 { return float64(Renditions[step].Width * Renditions[step].Height) }
	pixelCount, upper := max(cmp.Or(float64(f.PixelCounts[ordinal]), getBoxPixels(ordinal)), getBoxPixels(0)), ordinal
	for upper > 0 && pixelCount <= getBoxPixels(upper-1) {
		upper--
	}
	lower := max(upper-1, 0)
	slope := (RenditionWork[lower+1] - RenditionWork[lower]) / (getBoxPixels(lower+1) - getBoxPixels(lower))
	return RenditionWork[upper] - decodeWork - slope*(getBoxPixels(upper)-min(pixelCount, getBoxPixels(upper)))
}

// FindShortGOP returns CostFactors.ShortGOPSeconds for the sorted times of all keyframes.
func FindShortGOP(keyframeTimes []time.Duration) float32 {
	var intervals []time.Duration
	for index := 1; index < len(keyframeTimes); index++ {
		intervals = append(intervals, keyframeTimes[index]-keyframeTimes[index-1])
	}
	if slices.Sort(intervals); len(intervals) == 0 || intervals[len(intervals)/2] >= Duration-KeyframeMargin {
		return 0
	}
	return float32(intervals[len(intervals)/2].Seconds())
}

// WorkModel estimates the work of video jobs. Its zero value describes a typical source.
type WorkModel struct {
	Factors CostFactors
	// Costs starts at the segment FirstIndex. MeanBytes is typical for the title.
	Costs      SourceCosts
	FirstIndex uint32
	MeanBytes  int64
}

// ComputeSizeFactor returns the work for a source segment of byteCount bytes, relative to about TypicalSourceBytes.
func ComputeSizeFactor(byteCount int64) float64 {
	return math.Sqrt(float64(byteCount)/TypicalSourceBytes + 0.05)
}

// FindCost returns typical values for a segment outside m.Costs.
func (m WorkModel) FindCost(index uint32) (cost SourceCost, isKnown bool) {
	if offset := index - m.FirstIndex; offset < m.Costs.Len() {
		return m.Costs.Get(offset), true
	}
	return SourceCost{Preroll: Duration, Bytes: TypicalSourceBytes}, false
}

// ComputeSegmentWork returns the work for all frames of a segment, without the start of its job.
func (m WorkModel) ComputeSegmentWork(track Track, index uint32) float64 {
	cost, isKnown := m.FindCost(index)
	if isKnown {
		// Sizes also follow the rate control of the source, so they vary more within a title than the work does.
		cost.Bytes = (cost.Bytes + m.MeanBytes) / 2
	}
	outputWork := m.Factors.computeOutputWork(min(track.Ordinal(), len(Renditions)-1))
	return decodeWork*float64(cmp.Or(m.Factors.Decode, 1))*ComputeSizeFactor(cost.Bytes) +
		outputWork*float64(cmp.Or(m.Factors.Output, 1))*ComputeSizeFactor(min(cost.Bytes, maxOutputBytes))
}

// computePrerollRate returns the work for a second of pre-roll within the segment at index.
func (m WorkModel) computePrerollRate(index uint32) float64 {
	cost, _ := m.FindCost(index)
	size := float64(cost.Bytes) / TypicalSourceBytes
	return (prerollFrameWork + prerollByteWork*min(size, 1)) * math.Sqrt(max(size, 1)) * float64(cmp.Or(m.Factors.Decode, 1))
}

// Preroll is what determines the work before the first frame of a job in one video segment.
type Preroll struct {
	// initialWork is that of the earlier segments, and rate that for each second of this one.
	initialWork, rate float64
	// keyframeOffset is the time of the segment's last keyframe. It is at most 0 if there is none after the start.
	keyframeOffset time.Duration
	// shortGOP, unless it is 0, is the period of keyframes, and phase the time since one at the start of the segment.
	shortGOP, phase time.Duration
}

// DescribePreroll returns the Preroll of the segment at index.
func (m WorkModel) DescribePreroll(index uint32) (described Preroll) {
	described.rate = m.computePrerollRate(index)
	if next, isKnown := m.FindCost(index + 1); isKnown {
		described.keyframeOffset = Duration - next.Preroll
	}
	cost, _ := m.FindCost(index)
	if gop := time.Duration(m.Factors.ShortGOPSeconds * float32(time.Second)); cost.Preroll <= gop+KeyframeMargin {
		described.shortGOP, described.phase = gop, cost.Preroll
	}
	for ; cost.Preroll > 0; cost.Preroll -= Duration {
		index--
		described.initialWork += m.computePrerollRate(index) * min(cost.Preroll, Duration).Seconds()
	}
	return described
}

// ComputeStartWork returns the work before the first frame of a part that starts at unit. It places a keyframe within
// the segment as late as rounding allows, because a part that starts one frame before it decodes the whole previous GOP.
func (p Preroll) ComputeStartWork(unit int) float64 {
	offset := Duration * time.Duration(unit) / PartUnits
	if elapsed := p.phase + offset - KeyframeMargin; p.shortGOP > 0 && elapsed >= p.shortGOP {
		return startupWork + p.rate*min(elapsed%p.shortGOP+KeyframeMargin, p.shortGOP).Seconds()
	} else if p.keyframeOffset > 0 && offset >= p.keyframeOffset+KeyframeMargin {
		return startupWork + p.rate*(offset-p.keyframeOffset).Seconds()
	}
	return startupWork + p.initialWork + p.rate*offset.Seconds()
}

// ComputeMaxStartWork returns the highest result of ComputeStartWork for the units up to lastUnit.
func (p Preroll) ComputeMaxStartWork(lastUnit int) (work float64) {
	for unit := range lastUnit + 1 {
		work = max(work, p.ComputeStartWork(unit))
	}
	return work
}
