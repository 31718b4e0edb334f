package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/segment"
)

const (
	kindCount = int(segment.KindSubtitles) + 1
	// profileCount counts the track kinds and the video renditions, which are learned separately.
	profileCount = kindCount + len(segment.Renditions)
	// The windows of the moving averages, in samples.
	profileWindow = 256
	titleWindow   = 8
	workerWindow  = 32
	// maxWorkerSample keeps one expensive title from marking its worker as slow.
	maxWorkerSample  = 2
	slowWorkerFactor = 1.2
	// titlePriorWeight is the weight, in samples, of the assumption that a title is average.
	titlePriorWeight = 0.5
)

// movingAverage is the mean of its first samples, and then an exponential moving average.
type movingAverage struct {
	mean        float64
	sampleCount float64
}

func (a *movingAverage) addSample(value, window float64) {
	a.sampleCount = min(a.sampleCount+1, window)
	a.mean += (value - a.mean) / a.sampleCount
}

// costModel estimates an encode time as the average of its rendition or track
// kind, multiplied by a factor for its title. Both are learned from workers' reports.
type costModel struct {
	costs, sizes [profileCount]movingAverage
}

// newCostModel returns a model with initial estimates, which the first sample replaces.
func newCostModel() costModel {
	const initialOtherCost, initialOtherBytes = 100 * time.Millisecond, 32 << 10
	var model costModel
	for profile := range kindCount {
		model.costs[profile].mean, model.sizes[profile].mean = float64(initialOtherCost), initialOtherBytes
	}
	for _, rendition := range segment.Renditions {
		profile := findProfile(rendition.Track)
		model.costs[profile].mean = float64(time.Second)
		model.sizes[profile].mean = float64(rendition.BitsPerSecond) / 8 * segment.Duration.Seconds()
	}
	return model
}

func findProfile(id segment.Track) int {
	if id.Kind() == segment.KindVideo {
		return min(kindCount+id.Ordinal(), profileCount-1)
	}
	return min(int(id.Kind()), kindCount-1)
}

func (t *title) getCostFactor(id segment.Track) *movingAverage {
	return &t.costFactors[min(int(id.Kind()), kindCount-1)]
}

func (t *track) hasCostSample() bool { return t.title.getCostFactor(t.id).sampleCount > 0 }

func (w *worker) isSlow() bool {
	return w.costFactor.sampleCount >= workerWindow/4 && w.costFactor.mean > slowWorkerFactor
}

func (m *costModel) estimateCost(estimated *track) time.Duration {
	factor := estimated.title.getCostFactor(estimated.id)
	ratio := (factor.mean*factor.sampleCount + titlePriorWeight) / (factor.sampleCount + titlePriorWeight)
	return time.Duration(m.costs[findProfile(estimated.id)].mean * ratio)
}

// recordCost learns from one encode. sampled is nil if the title is no longer known.
func (m *costModel) recordCost(sampled *title, sender *worker, id segment.Track, cost time.Duration) {
	sample, average := float64(max(cost, time.Microsecond)), &m.costs[findProfile(id)]
	average.addSample(sample, profileWindow)
	sender.costFactor.addSample(min(sample/average.mean, maxWorkerSample), workerWindow)
	if sampled != nil {
		sampled.getCostFactor(id).addSample(sample/average.mean, titleWindow)
	}
}

func (m *costModel) estimateSize(id segment.Track) float64 { return m.sizes[findProfile(id)].mean }

func (m *costModel) recordSize(id segment.Track, size int) {
	m.sizes[findProfile(id)].addSample(float64(size), profileWindow)
}
