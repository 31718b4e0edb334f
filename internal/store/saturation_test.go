package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	fullRoofline     = fullDataShardCount * fleetLinkBytesPerSecond
	overloadRatio    = 3
	normalLoadRatio  = 0.3
	minRooflineRatio = 0.85
	maxNormalLatency = 250 * time.Millisecond
	// maxTimelyLatency is what a segment at the p99 wait of 2.2 s has left of its 3 s.
	maxTimelyLatency = 800 * time.Millisecond
	// maxBufferedBytes bounds the data that a node holds or that is queued on its link. Workers hold over 100 MB.
	maxBufferedBytes = 4e6
)

// checkOverload requires minRooflineRatio of roofline, with no object below dataShardCount.
func (f *fleet) checkOverload(roofline float64, dataShardCount int) fleetPhase {
	phase := f.measurePhase("overload", measurementInterval)
	f.t.Logf("fitted goodput: %.2f MB/s", phase.fittedGoodput/1e6)
	assert.GreaterOrEqual(f.t, phase.fittedGoodput, minRooflineRatio*roofline)
	assert.GreaterOrEqual(f.t, phase.goodput, minRooflineRatio*roofline-f.goodputTolerance)
	phase.checkDataShardCount(f.t, dataShardCount)
	assert.Less(f.t, phase.maxHeldBytes, maxBufferedBytes)
	capacity := f.client.GetPublishCapacity()
	assert.True(f.t, capacity.IsLimit(), "%+v", capacity)
	assert.InEpsilon(f.t, phase.goodput, capacity.BytesPerSecond, 0.25)
	return phase
}

func (f *fleet) startOverload(roofline float64) {
	f.startWorkers()
	f.offerLoad(overloadRatio * roofline)
	f.measurePhase("onset", 2*time.Second)
}

// checkRecovery ends the excess, and requires normal service after recoveryTimeout. Until then the load is
// normalLoadRatio, or the most at which minRooflineRatio can also carry the publishes that the workers hold.
func (f *fleet) checkRecovery(roofline float64) {
	backlogSeconds := min(float64(f.pendingBytes.Load())/roofline, overloadRatio*workerMaxPublishAge.Seconds())
	loadRatio := min(normalLoadRatio, minRooflineRatio-backlogSeconds/recoveryTimeout.Seconds())
	f.t.Logf("backlog of %.1f s, load ratio %.2f", float64(f.pendingBytes.Load())/roofline, loadRatio)
	assert.NoError(f.t, f.measureRecovery(roofline, loadRatio))
}

// measureRecovery offers loadRatio for recoveryTimeout, and returns an error unless the service is normal afterwards.
func (f *fleet) measureRecovery(roofline, loadRatio float64) error {
	f.offerLoad(loadRatio * roofline)
	f.measurePhase("recovery", recoveryTimeout)
	f.offerLoad(normalLoadRatio * roofline)
	if latency := f.measurePhase("normal", 2*time.Second).getLatency(100); latency >= maxNormalLatency {
		return fmt.Errorf("a publish took %v after the recovery, expected less than %v", latency, maxNormalLatency)
	}
	if capacity := f.client.GetPublishCapacity(); capacity.IsLimit() {
		return fmt.Errorf("the store is still the limit: %+v", capacity)
	}
	if index := slices.IndexFunc(f.workers, func(worker *simulatedWorker) bool { return !worker.isTakingClaims() }); index >= 0 {
		return fmt.Errorf("worker %d takes no claims", index)
	}
	return nil
}

// These are the scenarios for which checkRecovery lowers the load below normalLoadRatio.
func TestSaturatedStoreRecoversAtNormalLoad(t *testing.T) {
	t.Parallel()
	for name, causeOverload := range map[string]func(*fleet) (roofline float64){
		"restarted workers": func(f *fleet) float64 {
			f.startOverload(fullRoofline)
			f.stopWorkers()
			f.startOverload(fullRoofline)
			f.measurePhase("overload", measurementInterval)
			return fullRoofline
		},
		"four dead nodes": func(f *fleet) float64 {
			dead := f.stopFourNodesInOverload()
			f.measurePhase("overload", measurementInterval)
			startNodes(dead...)
			return fullRoofline
		},
		"processors": func(f *fleet) float64 {
			roofline := f.startProcessorOverload()
			f.measurePhase("overload", measurementInterval)
			return roofline
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, func(t *testing.T, f *fleet) { knownbug.Report(t, f.measureRecovery(causeOverload(f), normalLoadRatio)) })
		})
	}
}

