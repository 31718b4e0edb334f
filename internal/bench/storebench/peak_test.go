package storebench

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/wait"
)

var (
	digestRate    = flag.Int("digest-rate", 18_000, "commits each second in BenchmarkDigests")
	workerCount   = flag.Int("workers", 800, "clients in BenchmarkDigests")
	phaseDuration = flag.Duration("phase-duration", 10*time.Second, "duration of each measurement in BenchmarkDigests")
	pauseDuration = flag.Duration("pause-duration", time.Minute, "absence of a third of the nodes in BenchmarkDigests")
)

// BenchmarkDigests commits digest records as the workers of the peak do. One operation in
// readInterval reads an index page instead. Each phase logs the latencies of both.
func BenchmarkDigests(b *testing.B) {
	for _, scenario := range []string{"slow-follower", "slow-leader", "zone", "zone-with-leader"} {
		b.Run(scenario, func(b *testing.B) { runDigestScenario(b, scenario) })
	}
}

func runDigestScenario(b *testing.B, scenario string) {
	const pageCount, readInterval = 2000, 5
	c, record, page := startCluster(b), newPayload(96), newPayload(smallSize)
	clients := make([]*admin.Client, *workerCount)
	for offset := range clients {
		clients[offset] = c.newClient()
	}
	runConcurrently(b, pageCount, 32, func(number int) error { return page.publishObject(b.Context(), clients[0], number) })
	// Each title in play has a commit every 2 s.
	firstNumber, playedCount := 0, min(2**digestRate, titleCount)
	measurePhase := func(name string, duration time.Duration) {
		perSecond := *digestRate * readInterval / (readInterval - 1)
		latencies := runAtRate(b, int(duration.Seconds())*perSecond, perSecond, func(number int) error {
			worker := clients[rand.IntN(len(clients))]
			if number%readInterval == 0 {
				return page.getObject(b.Context(), worker, rand.IntN(pageCount))
			}
			number += firstNumber
			return record.publishObject(b.Context(), worker, (1+number/playedCount)*titleCount+number%playedCount)
		})
		firstNumber += len(latencies)
		var reads, commits []time.Duration
		for group := range slices.Chunk(latencies, readInterval) {
			reads, commits = append(reads, group[0]), append(commits, group[1:]...)
		}
		b.Logf("%s: commits %s; reads %s", name, describeLatencies(commits), describeLatencies(reads))
	}
	measurePhase("warm-up", *phaseDuration/2)
	startSeconds := c.sumMetric("process_cpu_seconds_total")
	measurePhase("healthy", *phaseDuration)
	commitCount := phaseDuration.Seconds() * float64(*digestRate)
	b.ReportMetric(1e6*(c.sumMetric("process_cpu_seconds_total")-startSeconds)/commitCount, "cpu-us/commit")
	b.ReportMetric(0, "ns/op")
	processes := c.listLeaderFirst()
	if scenario == "slow-follower" || scenario == "zone" {
		processes = processes[1:]
	}
	if scenario == "slow-follower" || scenario == "slow-leader" {
		go stopHalfOfTheTime(b.Context(), processes[0])
		measurePhase("onset", *phaseDuration)
		measurePhase("slow", *phaseDuration)
		b.Logf("the slow node leads: %t", c.listLeaderFirst()[0] == processes[0])
		return
	}
	for _, step := range []struct {
		name     string
		signal   syscall.Signal
		duration time.Duration
	}{{"paused", syscall.SIGSTOP, *pauseDuration}, {"returned", syscall.SIGCONT, *phaseDuration}} {
		for _, process := range processes[:*nodeCount/3] {
			require.NoError(b, process.Signal(step.signal))
		}
		measurePhase(step.name, step.duration)
	}
	measurePhase("later", *phaseDuration)
}

// listLeaderFirst returns the processes in the order of their IDs, starting at the leader.
func (c *cluster) listLeaderFirst() []*os.Process {
	status, err := c.newClient().GetStatus(c.b.Context())
	require.NoError(c.b, err)
	leader := slices.IndexFunc(status.Members, func(member client.StoreMember) bool { return member.IsLeader })
	return slices.Concat(c.processes[leader:], c.processes[:leader])
}

func stopHalfOfTheTime(ctx context.Context, process *os.Process) {
	for step := 0; wait.Sleep(ctx, 10*time.Millisecond) == nil; step++ {
		_ = process.Signal([]syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT}[step%2]) // It fails only after the process has ended.
	}
}

func describeLatencies(latencies []time.Duration) string {
	slices.Sort(latencies)
	getPercentile := func(percent int) float64 { return 1000 * latencies[(len(latencies)-1)*percent/100].Seconds() }
	return fmt.Sprintf("p50 %.1f, p90 %.1f, p99 %.1f, max %.0f ms",
		getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100))
}
