package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// StateInterval is the interval at which a node refreshes its state.
	StateInterval = 40 * time.Millisecond
	// These are the spans of the moving averages, in samples. The speed needs little smoothing, because its users integrate it.
	loadSpan  = float64(500*time.Millisecond) / float64(StateInterval)
	speedSpan = float64(120*time.Millisecond) / float64(StateInterval)
	// A queue that lasts fewer than minSaturatedSamples comes from a stall or a burst, and shows no capacity.
	minSaturatedSamples = int(time.Second / StateInterval)
	// After maxIngestLifetime without a queue, the estimate grows by 2% a second, so that the schedulers
	// find a higher capacity without a sudden overload. It ends at maxIngestHeadroom times the ingest.
	maxIngestLifetime = 30 * time.Second
	maxIngestGrowth   = 1 + 0.02*float64(StateInterval)/float64(time.Second)
	maxIngestHeadroom = 3
	// minWriteRate and minWriteConcurrency make the quotients of an idle node decay to zero.
	minWriteRate        = 1
	minWriteConcurrency = 1e-3
)

// loadMeter measures a storepb.NodeLoad. It derives the duration of shard writes from
// their concurrency by Little's law, so writes that never end count too. The zero value is ready.
type loadMeter struct {
	committedBytes, ingestBytes, consensusBytes atomic.Int64

	mutex                  sync.Mutex
	sampleTime, changeTime time.Time
	unfinishedCount        int
	// These sums cover the time since sampleTime.
	writeDuration          time.Duration
	writeCount, writeBytes int

	commitByteRate, ingestByteRate                                                      average.Moving
	recentIngestByteRate, consensusByteRate, writeRate, writeByteRate, writeConcurrency average.Moving

	maxIngestByteRate    float64
	saturationTime       time.Time
	saturatedSampleCount int
}

func (m *loadMeter) addUnfinishedLocked(count int) {
	now := time.Now()
	m.writeDuration += time.Duration(m.unfinishedCount) * now.Sub(m.changeTime)
	m.unfinishedCount, m.changeTime = m.unfinishedCount+count, now
}

func (m *loadMeter) startWrite() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addUnfinishedLocked(1)
}

// finishWrite takes a storedBytes of zero for a write that failed or was cancelled.
func (m *loadMeter) finishWrite(storedBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addUnfinishedLocked(-1)
	m.writeCount++
	m.writeBytes += storedBytes
}

func (m *loadMeter) updateMaxIngestLocked(queueDelay time.Duration) {
	if m.saturatedSampleCount++; queueDelay <= model.SaturationDelay {
		m.saturatedSampleCount = 0
	}
	switch ingest := m.ingestByteRate.Mean; {
	case m.saturatedSampleCount >= minSaturatedSamples:
		m.maxIngestByteRate, m.saturationTime = ingest, time.Now()
	case time.Since(m.saturationTime) < maxIngestLifetime:
		m.maxIngestByteRate = max(m.maxIngestByteRate, ingest)
	case m.maxIngestByteRate > 0 && m.maxIngestByteRate < maxIngestHeadroom*ingest:
		m.maxIngestByteRate = max(m.maxIngestByteRate*maxIngestGrowth, ingest)
	default:
		m.maxIngestByteRate = 0
	}
}

func (m *loadMeter) takeSample(queueDelay time.Duration) *storepb.NodeLoad {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addUnfinishedLocked(0)
	seconds := max(time.Since(m.sampleTime), StateInterval).Seconds()
	m.commitByteRate.AddSample(float64(m.committedBytes.Swap(0))/seconds, loadSpan)
	ingestByteRate := float64(m.ingestBytes.Swap(0)) / seconds
	m.ingestByteRate.AddSample(ingestByteRate, loadSpan)
	m.recentIngestByteRate.AddSample(ingestByteRate, speedSpan)
	m.consensusByteRate.AddSample(float64(m.consensusBytes.Swap(0))/seconds, speedSpan)
	m.writeRate.AddSample(float64(m.writeCount)/seconds, speedSpan)
	m.writeByteRate.AddSample(float64(m.writeBytes)/seconds, speedSpan)
	m.writeConcurrency.AddSample(m.writeDuration.Seconds()/seconds, speedSpan)
	m.sampleTime, m.writeDuration, m.writeCount, m.writeBytes = time.Now(), 0, 0, 0
	m.updateMaxIngestLocked(queueDelay)
	// The current count ends the effect of a stall as soon as the node has caught up.
	writeConcurrency := min(m.writeConcurrency.Mean, float64(m.unfinishedCount))
	// Under processor sharing, the speed of one write equals the spare capacity.
	spareByteRate := m.writeByteRate.Mean / max(m.writeConcurrency.Mean, minWriteConcurrency)
	return &storepb.NodeLoad{
		CommittedBytesPerSecond: float32(m.commitByteRate.Mean),
		IngestBytesPerSecond:    float32(m.ingestByteRate.Mean),
		MaxIngestBytesPerSecond: float32(m.maxIngestByteRate),
		SpeedBytesPerSecond:     float32(m.recentIngestByteRate.Mean + spareByteRate),
		ConsensusBytesPerSecond: float32(m.consensusByteRate.Mean),
		WriteSeconds:            float32(writeConcurrency / max(m.writeRate.Mean, minWriteRate)),
		QueueSeconds:            float32(queueDelay.Seconds()),
	}
}
