package store_test

import (
	"bytes"
	"context"
	"flag"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// gatewayReadCount is the number of reads that package storeview keeps in flight.
const gatewayReadCount = 256

// startGateways saturates the store with reads for duration. Only the first faultyCount gateways may see errors.
func (f *fleet) startGateways(
	gatewayCount, faultyCount int, duration time.Duration,
) (hosts []*simulatedHost, readBytes *atomic.Int64) {
	entries := make([]model.Entry, 5*collapseNodeCount)
	for index := range entries {
		var err error
		entries[index], _, err = f.client.Publish(f.ctx, newKey("popular", index), f.data, false)
		require.NoError(f.t, err)
	}
	readBytes = new(atomic.Int64)
	var readers sync.WaitGroup
	ctx, cancel := context.WithTimeout(f.ctx, duration)
	for index := range gatewayCount {
		hosts = append(hosts, f.network.addHost())
		client := f.newConfiguredClient(storeclient.Config{Transport: hosts[index].getTransport(f.ctx)})
		client.GetPool().EnableFrequentHeartbeats()
		for range gatewayReadCount {
			readers.Go(func() {
				for {
					object, err := client.Read(ctx, entries[rand.IntN(len(entries))])
					if ctx.Err() != nil || (err != nil && index < faultyCount) ||
						!assert.True(f.t, bytes.Equal(f.data, object.Data), "%v", err) {
						return
					}
					readBytes.Add(int64(len(object.Data)))
				}
			})
		}
	}
	f.t.Cleanup(func() { cancel(); readers.Wait() })
	return hosts, readBytes
}

// One gateway has a slow link, and one is paused.
func TestSaturatedLinksKeepTheirReadGoodput(t *testing.T) {
	const roofline = collapseNodeCount * fleetLinkBytesPerSecond
	runFleet(t, func(t *testing.T, f *fleet) {
		hosts, readBytes := f.startGateways(20, 2, testTimeout)
		f.workerCount = 20
		f.startWorkers()
		f.offerLoad(0.1 * fullRoofline)
		f.measurePhase("onset", time.Second)
		hosts[0].setRate(fleetLinkBytesPerSecond / 10)
		hosts[1].pauseLinks()
		f.measurePhase("fault", recoveryTimeout).checkDataShardCount(t, fullDataShardCount)
		for range 2 {
			readBytes.Store(0)
			assert.Less(t, f.measurePhase("overload", measurementInterval).getLatency(100), time.Second)
			goodput := float64(readBytes.Load()) / measurementInterval.Seconds()
			t.Logf("reads: %.2f MB/s", goodput/1e6)
			assert.GreaterOrEqual(t, goodput, minRooflineRatio*roofline)
		}
	})
}

var scaleDivisor = flag.Float64("scale-divisor", 4, "divisor of the rates and sizes of TestReadsAndRepairsCauseNoLatePublish")

// Workers publish 250 MB/s to nodes with links of 125 MB/s, or with processors that move 200 MB/s. Gateways with
// empty caches saturate the nodes with reads of the same segments, while the leader and a follower are destroyed and replaced.
func TestReadsAndRepairsCauseNoLatePublish(t *testing.T) {
	t.Parallel()
	for name, limitHost := range map[string]func(*simulatedHost){
		"links": func(host *simulatedHost) { host.setRate(125e6 / *scaleDivisor) },
		"processors": func(host *simulatedHost) {
			processor := &simulatedLink{secondsPerByte: *scaleDivisor / 200e6}
			host.setLinks(processor, processor)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, func(_ *testing.T, f *fleet) {
				for _, n := range f.nodes {
					limitHost(n.port.host)
				}
				f.workerCount, f.data = int(fleetWorkerCount / *scaleDivisor), newRandomBytes(int(750e3 / *scaleDivisor))
				f.checkReplacementDuringReads(250e6 / *scaleDivisor)
			})
		})
	}
}

func (f *fleet) checkReplacementDuringReads(bytesPerSecond float64) {
	const phaseDuration = 2 * time.Second
	checkPhase := func(name string) {
		assert.Less(f.t, f.measurePhase(name, phaseDuration).getLatency(100), maxTimelyLatency)
	}
	f.startWorkers()
	f.offerLoad(bytesPerSecond)
	_, readBytes := f.startGateways(8, 0, 3*phaseDuration)
	checkPhase("reads")
	destroyed := f.listLeaderFirst()[:2]
	killNodes(destroyed...)
	checkPhase("fault")
	destroyNodes(destroyed...)
	startNodes(destroyed...)
	checkPhase("recovery")
	checkPhase("repair")
	readGoodput := float64(readBytes.Load()) / (3 * phaseDuration.Seconds())
	repairCount := destroyed[0].getCounter("playhead_store_repairs_total")
	f.t.Logf("reads: %.2f MB/s, then %.0f repairs", readGoodput/1e6, repairCount)
	assert.Greater(f.t, readGoodput, 2*bytesPerSecond)
	assert.Positive(f.t, repairCount)
}

// The reads in flight need 13 s of the links, which exceeds the timeout for an unresponsive tier.
func TestSaturatedLinksKeepTheirColdReadGoodput(t *testing.T) {
	const nodeCount, linkBytesPerSecond, readerCount, readDuration = 3, 1e6, 400, 20 * time.Second
	runInVirtualTime(t, nodeCount, configureColdTier(t.TempDir()), func(c *testCluster) {
		entry, _, err := c.client.Publish(c.ctx, newKey("cold", 0), newRandomBytes(fleetSegmentBytes), false)
		require.NoError(c.t, err)
		c.moveEntries([]model.Entry{entry})
		entry, err = c.client.RefreshEntry(c.ctx, entry.Key)
		require.NoError(c.t, err)
		for _, n := range c.nodes {
			n.port.host.setRate(linkBytesPerSecond)
		}
		ctx, cancel := context.WithTimeout(c.ctx, readDuration)
		defer cancel()
		var readBytes atomic.Int64
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() {
				for ctx.Err() == nil {
					object, _ := c.client.Read(ctx, entry)
					readBytes.Add(int64(len(object.Data)))
				}
			})
			time.Sleep(deliveryInterval)
		}
		readers.Wait()
		assert.GreaterOrEqual(c.t, float64(readBytes.Load())/readDuration.Seconds(), 0.75*nodeCount*linkBytesPerSecond)
		startTime := time.Now()
		_, err = c.client.Read(c.ctx, entry)
		assert.NoError(c.t, err)
		assert.Less(c.t, time.Since(startTime), 3*time.Second, "abandoned reads must not delay the next")
	})
}
