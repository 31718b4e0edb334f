package localrun

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/wait"
)

// The counters that are no metrics of a node.
const cpuSeconds, sourceRequestCount, sourceBytes = "cpu_seconds", "source_request_count", "source_bytes"

// counterKey names the sum of a counter over the processes of a role.
type counterKey struct{ role, name string }

// Result holds the report of the viewers, and the increase of all counters from the start of the trace to its end.
type Result struct {
	*report.Report
	counters               map[counterKey]float64
	seconds, viewerSeconds float64
}

// readCPUSeconds includes the children of the process that have exited or are running, unless it is this process.
func readCPUSeconds(pid int) (seconds float64) {
	const ticksPerSecond = 100
	processes, _ := procfs.AllProcs() // Without /proc, no cluster starts.
	for _, process := range processes {
		if status, err := process.Stat(); err == nil && pid != os.Getpid() && (status.PID == pid || status.PPID == pid) {
			seconds += status.CPUTime() + float64(status.CUTime+status.CSTime)/ticksPerSecond
		} else if status.PID == pid {
			seconds += status.CPUTime()
		}
	}
	return seconds
}

// addCounters adds the current values, times sign, to counters.
func (b *benchmark) addCounters(ctx context.Context, counters map[counterKey]float64, sign float64) error {
	nodes, err := b.cluster.ListNodes("")
	if err != nil {
		return err
	}
	for _, node := range append(nodes, launcher.Node{Role: RoleTools, PID: os.Getpid()}) {
		counters[counterKey{node.Role, cpuSeconds}] += sign * readCPUSeconds(node.PID)
	}
	for _, node := range nodes {
		values, err := localcluster.ScrapeMetrics(ctx, node)
		if err != nil {
			return err
		}
		for name, value := range values {
			counters[counterKey{node.Role, name}] += sign * value
		}
	}
	statistics, err := objectserver.SumStatistics(ctx, []string{b.serverURL})
	counters[counterKey{RoleTools, sourceRequestCount}] += sign * float64(statistics.RequestCount)
	counters[counterKey{RoleTools, sourceBytes}] += sign * float64(statistics.ByteCount)
	return err
}

func (b *benchmark) replayTrace(ctx context.Context) (*Result, error) {
	result := &Result{counters: map[counterKey]float64{}, seconds: b.trace.Duration.Seconds()}
	if err := b.addCounters(ctx, result.counters, -1); err != nil {
		return nil, err
	}
	ended := make(chan error, 1)
	measured, err := load.Run(ctx, load.Config{
		Gateways: b.gateways, Trace: b.trace, PrefersOriginals: b.PeakLoad == 0, HashInterval: hashInterval, Logger: b.Logger,
		OnStart: func(time.Time) { // The requests with which load completes its report do not count.
			go func() { ended <- cmp.Or(wait.Sleep(ctx, b.trace.Duration), b.addCounters(ctx, result.counters, 1)) }()
		},
	})
	if err != nil {
		return nil, err
	} else if err := <-ended; err != nil {
		return nil, err
	}
	measured.Cluster.SourceReadBytes = int64(cmp.Or(result.counters[counterKey{RoleTools, sourceBytes}],
		result.counters[counterKey{launcher.RoleWorker, "playhead_source_read_bytes_total"}]))
	result.Report = report.Build(b.trace, measured)
	latestTimes := map[int]time.Duration{}
	for _, event := range b.trace.Events {
		if latest, hasStarted := latestTimes[event.ViewerIndex]; hasStarted {
			result.viewerSeconds += (event.At - latest).Seconds()
		}
		latestTimes[event.ViewerIndex] = event.At
	}
	return result, nil
}

// Print writes the costs of each role, and then one figure on each line.
func (r *Result) Print(output io.Writer) {
	getCounter := func(role, name string) float64 { return r.counters[counterKey{role, name}] }
	megabytes := getCounter(launcher.RoleGateway, "playhead_gateway_bytes_served_total") / 1e6
	fmt.Fprintf(output, "%.0f viewer-seconds, %.0f MB delivered\n%-10s %14s %11s\n",
		r.viewerSeconds, megabytes, "role", "cpu_ms_per_mb", "busy_cores")
	for _, role := range append(slices.Clone(launcher.Roles), RoleTools) {
		seconds := getCounter(role, cpuSeconds)
		fmt.Fprintf(output, "%-10s %14.2f %11.2f\n", role, 1000*seconds/megabytes, seconds/r.seconds)
	}
	printFigure := func(name string, value float64) { fmt.Fprintf(output, "%s %.3f\n", name, value) }
	printRate := func(name string, count float64) { printFigure(name+"_per_viewer_second", count/r.viewerSeconds) }
	printFigure("worker_and_gateway_cpu_ms_per_mb",
		1000*(getCounter(launcher.RoleWorker, cpuSeconds)+getCounter(launcher.RoleGateway, cpuSeconds))/megabytes)
	printFigure("read_ratio", r.ReadRatio)
	printRate("source_requests", getCounter(RoleTools, sourceRequestCount))
	printRate("commits", getCounter(launcher.RoleStore, "playhead_store_publish_seconds"))
	printRate("stored_bytes", getCounter(launcher.RoleStore, "playhead_store_shard_bytes"))
	if r.Work != nil && r.PeakLoad > 0 {
		printFigure("load", r.Load)
		printFigure("peak_load", r.PeakLoad)
		printFigure("slot_time_ratio", r.SlotTimeRatio)
	}
	printFigure("cold_must_wait_p99_s", r.ColdMustWait.P99)
	printFigure("cold_seek_wait_p50_s", r.ColdSeekWait.P50)
	printFigure("cold_seek_wait_p99_s", r.ColdSeekWait.P99)
	printFigure("rebuffer_percent", 100*r.RebufferRatio)
	printFigure("generator_lag_p99_s", r.GeneratorLag.P99)
	fmt.Fprintf(output, "must_late_count %d\nunscored_late_count %d\nviolation_count %d\nerror_counts %v\n",
		r.MustLateCount, r.UnscoredLateCount, r.ViolationCount, r.ErrorCounts)
}
