package store_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

// Links and segments are smaller than real ones, so that a run writes about 1 GB.
const (
	fleetWorkerCount        = 800
	fleetLinkBytesPerSecond = 5e6
	fleetSegmentBytes       = 100_000
	// fullDataShardCount is k with all nine nodes.
	fullDataShardCount = 5
)

// fleet is a set of simulatedWorkers whose total load can change.
type fleet struct {
	*testCluster
	workerCount int
	data        []byte
	// deferrableRatio is the share of the workers whose publishes are deferrable.
	deferrableRatio float64
	// slack, if positive, is what those publishes have instead.
	slack time.Duration
	// goodputTolerance is the error that checkOverload allows fleetPhase.goodput, but not fittedGoodput.
	goodputTolerance float64

	workers        []*simulatedWorker
	workerHosts    []*simulatedHost
	committedBytes atomic.Int64
	pendingBytes   atomic.Int64
	titleCount     int
	publishContext context.Context
	stopLoad       func()
	stopWorkers    func()

	mutex sync.Mutex
	phase fleetPhase
}

// fleetPhase describes the publishes that committed in one interval.
type fleetPhase struct {
	// fittedGoodput is the least-squares slope of the committed bytes. Unlike goodput,
	// it hardly depends on whether a batch commits just before or just after an end of the interval.
	goodput, fittedGoodput          float64
	commitTimes                     []time.Time
	urgentLatencies, slackLatencies []time.Duration
	// commitCounts is indexed by k.
	commitCounts [fullDataShardCount + 1]int
	maxHeldBytes float64
}

func (p fleetPhase) getLatency(percentile int) time.Duration {
	if len(p.urgentLatencies) == 0 {
		return workerPublishTimeout
	}
	return slices.Sorted(slices.Values(p.urgentLatencies))[(len(p.urgentLatencies)-1)*percentile/100].Round(time.Millisecond)
}

func (p fleetPhase) checkDataShardCount(t *testing.T, minCount int) {
	t.Helper()
	assert.Equal(t, make([]int, minCount), p.commitCounts[:minCount], "commits with a lower k")
}

// runFleet passes test nine nodes with limited links, and no workers yet.
func runFleet(t *testing.T, test func(*testing.T, *fleet)) {
	runInVirtualTime(t, collapseNodeCount, func(config *store.Config) { *config = store.DefaultConfig }, func(c *testCluster) {
		c.logger = slog.New(slog.DiscardHandler)
		for _, n := range c.nodes {
			n.port.host.setRate(fleetLinkBytesPerSecond)
		}
		test(c.t, &fleet{testCluster: c, workerCount: fleetWorkerCount, data: newRandomBytes(fleetSegmentBytes), stopLoad: func() {}})
	})
}

// startWorkers starts all workers at once, and does not wait for their connections.
func (f *fleet) startWorkers() {
	ctx, cancel := context.WithCancel(f.ctx)
	f.publishContext, f.workers = ctx, make([]*simulatedWorker, f.workerCount)
	for index := range f.workers {
		host := f.network.addHost()
		f.workerHosts = append(f.workerHosts, host)
		f.workers[index] = &simulatedWorker{client: f.newConfiguredClient(storeclient.Config{Transport: host.getTransport(f.ctx)})}
	}
	f.stopWorkers = func() {
		f.stopLoad()
		for _, worker := range f.workers {
			worker.client.Close()
		}
		cancel()
	}
}

// offerLoad replaces the current load with Poisson arrivals. A worker that takes no claims skips its turn.
func (f *fleet) offerLoad(bytesPerSecond float64) {
	f.stopLoad()
	ctx, cancel := context.WithCancel(f.publishContext)
	var generator sync.WaitGroup
	f.stopLoad = func() { cancel(); generator.Wait() }
	meanInterval := float64(time.Second) * float64(len(f.data)) / bytesPerSecond
	generator.Go(func() {
		for dueTime := time.Now(); wait.Sleep(ctx, time.Until(dueTime.Truncate(deliveryInterval))) == nil; f.titleCount++ {
			dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() * meanInterval))
			if index := f.titleCount % f.workerCount; f.workers[index].isTakingClaims() {
				content := storeclient.Content{Data: f.data, IsDeferrable: float64(index%10) < 10*f.deferrableRatio}
				if content.IsDeferrable && f.slack > 0 {
					content.IsDeferrable, content.Slack = false, f.slack
				}
				go f.publishSegment(f.publishContext, f.workers[index], fmt.Sprint("title-", f.titleCount), content)
			}
		}
	})
}

func (f *fleet) publishSegment(ctx context.Context, worker *simulatedWorker, titleID string, content storeclient.Content) {
	defer worker.addPublish()()
	f.pendingBytes.Add(int64(len(content.Data)))
	defer f.pendingBytes.Add(-int64(len(content.Data)))
	startTime := time.Now()
	entry, _, err := worker.client.PublishContent(ctx, newKey(titleID, 0), content)
	if ctx.Err() != nil || !assert.NoError(f.t, err) {
		return
	}
	f.committedBytes.Add(int64(entry.Size))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.phase.commitTimes = append(f.phase.commitTimes, time.Now())
	f.phase.commitCounts[entry.Placement.DataShardCount]++
	if content.Slack > 0 {
		f.phase.slackLatencies = append(f.phase.slackLatencies, time.Since(startTime))
	} else if !content.IsDeferrable {
		f.phase.urgentLatencies = append(f.phase.urgentLatencies, time.Since(startTime))
	}
}

func (f *fleet) takePhase() (phase fleetPhase) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	phase, f.phase = f.phase, fleetPhase{}
	return phase
}

func (f *fleet) measurePhase(name string, duration time.Duration) fleetPhase {
	const sampleCount = 10
	f.takePhase()
	startBytes, maxHeldBytes := f.committedBytes.Load(), 0.0
	for range sampleCount {
		time.Sleep(duration / sampleCount)
		for _, n := range f.nodes {
			maxHeldBytes = max(maxHeldBytes, n.getCounter("playhead_store_held_bytes")+n.port.host.getQueuedBytes())
		}
	}
	phase := f.takePhase()
	phase.goodput, phase.maxHeldBytes = float64(f.committedBytes.Load()-startBytes)/duration.Seconds(), maxHeldBytes
	for _, commitTime := range phase.commitTimes {
		ageRatio := time.Since(commitTime).Seconds() / duration.Seconds()
		phase.fittedGoodput += 6 * ageRatio * (1 - ageRatio) * float64(len(f.data)) / duration.Seconds()
	}
	f.t.Logf("%s: %.2f MB/s, latency p50 %v, p99 %v, max %v, commits by k %v, up to %.1f MB in a node and its link", name,
		phase.goodput/1e6, phase.getLatency(50), phase.getLatency(99), phase.getLatency(100), phase.commitCounts[1:], maxHeldBytes/1e6)
	return phase
}
