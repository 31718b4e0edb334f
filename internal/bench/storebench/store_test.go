package storebench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	smallSize = 4096
	// audioSize and videoSize are 2 s of audio and of 720p video.
	audioSize = 32_000
	videoSize = 750_000
	// maxTotalBytes is what one run of BenchmarkThroughput publishes.
	maxTotalBytes = 2_000_000_000
)

// runMatrix runs benchmark on a new cluster for each size and design.
func runMatrix(b *testing.B, benchmark func(*testing.B, *cluster, payload)) {
	for _, size := range []int{smallSize, audioSize, videoSize} {
		for _, design := range designs {
			b.Run(fmt.Sprint(size, "/", design.name), func(b *testing.B) {
				benchmark(b, startCluster(b, design.argument), newPayload(size))
			})
		}
	}
}

// BenchmarkThroughput saturates the store with publishes, and then reads every object back.
func BenchmarkThroughput(b *testing.B) {
	runMatrix(b, func(b *testing.B, c *cluster, content payload) {
		size := len(content.data)
		count, concurrency := maxTotalBytes/size, min(2048, 48_000_000/size)
		clients := []*admin.Client{c.newClient(), c.newClient(), c.newClient(), c.newClient()}
		measure := func(name string, operation func(context.Context, *admin.Client, int) error) time.Duration {
			startSeconds, startTime := c.sumMetric("process_cpu_seconds_total"), time.Now()
			runConcurrently(b, count, concurrency, func(number int) error {
				return operation(b.Context(), clients[number%len(clients)], number)
			})
			elapsed := time.Since(startTime)
			b.ReportMetric(float64(count)/elapsed.Seconds(), name+"/s")
			b.ReportMetric(1e6*(c.sumMetric("process_cpu_seconds_total")-startSeconds)/float64(count), "cpu-us/"+name)
			return elapsed
		}
		elapsed := measure("publish", content.publishObject)
		measure("get", content.getObject)
		shardBytes := c.sumMetric("playhead_store_shard_bytes")
		b.ReportMetric(shardBytes/1e6/elapsed.Seconds(), "disk-MB/s")
		b.ReportMetric(shardBytes/float64(count*size), "disk-bytes/byte")
		b.ReportMetric(0, "ns/op")
	})
}

// BenchmarkIdleLatency times a publish, its ready event at another client, and that client's read.
func BenchmarkIdleLatency(b *testing.B) {
	runMatrix(b, func(b *testing.B, c *cluster, content payload) {
		worker, gateway := c.newClient(), c.newClient()
		events := make(chan model.Event, 1024)
		watcher := gateway.NewWatcher(func(event model.Event) { events <- event })
		defer watcher.Close()
		watcher.Subscribe(getKey(0).Title)
		<-events
		reportLatencies(b, runConcurrently(b, 500, 1, func(number int) error {
			go func() { _ = content.publishObject(b.Context(), worker, number*titleCount) }()
			_, err := gateway.Read(b.Context(), (<-events).Entry)
			return err
		}))
	})
}

// BenchmarkWorkerFleet publishes 25,000 small objects a second from 800 clients, which leaves them nothing to batch.
func BenchmarkWorkerFleet(b *testing.B) {
	const perSecond, count = 25_000, 250_000
	c, content := startCluster(b), newPayload(smallSize)
	clients := make([]*admin.Client, 800)
	for offset := range clients {
		clients[offset] = c.newClient()
	}
	startSeconds := c.sumMetric("process_cpu_seconds_total")
	reportLatencies(b, runAtRate(b, count, perSecond, func(number int) error {
		return content.publishObject(b.Context(), clients[rand.IntN(len(clients))], number)
	}))
	b.ReportMetric(1e6*(c.sumMetric("process_cpu_seconds_total")-startSeconds)/count, "cpu-us/publish")
	b.ReportMetric(c.sumMetric("process_resident_memory_bytes")/1e6/float64(len(c.nodes)), "MB/node")
}