func TestSaturatedLinksKeepTheirGoodputAcrossARestartOfAllWorkers(t *testing.T) {
	runFleet(t, func(_ *testing.T, f *fleet) {
		f.startOverload(fullRoofline)
		f.stopWorkers()
		f.startOverload(fullRoofline)
		f.checkOverload(fullRoofline, fullDataShardCount)
		f.checkRecovery(fullRoofline)
	})
}

func TestSaturatedLinksServeUrgentPublishesFirst(t *testing.T) {
	runFleet(t, func(t *testing.T, f *fleet) {
		f.deferrableRatio = 0.8
		f.startOverload(fullRoofline)
		assert.Less(t, f.checkOverload(fullRoofline, fullDataShardCount).getLatency(100), time.Second)
	})
}

func TestSaturatedLinksDelayAPublishByItsSlackAndNoMore(t *testing.T) {
	runFleet(t, func(t *testing.T, f *fleet) {
		f.workerCount, f.deferrableRatio, f.slack = 100, 0.1, time.Second
		f.startWorkers()
		f.offerLoad(1.3 * fullRoofline)
		phase := f.measurePhase("overload", 4*time.Second)
		require.NotEmpty(t, phase.slackLatencies)
		assert.InDelta(t, f.slack.Seconds(), (slices.Max(phase.slackLatencies) - phase.getLatency(100)).Seconds(), 0.3)
	})
}

// Source reads can fill the links of all workers while those of the store are idle.
func TestQueuesOnTheWorkersLinksDoNotLimitTheStore(t *testing.T) {
	runFleet(t, func(t *testing.T, f *fleet) {
		f.workerCount = 100
		f.startWorkers()
		f.offerLoad(0.5 * fullRoofline)
		f.measurePhase("healthy", 2*time.Second)
		for _, host := range f.workerHosts {
			host.setLinks(&simulatedLink{latency: 130 * time.Millisecond}, &simulatedLink{})
		}
		assert.Less(t, f.measurePhase("delayed", measurementInterval).getLatency(99), 800*time.Millisecond)
		assert.Zero(t, f.client.GetPublishCapacity().BytesPerSecond)
	})
}

func TestSaturatedLinksWithOneBadNode(t *testing.T) {
	t.Parallel()
	const roofline = (fullDataShardCount - 1) * fleetLinkBytesPerSecond
	for name, injectFault := range map[string]func(*simulatedHost){
		"paused": (*simulatedHost).pauseLinks,
		"slow":   func(host *simulatedHost) { host.setRate(fleetLinkBytesPerSecond / 10) },
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, func(_ *testing.T, f *fleet) {
				f.startOverload(fullRoofline)
				injectFault(f.listLeaderFirst()[0].port.host)
				f.measurePhase("fault", warmupDuration)
				f.checkOverload(roofline, fullDataShardCount-1)
				f.checkRecovery(roofline)
			})
		})
	}
}

// With four nodes dead an election needs every vote, and each message waits in a link.
func TestSaturatedLinksDelayAnElectionByUnderASecond(t *testing.T) {
	runFleet(t, func(t *testing.T, f *fleet) {
		f.workerCount = 30
		f.startOverload(fullRoofline / 2)
		for range 4 {
			nodes := f.listLeaderFirst()
			killNodes(nodes[:4]...)
			startTime := time.Now()
			f.waitUntil(func() bool {
				leaderID := model.NodeID(nodes[4].getCounter("playhead_consensus_leader_id"))
				return slices.ContainsFunc(nodes[4:], func(n *testNode) bool { return n.config.ID == leaderID })
			}, "a survivor leads")
			t.Logf("election: %v", time.Since(startTime))
			assert.Less(t, time.Since(startTime), time.Second)
			stopNodes(nodes[:4]...)
			startNodes(nodes[:4]...)
			f.measurePhase("restart", 2*time.Second)
		}
	})
}

