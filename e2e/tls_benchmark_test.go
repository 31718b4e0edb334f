package e2e

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
)

// BenchmarkTransport replays one all-cold trace with and without mutual TLS. Run it with -benchtime 1x.
func BenchmarkTransport(b *testing.B) {
	authority := b.TempDir()
	require.NoError(b, exec.Command(playheadPath, "certs", authority).Run())
	capacity := []string{"--workers", "12", "--fake-cost", "50ms"}
	traceArguments := append([]string{"trace", "scatter", "--seconds=20", "--viewers=240"}, capacity...)
	trace, err := exec.Command(benchPath, traceArguments...).Output()
	require.NoError(b, err)
	for sizeName, segmentBytes := range map[string]string{"4KB": "4096", "real": "0"} {
		for transportName, tlsDirectory := range map[string]string{"plaintext": "", "tls": filepath.Join(authority, "node")} {
			b.Run(transportName+"/"+sizeName, func(b *testing.B) {
				for b.Loop() {
					measureTrace(b, trace, append(capacity, "--fake-segment-bytes="+segmentBytes, "--tls-dir="+tlsDirectory))
				}
			})
		}
	}
}

func measureTrace(b *testing.B, trace []byte, upArguments []string) {
	cluster, err := localcluster.Start(b.Context(), playheadPath, b.TempDir(),
		append(upArguments, "--encoder", "fake", "--worker-slots", "1")...)
	require.NoError(b, err)
	defer func() { require.NoError(b, cluster.Stop()) }()
	load := exec.Command(benchPath, "load", "--gateway", cluster.Gateways[0], "--trace", "-")
	load.Stdin = bytes.NewReader(trace)
	output, err := load.Output()
	require.NoError(b, err)
	var report struct {
		Load           float64
		ColdWait       struct{ P50, P99 float64 } `json:"cold_must_wait_s"`
		ViolationCount int                        `json:"violation_count"`
	}
	require.NoError(b, json.Unmarshal(output, &report))
	require.Zero(b, report.ViolationCount)
	encodeCount, err := cluster.SumMetric(b.Context(), launcher.RoleWorker, encodesStartedMetric)
	require.NoError(b, err)
	b.ReportMetric(encodeCount, "encodes")
	b.ReportMetric(report.Load, "load")
	b.ReportMetric(1000*report.ColdWait.P50, "cold-p50-ms")
	b.ReportMetric(1000*report.ColdWait.P99, "cold-p99-ms")
	for _, role := range launcher.Roles {
		seconds, err := cluster.SumMetric(b.Context(), role, "process_cpu_seconds_total")
		require.NoError(b, err)
		b.ReportMetric(1000*seconds/encodeCount, role+"-cpu-ms/encode")
	}
}