// BenchmarkPublishPath compares shards that the worker writes with those that a coordinator writes, below capacity.
func BenchmarkPublishPath(b *testing.B) {
	const perSecond, count = 200, 1000
	getOwnSeconds := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	for _, size := range []int{audioSize, videoSize} {
		for _, writer := range []string{"worker", "coordinator"} {
			b.Run(fmt.Sprint(size, "/", writer), func(b *testing.B) {
				c, content := startCluster(b), newPayload(size)
				c.usesCoordinator = writer == "coordinator"
				worker := c.newClient()
				storeSeconds, ownSeconds := c.sumMetric("process_cpu_seconds_total"), getOwnSeconds()
				reportLatencies(b, runAtRate(b, count, perSecond, func(number int) error {
					return content.publishObject(b.Context(), worker, number)
				}))
				b.ReportMetric(1e6*(getOwnSeconds()-ownSeconds)/count, "worker-cpu-us")
				b.ReportMetric(1e6*(c.sumMetric("process_cpu_seconds_total")-storeSeconds)/count, "store-cpu-us")
			})
		}
	}
}

// BenchmarkFailure kills, pauses or drains nodes during steady publishes of video
// segments, and then reads every object back. max-ms is the outage.
func BenchmarkFailure(b *testing.B) {
	const perSecond, count = 100, 600
	faultTolerance := (*nodeCount - 1) / 2
	for _, fault := range []struct {
		name   string
		signal syscall.Signal
		// The fault hits count nodes, starting leaderOffset nodes after the leader.
		leaderOffset, count int
	}{
		{"kill-leader-and-minority", syscall.SIGKILL, 0, faultTolerance},
		{"pause-leader-and-minority", syscall.SIGSTOP, 0, faultTolerance},
		{"pause-followers", syscall.SIGSTOP, 1, faultTolerance},
		{"drain-leader", syscall.SIGTERM, 0, 1},
	} {
		b.Run(fault.name, func(b *testing.B) {
			c, content := startCluster(b), newPayload(videoSize)
			worker := c.newClient()
			processes := c.listLeaderFirst()
			time.AfterFunc(time.Second, func() {
				for offset := range fault.count {
					_ = processes[fault.leaderOffset+offset].Signal(fault.signal)
				}
			})
			reportLatencies(b, runAtRate(b, count, perSecond, func(number int) error {
				return content.publishObject(b.Context(), worker, number)
			}))
			runConcurrently(b, count, 8, func(number int) error { return content.getObject(b.Context(), worker, number) })
			survivor, err := localcluster.ScrapeMetrics(b.Context(), c.nodes[slices.Index(c.processes, processes[len(processes)-1])])
			require.NoError(b, err)
			b.ReportMetric(survivor["playhead_store_shard_bytes"]/1e6, "MB/survivor")
		})
	}
}

// BenchmarkRepair times a publish and a read of an old segment, with all nodes
// healthy and while one node refills an empty disk.
func BenchmarkRepair(b *testing.B) {
	const oldCount, perSecond, count = 600, 100, 600
	for _, state := range []string{"healthy", "repairing"} {
		b.Run(state, func(b *testing.B) {
			c, content := startCluster(b), newPayload(videoSize)
			worker := c.newClient()
			runConcurrently(b, oldCount, 4, func(number int) error { return content.publishObject(b.Context(), worker, number) })
			if state == "repairing" {
				require.NoError(b, c.processes[0].Kill())
				_, _ = c.processes[0].Wait()
				require.NoError(b, os.RemoveAll(c.nodes[0].DataDir))
				c.startProcess(c.nodes[0])
			}
			startTime := time.Now()
			reportLatencies(b, runAtRate(b, count, perSecond, func(number int) error {
				return errors.Join(content.publishObject(b.Context(), worker, oldCount+number),
					content.getObject(b.Context(), worker, number%oldCount))
			}))
			require.NoError(b, worker.WaitHealthy(b.Context(), func(storeclient.Status) {}))
			b.ReportMetric(time.Since(startTime).Seconds(), "s-until-healthy")
		})
	}
}

// BenchmarkDisk measures the roofline: appends of 4 MiB to several files, each followed by a sync.
func BenchmarkDisk(b *testing.B) {
	for _, fileCount := range []int{1, 5, 20} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			directory, block := b.TempDir(), newPayload(4<<20).data
			blockCount, startTime := 2*maxTotalBytes/len(block)/fileCount, time.Now()
			runConcurrently(b, fileCount, fileCount, func(int) error {
				file, err := os.CreateTemp(directory, "")
				for written := 0; err == nil && written < blockCount; written++ {
					_, err = file.Write(block)
					err = errors.Join(err, file.Sync())
				}
				return errors.Join(err, file.Close())
			})
			b.ReportMetric(float64(fileCount*blockCount*len(block))/1e6/time.Since(startTime).Seconds(), "disk-MB/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
