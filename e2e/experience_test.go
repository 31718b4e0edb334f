package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/report"
)

func TestViewersExperienceAgreesWithTheLoadReport(t *testing.T) {
	t.Parallel()
	cluster := startOperatorCluster(t, "--gateways", "2")
	var lines strings.Builder
	// A position at the end of a segment stalls. The pause makes each viewer report what is left.
	for _, event := range []string{
		`"at_s": 1.2, "viewer": %d, "title": "synthetic-%[1]d", "position_s": 1.999`,
		`"at_s": 4.2, "viewer": %d, "position_s": 901.999`,
		`"at_s": 7, "viewer": %d, "rate": 0`, `"at_s": 11.5, "viewer": %d, "end": "close"`,
	} {
		for viewer := range 4 {
			fmt.Fprintf(&lines, "{"+event+"}\n", viewer)
		}
	}
	tracePath := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, os.WriteFile(tracePath, []byte(lines.String()), 0o600))
	var expected report.Report
	output := runProgram(t, benchPath, "load", "--gateway", strings.Join(cluster.Gateways, ","), "--trace", tracePath)
	require.NoError(t, json.Unmarshal([]byte(output), &expected))
	require.Positive(t, expected.RebufferRatio)

	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		status, err := (&client.Client{BaseURL: cluster.Gateways[0]}).GetStatus(t.Context())
		require.NoError(collector, err)
		require.InEpsilon(collector, expected.RebufferRatio, status.Experience.RebufferRatio, 1e-3)
		require.Equal(collector, expected.Seek.Count, status.Experience.Seek.Count)
		require.InDelta(collector, expected.Seek.Max, status.Experience.Seek.Max, 1e-6)
		require.InDelta(collector, expected.Seek.P50, status.Experience.Seek.P50, 0.001+0.04*expected.Seek.P50)
		require.InDelta(collector, expected.Startup.Max, status.Experience.Startup.Max, 1e-6)
	}, startTimeout, serverPollInterval)
	startupCount, err := cluster.SumMetric(t.Context(), "gateway", "playhead_viewer_startup_seconds")
	require.NoError(t, err)
	require.EqualValues(t, expected.Startup.Count, startupCount)
	require.Regexp(t, `Viewers +start-up p50`, runProgram(t, playheadPath, "status", "--gateway", cluster.Gateways[1]))
}
