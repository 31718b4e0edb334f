package consensus_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

var (
	indexDirectory = flag.String("index-directory", "", "index that BenchmarkApply fills and BenchmarkCommit starts from")
	cacheBytes     = flag.Int64("cache-bytes", 0, "block cache of each index")
	runLength      = flag.Int("run-length", 30, "mean number of consecutive segments; 1 makes every key random")
	commitRate     = flag.Float64("commit-rate", 0, "commits per second that BenchmarkCommit offers; 0 saturates")
	syncDelay      = flag.Duration("sync-delay", 0, "time added to each disk sync")
	roundTripDelay = flag.Duration("round-trip-delay", 0, "time added to each round trip between nodes")

	benchmarkNodes = []model.NodeID{1, 2, 3, 4, 5}
)

// newKeyGenerator interleaves 50,000 viewers, each of which seeks to a random
// position in one of 3 million titles after -run-length segments on average.
func newKeyGenerator() func() segment.Key {
	playheads := make([]segment.Key, 50_000)
	return func() segment.Key {
		playhead := &playheads[rand.IntN(len(playheads))]
		if playhead.Index++; playhead.Track == 0 || rand.IntN(*runLength) == 0 {
			titleHash := segment.HashTitle(fmt.Sprint(rand.IntN(3_000_000)))
			title := segment.TitleVersion{TitleHash: titleHash, Version: segment.Version(^titleHash)}
			*playhead = title.Key(segment.Track720p, rand.Uint32N(3000))
		}
		return *playhead
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApply applies 1,000 commits per iteration to one index.
func BenchmarkApply(b *testing.B) {
	const batchLength = 1000
	config := database.Config{FS: vfs.Default, Directory: *indexDirectory, Logger: slog.Default()}
	if config.Directory == "" {
		config.Directory = b.TempDir()
	}
	opened, err := index.Open(index.Config{Config: config, CacheBytes: *cacheBytes})
	require.NoError(b, err)
	applyCommands := func(commands ...index.Command) {
		_, _, err := opened.Apply([]index.LogEntry{{Index: opened.GetState().AppliedIndex + 1, Term: 1, Commands: commands}})
		require.NoError(b, err)
	}
	for _, id := range benchmarkNodes {
		applyCommands(index.AddMember{Process: index.Process{Node: id, Nonce: 1}})
	}
	generateKey, startCPUTime, commands := newKeyGenerator(), getCPUTime(b), make([]index.Command, batchLength)
	for b.Loop() {
		for offset := range commands {
			commands[offset] = newCommit(opened.GetState(), generateKey())
		}
		applyCommands(commands...)
	}
	b.ReportMetric(float64(b.N*batchLength)/b.Elapsed().Seconds(), "commits/s")
	b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N*batchLength), "cpu-us/commit")
	b.ReportMetric(float64(opened.GetState().EntryCount), "keys")
	require.NoError(b, opened.Flush())
	require.NoError(b, opened.Close())
}

// cloneIndex hard-links the immutable tables of -index-directory, and copies its other files.
func cloneIndex(b *testing.B, nodeDirectory string) {
	destination := filepath.Join(nodeDirectory, "index", "current")
	require.NoError(b, os.MkdirAll(destination, 0o700))
	paths, err := filepath.Glob(filepath.Join(*indexDirectory, "current", "*"))
	require.NoError(b, err)
	for _, path := range paths {
		cloneFile := vfs.Copy
		if filepath.Ext(path) == ".sst" {
			cloneFile = vfs.LinkOrCopy
		}
		require.NoError(b, cloneFile(vfs.Default, path, filepath.Join(destination, filepath.Base(path))))
	}
}

func startBenchmarkCluster(b *testing.B) *cluster {
	c := newCluster(b, len(benchmarkNodes))
	c.receiveDelay = *roundTripDelay / 2
	c.configure = func(config *consensus.Config) {
		config.Logger, config.CacheBytes = slog.New(slog.DiscardHandler), *cacheBytes
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(*syncDelay)
			}
			return nil
		}))
	}
	for _, id := range benchmarkNodes {
		if *indexDirectory != "" {
			cloneIndex(b, c.getDirectory(id))
		}
	}
	if *indexDirectory == "" {
		c.createCluster(benchmarkNodes...)
	} else {
		c.startNodes(benchmarkNodes...)
		// The cloned directories have no log.
		c.waitForStatus(1, func(status consensus.Status) bool {
			for _, node := range c.nodes {
				_ = node.AcceptLoss(b.Context())
			}
			return !status.IsRecovering
		})
	}
	c.waitUntilWritable()
	return c
}

// BenchmarkCommit proposes single commits through all of 5 nodes in one process.
// With -commit-rate, latency counts from the time at which a commit was due.
func BenchmarkCommit(b *testing.B) {
	c := startBenchmarkCluster(b)
	var (
		proposals errgroup.Group
		mutex     sync.Mutex
		latencies []time.Duration
	)
	proposals.SetLimit(4096)
	generateKey, startTerm, startCPUTime, dueTime := newKeyGenerator(), c.nodes[1].GetStatus().Term, getCPUTime(b), time.Now()
	for b.Loop() {
		startTime := time.Now()
		if *commitRate > 0 {
			dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() / *commitRate * float64(time.Second)))
			startTime = dueTime
			time.Sleep(time.Until(dueTime))
		}
		node, key := c.nodes[benchmarkNodes[rand.IntN(len(benchmarkNodes))]], generateKey()
		proposals.Go(func() error {
			ctx, cancel := context.WithCancel(context.Background()) // A shared context would be one lock for all nodes.
			defer cancel()
			_, err := node.Propose(ctx, newCommit(node.GetIndex().GetState(), key))
			latency := time.Since(startTime)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, latency)
			return err
		})
	}
	require.NoError(b, proposals.Wait())
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
	b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-us/commit")
	for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(latencies[int(quantile*float64(b.N-1))].Seconds()*1000, unit)
	}
	b.ReportMetric(float64(c.nodes[1].GetStatus().Term-startTerm), "elections")
	b.ReportMetric(float64(c.nodes[1].GetIndex().GetState().EntryCount), "keys")
}

// BenchmarkRejoin measures the time until a node with an empty disk can commit.
func BenchmarkRejoin(b *testing.B) {
	c := startBenchmarkCluster(b)
	for b.Loop() {
		c.stopNodes(1)
		require.NoError(b, os.RemoveAll(c.getDirectory(1)))
		c.startNodes(1)
		_, err := c.nodes[1].Propose(b.Context())
		require.NoError(b, err)
	}
}
