package chaos

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/wait"
)

const (
	sampleInterval   = time.Second
	samplesPerScrape = 5
	// tcpEstablished is a socket state in /proc/net/tcp.
	tcpEstablished = 1
)

var sampledCounters = []string{
	"playhead_store_cold_merges_total",
	"playhead_scheduler_splits_total", "playhead_parts_started_total", "playhead_joins_started_total",
	"playhead_source_peer_failures_total", "playhead_store_cold_moved_bytes_total", "playhead_store_cold_read_bytes_total",
	"playhead_consensus_snapshots_installed_total",
}

// recordSamples records the node's resource use, and its run-queue delay, which
// tells a slow node from a machine that had no CPU for it.
func (n *node) recordSamples(ctx context.Context) {
	previousDelays := readRunQueueDelays(n.process.Load().Process.Pid)
	for count, start := 1, time.Now(); wait.Sleep(ctx, sampleInterval) == nil; count, start = count+1, time.Now() {
		sample := &history.Sample{Node: n.Name, PID: n.process.Load().Process.Pid}
		// A store node's counters are read each time, because some scenarios restart it more often than the others are scraped.
		if count%samplesPerScrape == 0 || n.Role == launcher.RoleStore {
			sample.Counters = n.scrapeMetrics(ctx)
		}
		if count%samplesPerScrape == 0 {
			sample.Gauges = maps.Clone(sample.Counters)
			maps.DeleteFunc(sample.Gauges, func(name string, _ float64) bool { return checker.GaugeTolerances[name] == 0 })
			if n.Role == launcher.RoleGateway {
				sample.ClientConnectionCount = countConnections(n.Address)
			}
		}
		maps.DeleteFunc(sample.Counters, func(name string, _ float64) bool { return !slices.Contains(sampledCounters, name) })
		delays := readRunQueueDelays(sample.PID)
		for thread, delay := range delays {
			sample.RunQueueSeconds += (delay - previousDelays[thread]).Seconds()
		}
		previousDelays = delays
		n.history.WriteEvent(history.Event{Interval: history.NewIntervalSince(start), Sample: sample})
	}
}

// countConnections returns the number of established connections from the caller's network namespace to address,
// or 0 if it is unknown. It counts the client's ends, so a socket that only the server retains is not among them.
func countConnections(address string) (count int) {
	files, err := procfs.NewFS("/proc/thread-self")
	if err != nil {
		return 0
	}
	sockets, _ := files.NetTCP() //nolint:staticcheck // The advised netlink is faster, which a few hundred sockets do not need.
	for _, socket := range sockets {
		if socket.St == tcpEstablished && fmt.Sprint(socket.RemAddr, ":", socket.RemPort) == address {
			count++
		}
	}
	return count
}

// readRunQueueDelays returns the total time for which each thread of a process was runnable but not running.
func readRunQueueDelays(pid int) map[string]time.Duration {
	delays := map[string]time.Duration{}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, path := range paths {
		var runTime, delay time.Duration
		text, _ := os.ReadFile(path)
		if _, err := fmt.Sscan(string(text), &runTime, &delay); err == nil {
			delays[path] = delay
		}
	}
	return delays
}
