package store_test

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// digestLoad has the bytes of the peak's 18,000 commits a second, in fewer commits.
type digestLoad struct {
	*testCluster
	clients     []*admin.Client
	commitCount int
}

// measurePhase commits digests, and looks up a missing key with each, which needs a read barrier. It returns the highest latency.
func (l *digestLoad) measurePhase(name string, duration time.Duration) time.Duration {
	const interval, provenanceBytes = 5 * time.Millisecond, 8500
	var operations sync.WaitGroup
	latencies := make([][3]time.Duration, duration/interval)
	content := storeclient.Content{Data: newRandomBytes(100), Provenance: newRandomBytes(provenanceBytes)}
	for step := range latencies {
		for kind := range latencies[step] {
			l.commitCount++
			client, key := l.clients[l.commitCount%len(l.clients)], newKey(fmt.Sprint("title-", l.commitCount), 0)
			operations.Go(func() {
				defer func(startTime time.Time) { latencies[step][kind] = time.Since(startTime) }(time.Now())
				if kind == 0 {
					_, err := client.Get(l.ctx, key)
					assert.ErrorIs(l.t, err, model.ErrNotFound)
				} else {
					_, _, err := client.PublishContent(l.ctx, key, content)
					assert.NoError(l.t, err)
				}
			})
		}
		time.Sleep(interval)
	}
	operations.Wait()
	var sorted []time.Duration
	for _, step := range latencies {
		sorted = append(sorted, step[:]...)
	}
	slices.Sort(sorted)
	l.t.Logf("%s: p50 %v, p90 %v, p99 %v, max %v",
		name, sorted[len(sorted)/2], sorted[len(sorted)*9/10], sorted[len(sorted)*99/100], slices.Max(sorted))
	return slices.Max(sorted)
}

func (l *digestLoad) countPublishes(nodes []*testNode) (counts []uint64) {
	for _, n := range nodes {
		families, err := n.environment.Metrics.Gather()
		assert.NoError(l.t, err)
		counts = append(counts, 0)
		for _, family := range families {
			for _, metric := range family.Metric {
				if family.GetName() == "playhead_store_publish_seconds" {
					counts[len(counts)-1] += metric.GetHistogram().GetSampleCount()
				}
			}
		}
	}
	return counts
}

func runDigestLoad(t *testing.T, test func(*testing.T, *digestLoad)) {
	runInVirtualTime(t, 9, func(config *store.Config) { *config = store.DefaultConfig }, func(c *testCluster) {
		c.logger = slog.New(slog.DiscardHandler)
		for _, n := range c.nodes {
			n.port.host.setRate(125e6)
		}
		test(c.t, &digestLoad{testCluster: c, clients: c.connectClients(10)})
	})
}

func TestCommitsOfALostZoneSpreadEvenlyAndItsReturnDelaysNone(t *testing.T) {
	const cutDuration = 12 * time.Second
	runDigestLoad(t, func(t *testing.T, l *digestLoad) {
		nodes := l.listLeaderFirst()
		l.measurePhase("healthy", time.Second)
		for _, n := range nodes[1:4] {
			n.port.host.stallLinks(cutDuration)
		}
		returnTime := time.Now().Add(cutDuration)
		l.measurePhase("onset", time.Second)
		l.measurePhase("cut", time.Until(returnTime)-time.Second)
		counts := l.countPublishes(slices.Concat(nodes[:1], nodes[4:]))
		assert.Less(t, slices.Max(counts), slices.Min(counts)*3/2, "commits of each remaining node: %v", counts)
		assert.Less(t, l.measurePhase("returned", 5*time.Second), maxNormalLatency)
		l.waitHealthy()
		before := l.countPublishes(nodes[1:4])
		l.measurePhase("normal", 2*time.Second)
		for offset, count := range l.countPublishes(nodes[1:4]) {
			assert.Greater(t, count, before[offset], "commits of a returned node")
		}
	})
}

// The follower receives two thirds of the log's rate, so it falls further behind without ever being silent.
func TestFollowerThatFallsBehindDelaysNoCommitOrLookup(t *testing.T) {
	runDigestLoad(t, func(t *testing.T, l *digestLoad) {
		l.measurePhase("healthy", time.Second)
		l.listLeaderFirst()[1].port.host.setRate(2.3e6)
		assert.Less(t, l.measurePhase("onset", 2*time.Second), maxTimelyLatency)
		assert.Less(t, l.measurePhase("slow", 2*time.Second), maxNormalLatency)
	})
}