func (f *fleet) stopFourNodesInOverload() (dead []*testNode) {
	f.startOverload(fullRoofline)
	dead = f.listLeaderFirst()[:4]
	stopNodes(dead...)
	f.measurePhase("fault", 2*time.Second)
	return dead
}

func TestSaturatedLinksWithFourDeadNodes(t *testing.T) {
	runFleet(t, func(_ *testing.T, f *fleet) {
		dead := f.stopFourNodesInOverload()
		f.checkOverload(fleetLinkBytesPerSecond, 1)
		startNodes(dead...)
		f.checkRecovery(fullRoofline)
	})
}

// The stall exceeds every timeout, so all connections close, and then the whole backlog arrives at once.
func TestStallOfAllLinksDoesNotLowerK(t *testing.T) {
	const stallDuration = 3 * time.Second
	runFleet(t, func(t *testing.T, f *fleet) {
		f.workerCount = collapseWorkerCount
		f.startWorkers()
		f.offerLoad(0.5 * fullRoofline)
		f.measurePhase("healthy", time.Second)
		for _, n := range f.nodes {
			n.port.host.stallLinks(stallDuration)
		}
		f.measurePhase("recovery", stallDuration+recoveryTimeout/2).checkDataShardCount(t, fullDataShardCount)
		assert.Less(t, f.measurePhase("normal", time.Second).getLatency(100), maxNormalLatency)
	})
}

// startProcessorOverload models a node's cores, which pay for each packet and each byte, as one queue for both directions.
func (f *fleet) startProcessorOverload() (roofline float64) {
	// Larger segments keep the share of heartbeats and Raft messages near that of real nodes.
	const scaleFactor, secondsPerPacket = 3, 15e-6
	f.data = newRandomBytes(scaleFactor * fleetSegmentBytes)
	for _, n := range f.nodes {
		processor := &simulatedLink{secondsPerByte: 1 / (scaleFactor * fleetLinkBytesPerSecond), secondsPerPacket: secondsPerPacket}
		n.port.host.setLinks(processor, processor)
	}
	f.startOverload(scaleFactor * fullRoofline)
	return scaleFactor * fullRoofline
}

// The roofline counts only shard bytes. Packets and Raft's entries take 13.5% of the leader's queue, which is never idle.
func TestSaturatedProcessors(t *testing.T) {
	runFleet(t, func(_ *testing.T, f *fleet) {
		roofline := f.startProcessorOverload()
		// The publishes that have passed that queue and wait for their commit vary by less than this count.
		const uncommittedCountRange = 30
		f.goodputTolerance = float64(uncommittedCountRange*len(f.data)) / measurementInterval.Seconds()
		f.checkOverload(roofline, fullDataShardCount)
		f.checkRecovery(roofline)
	})
}

func TestBadFollowerIsLeftOutQuicklyAndIncludedAgain(t *testing.T) {
	runFleet(t, func(t *testing.T, f *fleet) {
		f.workerCount = 100
		f.startWorkers()
		f.offerLoad(normalLoadRatio * fullRoofline)
		f.measurePhase("healthy", 2*time.Second)
		host := f.listLeaderFirst()[1].port.host
		host.setRate(fleetLinkBytesPerSecond / 10)
		assert.Less(t, f.measurePhase("slow", 3*time.Second).getLatency(100), time.Second)
		assert.Less(t, f.measurePhase("left out", 4*time.Second).getLatency(100), maxNormalLatency)
		host.setRate(fleetLinkBytesPerSecond)
		f.measurePhase("restored", 4*time.Second)
		assert.Zero(t, f.measurePhase("included", time.Second).commitCounts[fullDataShardCount-1])
		host.pauseLinks() // The recodes of the earlier phases are still running.
		paused := f.measurePhase("paused", 3*time.Second)
		assert.Less(t, paused.getLatency(100), maxTimelyLatency)
		assert.Less(t, paused.getLatency(50), 150*time.Millisecond, "the recodes have stopped")
	})
}

