package dispatch

import (
	"cmp"
	"time"

	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/segment"
)

const (
	kindCount = int(segment.KindSubtitles) + 1
	// profileCount counts the track kinds and the video renditions, which are learned separately.
	profileCount = kindCount + len(segment.Renditions)
	// The spans of the moving averages, in samples.
	profileSpan = 256
	titleSpan   = 8
	workerSpan  = 64
	// The weights, in samples, of the assumptions that a title, a worker and a rendition are average.
	titlePriorWeight, workerPriorWeight, renditionPriorWeight = 0.8, 7, 8
	// initialVideoCost is that of a slow core. Splitting too much costs an idle cluster less than splitting too little.
	initialVideoCost = 1300 * time.Millisecond
	// inputBoundSlowdown is the share by which the reads of an input-bound job lengthen an encode on the same core.
	inputBoundSlowdown = 0.35
)

// costModel estimates the time of a step as its work, which follows from the source, multiplied by
// factors for the rendition or track kind, the title and the worker. Those are learned from workers' reports.
type costModel struct {
	costs, sizes [profileCount]average.Moving
	// readTimes holds the time for which the first step of a claim waits for input, and continuedReadTimes that of the others.
	readTimes, continuedReadTimes [profileCount]average.Moving
	// remuxShare is the part of the samples' time that remuxes have taken.
	remuxShare average.Moving
	// stragglerRatio holds the samples of recordStragglers.
	stragglerRatio average.Moving
	// workerSamples keeps the mean of the workers' factors at 1.
	workerSamples average.Moving
	overrun       overrun
}

// newCostModel returns a model with initial estimates, which the first sample replaces.
func newCostModel() costModel {
	const initialOtherCost, initialOtherBytes = 50 * time.Millisecond, 32 << 10
	var model costModel
	for profile := range kindCount {
		model.costs[profile].Mean, model.sizes[profile].Mean = float64(initialOtherCost), initialOtherBytes
	}
	for _, rendition := range segment.Renditions {
		profile := findProfile(rendition.Track)
		model.costs[profile].Mean = float64(initialVideoCost)
		model.sizes[profile].Mean = float64(rendition.BitsPerSecond) / 8 * segment.Duration.Seconds()
	}
	model.costs[segment.KindVideo].Mean = float64(initialVideoCost)
	return model
}

func findProfile(id segment.Track) int {
	if id.Kind() == segment.KindVideo {
		return min(kindCount+id.Ordinal(), profileCount-1)
	}
	return min(int(id.Kind()), kindCount-1)
}

func (t *title) getCostFactor(id segment.Track) *average.Moving {
	return &t.costFactors[min(int(id.Kind()), kindCount-1)]
}

func (t *track) hasCostSample() bool { return t.title.getCostFactor(t.id).SampleCount > 0 }

// getCostFactor returns the worker's encode time relative to the average worker, for which nil stands.
func (w *worker) getCostFactor() float64 {
	if w == nil {
		return 1
	}
	sharedCount := float64(w.inputBoundCount) / float64(max(w.SlotCount, w.CoreCount, 1))
	return w.costFactor.EstimateFactor(workerPriorWeight) * (1 + inputBoundSlowdown*sharedCount)
}

func (m *costModel) estimatePartCosts(first *cursor, holder *worker) (costs partCosts) {
	model, id := first.viewer.getWorkModel(), first.track.id
	preroll := model.DescribePreroll(first.index)
	workCost, readTime := float64(m.scaleWork(first.viewer.getDurationRatio(), first.track, holder)), m.getReadTime(id, false)
	for unit := range costs.startCosts {
		costs.startCosts[unit] = readTime + time.Duration(workCost*preroll.ComputeStartWork(unit))
	}
	costs.unitCost = time.Duration(workCost * model.ComputeSegmentWork(id, first.index) / segment.PartUnits)
	return costs
}

// estimateCost returns the time that holder, which may be nil, needs for a step that owner demands.
func (m *costModel) estimateCost(owner *viewer, estimated *track, planned step, holder *worker) time.Duration {
	work := computeWork(owner, estimated.id, planned)
	return m.scaleWork(work, estimated, holder) + m.getReadTime(estimated.id, planned.isContinuation)
}

// estimateStepCost is estimateCost for the current step of held.
func (m *costModel) estimateStepCost(held *lease, holder *worker) time.Duration {
	return m.scaleWork(held.work, held.track, holder) + m.getReadTime(held.Track, held.nextIndex > held.Segments.Start)
}

func (m *costModel) getReadTime(id segment.Track, isContinuation bool) time.Duration {
	if isContinuation {
		return time.Duration(m.continuedReadTimes[findProfile(id)].Mean)
	}
	return time.Duration(m.readTimes[findProfile(id)].Mean)
}

// estimateContinuation is estimateCost for a whole segment that follows another in its claim.
func (m *costModel) estimateContinuation(owner *viewer, estimated *track, index uint32, holder *worker) time.Duration {
	return m.estimateCost(owner, estimated, step{index: index, isContinuation: true}, holder)
}

func (m *costModel) scaleWork(work float64, estimated *track, holder *worker) time.Duration {
	titleFactor := estimated.title.getCostFactor(estimated.id).EstimateFactor(titlePriorWeight)
	return time.Duration(work * m.costs[findProfile(estimated.id)].Mean * titleFactor * holder.getCostFactor())
}

// getUnitCost returns the nanoseconds for one unit of video work, over all renditions.
func (m *costModel) getUnitCost() float64 { return m.costs[segment.KindVideo].Mean }

// recordCost learns from the step that held has finished.
func (m *costModel) recordCost(held *lease, cost, readTime time.Duration) {
	if held.nextIndex == held.Segments.Start {
		m.readTimes[findProfile(held.Track)].AddSample(float64(readTime), profileSpan)
	} else {
		m.continuedReadTimes[findProfile(held.Track)].AddSample(float64(readTime), profileSpan)
	}
	sample, average := float64(max(cost, time.Microsecond))/held.work, &m.costs[findProfile(held.Track)]
	if held.Track.Kind() == segment.KindVideo && average.SampleCount == 0 {
		average.SampleCount = min(renditionPriorWeight, m.costs[segment.KindVideo].SampleCount)
	}
	average.AddSample(sample, profileSpan)
	m.remuxShare.AddSample(held.holder.remuxShare, profileSpan)
	if held.Track.Kind() == segment.KindVideo {
		m.costs[segment.KindVideo].AddSample(sample, profileSpan)
		for profile := kindCount; profile < profileCount; profile++ {
			if m.costs[profile].SampleCount == 0 {
				m.costs[profile].Mean = m.getUnitCost()
			}
		}
	}
	titleFactor, workerFactor := held.track.title.getCostFactor(held.Track), held.holder.costFactor.EstimateFactor(workerPriorWeight)
	// After the first step of a claim, the title's factor includes this worker's deviation.
	held.titleFactor = cmp.Or(held.titleFactor, titleFactor.EstimateFactor(titlePriorWeight))
	if held.Track.Kind() == segment.KindVideo {
		workerSample := sample / average.Mean / held.titleFactor
		m.workerSamples.AddSample(workerSample, profileSpan)
		held.holder.costFactor.AddSample(workerSample/m.workerSamples.Mean, workerSpan)
	}
	titleFactor.AddSample(sample/average.Mean/workerFactor, titleSpan)
}

func (m *costModel) estimateSize(id segment.Track) float64 { return m.sizes[findProfile(id)].Mean }

func (m *costModel) recordSize(id segment.Track, size int) {
	m.sizes[findProfile(id)].AddSample(float64(size), profileSpan)
}
