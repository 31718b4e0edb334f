package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/source/s3test"
)

// BenchmarkColdTierSeek fetches one 720p segment from each of b.N titles, 50 a second, so no cache holds a segment or a table.
// Run it with -benchtime 1000x.
func BenchmarkColdTierSeek(b *testing.B) {
	tier, arguments := b.TempDir(), []string{"--encoder", "fake", "--fake-cost", "1ms", "--workers", "1"}
	cluster := startCluster(b, arguments...)
	warmArguments := []string{"warm", "--gateway", cluster.Gateways[0], "--from", "60", "--to", "62", "--renditions", "720p"}
	var urls []string
	for b.Loop() {
		title, err := (&client.Client{BaseURL: cluster.Gateways[0]}).GetTitle(b.Context(), fmt.Sprint("synthetic-", len(urls)))
		require.NoError(b, err)
		urls, warmArguments = append(urls, title.Renditions[1].FormatSegmentURL(30)), append(warmArguments, title.ID)
	}
	runProgram(b, playheadPath, warmArguments...)
	require.NoError(b, cluster.Stop())
	moveAllSegments(b, cluster.DataDirectory, append(arguments, "--cold-tier", tier)...)
	rand.Shuffle(len(urls), func(left, right int) { urls[left], urls[right] = urls[right], urls[left] })

	for name, faultRatio := range map[string]float64{"steady": 0, "faulty": 0.02} {
		server := httptest.NewServer(objectserver.NewHandler(objectserver.Config{
			Directory: tier, Latency: 30 * time.Millisecond, RequestBytesPerSecond: 80e6, TotalBytesPerSecond: 1e9,
			FaultRatio: faultRatio, FaultDelay: time.Second,
		}))
		b.Cleanup(server.Close)
		s3test.SetEnvironment(b, server.URL)
		cluster = startClusterIn(b, cluster.DataDirectory,
			append(arguments, "--cold-tier", "s3://bucket/prefix", "--capacity", "1KB")...)
		gateway, seconds := &client.Client{BaseURL: cluster.Gateways[0]}, make([]float64, len(urls))
		var seeks sync.WaitGroup
		for offset, url := range urls {
			time.Sleep(20 * time.Millisecond)
			seeks.Go(func() {
				startTime := time.Now()
				_, err := gateway.GetSegment(b.Context(), client.SegmentRequest{URL: url})
				seconds[offset] = time.Since(startTime).Seconds()
				assert.NoError(b, err)
			})
		}
		seeks.Wait()
		readBytes, err := cluster.SumMetric(b.Context(), launcher.RoleStore, "playhead_store_cold_read_bytes_total")
		require.NoError(b, err)
		require.Greater(b, readBytes, 500e3*float64(len(urls)))
		require.NoError(b, cluster.Stop())
		slices.Sort(seconds)
		b.ReportMetric(seconds[len(seconds)/2], name+"-p50-s")
		b.ReportMetric(seconds[len(seconds)*99/100], name+"-p99-s")
	}
}