// The store carries 60% of fullRoofline with the follower, and 80% without it.
func TestModeratelySlowFollowerIsLeftOutOnlyWhileItIsTheLimit(t *testing.T) {
	runFleet(t, func(t *testing.T, f *fleet) {
		f.workerCount = 30
		f.startWorkers()
		f.listLeaderFirst()[1].port.host.setRate(0.6 * fleetLinkBytesPerSecond)
		f.offerLoad(0.8 * fullRoofline)
		f.measurePhase("fault", warmupDuration)
		goodput := f.measurePhase("left out", measurementInterval).goodput
		assert.GreaterOrEqual(t, goodput, minRooflineRatio*(fullDataShardCount-1)*fleetLinkBytesPerSecond)
		f.offerLoad(normalLoadRatio * fullRoofline)
		f.measurePhase("recovery", recoveryTimeout)
		f.measurePhase("included", time.Second).checkDataShardCount(t, fullDataShardCount)
	})
}

func TestPausedNodeCausesNoLatePublish(t *testing.T) {
	t.Parallel()
	for index, name := range []string{"leader", "follower"} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, func(t *testing.T, f *fleet) {
				f.workerCount = 100
				f.startWorkers()
				f.offerLoad(normalLoadRatio * fullRoofline)
				f.measurePhase("healthy", time.Second+rand.N(time.Second))
				f.listLeaderFirst()[index].port.host.pauseLinks()
				assert.Less(t, f.measurePhase("paused", 3*time.Second).getLatency(100), maxTimelyLatency)
			})
		})
	}
}

// The leader's heartbeats and states still arrive.
func TestLeaderThatCannotReceiveCausesNoLatePublish(t *testing.T) {
	runFleet(t, func(t *testing.T, f *fleet) {
		f.workerCount = 30
		f.startWorkers()
		f.offerLoad(normalLoadRatio * fullRoofline)
		f.measurePhase("healthy", time.Second+rand.N(time.Second))
		f.listLeaderFirst()[0].port.host.setLinks(&simulatedLink{idleTime: time.Now().Add(testTimeout)}, &simulatedLink{})
		assert.Less(t, f.measurePhase("fault", 3*time.Second).getLatency(100), maxTimelyLatency)
	})
}

// One 1080p shard takes 20 ms on these links, and one whole copy 100 ms.
func TestLargeSegmentsOnSlowLinksCauseNoExclusionAndNoElection(t *testing.T) {
	const linkBytesPerSecond = 12.5e6
	runFleet(t, func(t *testing.T, f *fleet) {
		f.workerCount, f.data = 100, newRandomBytes(1_250_000)
		for _, n := range f.nodes {
			n.port.host.setRate(linkBytesPerSecond)
		}
		nodes := f.listLeaderFirst()
		term := nodes[0].getCounter("playhead_consensus_term")
		for second := range time.Duration(6) { // A virtual machine whose host is busy stalls like this.
			time.AfterFunc((second+1)*time.Second, func() { nodes[1].port.host.stallLinks(200 * time.Millisecond) })
		}
		f.startWorkers()
		f.offerLoad(0.7 * fullDataShardCount * linkBytesPerSecond)
		f.measurePhase("busy", 8*time.Second).checkDataShardCount(t, fullDataShardCount)
		stopNodes(nodes[1:5]...)
		f.measurePhase("fault", 2*time.Second)
		const minGoodput = minRooflineRatio * linkBytesPerSecond
		firstGoodput := f.measurePhase("overload", measurementInterval).goodput
		assert.GreaterOrEqual(t, firstGoodput, minGoodput)
		assert.GreaterOrEqual(t, (firstGoodput+2*f.measurePhase("overload", 2*measurementInterval).goodput)/3, minGoodput)
		assert.Equal(t, term, nodes[0].getCounter("playhead_consensus_term"))
	})
}
