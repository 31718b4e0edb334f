package e2e

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/bench/trace"
	benchviewer "github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/localcluster"
)

var (
	saturationViewerCount  = flag.Int("saturation.viewers", 1000, "viewers that the confined node can serve")
	saturationFactor       = flag.Float64("saturation.factor", 3, "viewers during the surge, as a multiple of that")
	saturationCPUShare     = flag.Float64("saturation.cpu", 0.2, "share of one core to which the node is confined")
	saturationSegmentBytes = flag.Int("saturation.bytes", 4096, "segment size")
	saturationTitleCount   = flag.Int("saturation.titles", fake.TitleCount, "distinct titles; a few make most segments ready")
	saturationIsStock      = flag.Bool("saturation.stock", false, "use stock players with CMCD")
)

// Times within the trace, in seconds.
const (
	arrivalPeriod        = 5
	surgeStart, surgeEnd = 15, 65
	settlingTime         = 10
	saturationTraceEnd   = 85
)

// confineNode restarts a node with one thread, and stops it whenever it has used more than its share of the CPU.
func confineNode(b *testing.B, cluster *localcluster.Cluster, name string) (getCPUTime func() time.Duration) {
	const checkInterval, maxCredit = 2 * time.Millisecond, 10 * time.Millisecond
	require.NoError(b, cluster.StopNode(b.Context(), name, syscall.SIGKILL))
	b.Setenv("GOMAXPROCS", "1")
	node, err := cluster.StartNode(name)
	require.NoError(b, err)
	time.Sleep(3 * time.Second)
	getCPUTime = func() time.Duration {
		var cpuTime unix.Timespec
		_ = unix.ClockGettime(int32(^node.PID<<3|2), &cpuTime) // The ID is that of clock_getcpuclockid(3).
		return time.Duration(cpuTime.Nano())
	}
	var limiter sync.WaitGroup
	b.Cleanup(limiter.Wait)
	limiter.Go(func() {
		defer func() { _ = syscall.Kill(node.PID, syscall.SIGCONT) }()
		for allowed, checkedAt, isStopped := getCPUTime(), time.Now(), false; b.Context().Err() == nil; time.Sleep(checkInterval) {
			used, now := getCPUTime(), time.Now()
			allowed, checkedAt = min(allowed+time.Duration(float64(now.Sub(checkedAt))**saturationCPUShare), used+maxCredit), now
			if isStopped != (used > allowed) {
				isStopped = !isStopped
				_ = syscall.Kill(node.PID, map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[isStopped])
			}
		}
	})
	return getCPUTime
}

// buildSurgeTrace has half of the capacity throughout. As the surge ends, new viewers take another quarter.
func buildSurgeTrace(b *testing.B) (_ *trace.Trace, finalViewerCount int) {
	var lines []trace.Line
	random := rand.New(rand.NewPCG(1, 1))
	addViewers := func(count int, start, end float64) {
		for range count {
			id := new(float64(len(lines)))
			lines = append(lines, trace.Line{
				AtSeconds: new(start + arrivalPeriod*random.Float64()), Viewer: id, PositionSeconds: new(1000 * random.Float64()),
				Title: fake.FormatTitleID(random.IntN(*saturationTitleCount)),
			}, trace.Line{AtSeconds: new(end - random.Float64()), Viewer: id, End: trace.EndClose})
		}
	}
	capacity := *saturationViewerCount
	addViewers(capacity/2, 0, saturationTraceEnd+1)
	addViewers(int(float64(capacity)*(*saturationFactor-0.5)), surgeStart, surgeEnd+1)
	addViewers(capacity/4, surgeEnd, saturationTraceEnd+1)
	trace.SortLines(lines)
	built, err := trace.Build(lines)
	require.NoError(b, err)
	return built, capacity/2 + capacity/4
}

// BenchmarkSaturation measures delivery while one role has more viewers than its CPU can serve, and 10 s afterwards.
// The capacity is the highest -saturation.viewers that -saturation.factor 1 serves in full: see journal/saturation.md.
func BenchmarkSaturation(b *testing.B) {
	for _, role := range []string{"gateway", "scheduler"} {
		b.Run(role, func(b *testing.B) {
			b.Setenv("GOMAXPROCS", "4")
			cluster := startCluster(b, "--restart=false", "--schedulers", "1", "--encoder", "fake", "--fake-cost", "200us",
				"--workers", "4", "--worker-slots", "4", "--background-bytes-per-second", "100000",
				"--fake-segment-bytes", strconv.Itoa(*saturationSegmentBytes))
			measureSurge(b.Context(), b, cluster, confineNode(b, cluster, role+"-0"))
		})
	}
}

func measureSurge(ctx context.Context, b *testing.B, cluster *localcluster.Cluster, getCPUTime func() time.Duration) {
	gateways, err := load.NewGateways(cluster.Gateways, "")
	require.NoError(b, err)
	defer gateways.Close()
	replayed, finalViewerCount := buildSurgeTrace(b)
	var start time.Time
	var deliveredBySecond [saturationTraceEnd]atomic.Int64
	var surgeCPUTime atomic.Int64
	measurements, err := load.Run(ctx, load.Config{
		Gateways: gateways, Trace: replayed, Logger: slog.New(slog.DiscardHandler),
		Player: benchviewer.Player{IsStock: *saturationIsStock, HasCMCD: *saturationIsStock},
		OnStart: func(traceStart time.Time) {
			start = traceStart
			time.AfterFunc((surgeStart+settlingTime)*time.Second, func() { surgeCPUTime.Add(-int64(getCPUTime())) })
			time.AfterFunc(surgeEnd*time.Second, func() { surgeCPUTime.Add(int64(getCPUTime())) })
		},
		Observer: func(exchange load.Exchange) {
			second := int(exchange.End.Sub(start).Seconds())
			if exchange.Method == http.MethodGet && exchange.Err == nil && second < len(deliveredBySecond) {
				deliveredBySecond[second].Add(1)
			}
		},
	})
	require.NoError(b, err)
	require.Empty(b, measurements.Violations)
	computeRate := func(start, end int) (rate float64) {
		for second := start; second < end; second++ {
			rate += float64(deliveredBySecond[second].Load()) / float64(end-start)
		}
		return rate
	}
	var rates string
	for second := 0; second < saturationTraceEnd; second += arrivalPeriod {
		rates += fmt.Sprintf(" %.0f", computeRate(second, second+arrivalPeriod))
	}
	b.Logf("segments/s in each %d s:%s; errors: %v", arrivalPeriod, rates, measurements.ErrorCounts)
	b.ReportMetric(computeRate(surgeStart+settlingTime, surgeEnd), "surge-segments/s")
	b.ReportMetric(time.Duration(surgeCPUTime.Load()).Seconds()/(surgeEnd-surgeStart-settlingTime), "surge-cores")
	b.ReportMetric(computeRate(surgeEnd+settlingTime, saturationTraceEnd)/(float64(finalViewerCount)/2), "final/normal")
	scored := &measurements.Scored
	b.ReportMetric(scored.StallTime.Seconds()/(scored.StallTime+scored.PlayTime).Seconds(), "rebuffer-ratio")
}
