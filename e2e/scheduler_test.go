package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
)

// schedulingFaults holds scenarios that inject one fault, require the recovery and return its duration.
var schedulingFaults = map[string]func(testing.TB) time.Duration{
	"scheduler-killed":     func(t testing.TB) time.Duration { return measureFailover(t, syscall.SIGKILL) },
	"scheduler-paused":     func(t testing.TB) time.Duration { return measureFailover(t, syscall.SIGSTOP) },
	"scheduler-terminated": func(t testing.TB) time.Duration { return measureFailover(t, syscall.SIGTERM) },
	"scheduler-restarted":  measureSchedulerRestart,
	"worker-killed":        func(t testing.TB) time.Duration { return measureInterruptedEncode(t, syscall.SIGKILL) },
	"worker-paused":        func(t testing.TB) time.Duration { return measureInterruptedEncode(t, syscall.SIGSTOP) },
	"worker-terminated":    func(t testing.TB) time.Duration { return measureInterruptedEncode(t, syscall.SIGTERM) },
}

// TestSchedulingRecovers does not run beside other clusters: its encodes need 2 s of CPU time within a request's 8 s.
func TestSchedulingRecovers(t *testing.T) {
	for name, measureRecovery := range schedulingFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			t.Log("recovery took", measureRecovery(t))
		})
	}
}

// BenchmarkSchedulingRecovery reports one recovery time for each run. Use -benchtime 1x and -count.
func BenchmarkSchedulingRecovery(b *testing.B) {
	for name, measureRecovery := range schedulingFaults {
		b.Run(name, func(b *testing.B) { b.ReportMetric(measureRecovery(b).Seconds(), "recovery-s") })
	}
}

// startOpeningFetches requests segment 0 of the given titles. The result waits for all of them.
func startOpeningFetches(t testing.TB, cluster *localcluster.Cluster, titleNumbers ...int) func() error {
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	var group errgroup.Group
	for _, number := range titleNumbers {
		request := client.SegmentRequest{URL: findSegmentPath(t, gateway, number, 0)}
		group.Go(func() error {
			_, err := gateway.GetSegment(t.Context(), request)
			return err
		})
	}
	return group.Wait
}

func measureFailover(t testing.TB, signal syscall.Signal) time.Duration {
	cluster := startCluster(t, buildFakeArguments("--fake-cost", "1ms", "--restart=false")...)
	require.NoError(t, startOpeningFetches(t, cluster, 0)())
	start := time.Now()
	require.NoError(t, cluster.SignalNode("scheduler-0", signal))
	defer resumeIfPaused(t, cluster, "scheduler-0", signal)
	require.NoError(t, startOpeningFetches(t, cluster, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)())
	return time.Since(start)
}

func resumeIfPaused(t testing.TB, cluster *localcluster.Cluster, name string, lastSignal syscall.Signal) {
	if lastSignal == syscall.SIGSTOP {
		require.NoError(t, cluster.SignalNode(name, syscall.SIGCONT))
	}
}

// measureSchedulerRestart returns the time from the restart of the only scheduler to its
// first claim. Title 0 is ready at that time and title 1 is being encoded; neither is claimed again.
func measureSchedulerRestart(t testing.TB) time.Duration {
	cluster := startCluster(t, buildFakeArguments(
		"--fake-cost", "2s", "--schedulers", "1", "--workers", "1", "--worker-slots", "4", "--restart=false")...)
	countEncodes := func() int {
		count, _ := cluster.SumMetric(t.Context(), launcher.RoleWorker, "playhead_encodes_started_total")
		return int(count)
	}
	require.NoError(t, startOpeningFetches(t, cluster, 0)())
	_, err := (&client.Client{BaseURL: cluster.Gateways[0]}).PutDemand(t.Context(), "session",
		client.Demand{Title: "synthetic-0", Rendition: "720p", Windows: []client.Window{{Tier: "must", EndSeconds: 1}}})
	require.NoError(t, err)
	waitForRunning := startOpeningFetches(t, cluster, 1)
	require.Eventually(t, func() bool { return countEncodes() >= 2 }, startTimeout, 5*time.Millisecond)
	require.NoError(t, cluster.StopNode(t.Context(), "scheduler-0", syscall.SIGKILL))
	waitForQueued, expectedCount, start := startOpeningFetches(t, cluster, 2), countEncodes()+1, time.Now()
	_, err = cluster.StartNode("scheduler-0")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return countEncodes() >= expectedCount }, startTimeout, 5*time.Millisecond)
	elapsed := time.Since(start)
	require.NoError(t, waitForRunning())
	require.NoError(t, waitForQueued())
	require.Equal(t, expectedCount, countEncodes())
	return elapsed
}

// measureInterruptedEncode signals a worker late in an encode, and returns the time from the demand to the segment.
func measureInterruptedEncode(t testing.TB, signal syscall.Signal) time.Duration {
	const signalDelay = 750 * time.Millisecond
	cluster := startCluster(t, buildFakeArguments("--fake-cost", "1s", "--workers", "2", "--restart=false")...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	start, waitForSegment := time.Now(), startOpeningFetches(t, cluster, 1)
	var holder string
	require.Eventually(t, func() bool {
		if explanation, err := gateway.ExplainPosition(t.Context(), "synthetic-1", 0); err == nil {
			for _, explained := range explanation.Segments {
				for _, held := range explained.Claims {
					holder = held.Worker
				}
			}
		}
		return holder != ""
	}, startTimeout, 5*time.Millisecond)
	time.Sleep(signalDelay - time.Since(start))
	require.NoError(t, cluster.SignalNode(holder, signal))
	defer resumeIfPaused(t, cluster, holder, signal)
	require.NoError(t, waitForSegment())
	return time.Since(start)
}
