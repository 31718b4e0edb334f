package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/localcluster"
)

// startOperatorCluster starts two fake worker slots.
func startOperatorCluster(t *testing.T, arguments ...string) *localcluster.Cluster {
	t.Helper()
	return startCluster(t, append([]string{
		"--encoder", "fake", "--fake-cost", "50ms", "--fake-segment-bytes", "4096", "--workers", "2", "--worker-slots", "1",
	}, arguments...)...)
}

func TestWarmEncodesExactlyItsRangeAtBackgroundPriority(t *testing.T) {
	t.Parallel()
	gateway := &client.Client{BaseURL: startOperatorCluster(t).Gateways[0]}
	output, err := exec.CommandContext(t.Context(), playheadPath, "warm", "--gateway", gateway.BaseURL,
		"--from", "1:01", "--to", "81", "--renditions", "360p,720p", "synthetic-1", "synthetic-2").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "44/44")
	require.NotContains(t, string(output), "\r", "a pipe gets lines, not redraws")

	for _, title := range []string{"synthetic-1", "synthetic-2"} {
		timeline, err := gateway.GetTimeline(t.Context(), title)
		require.NoError(t, err)
		require.Equal(t, []client.IndexRange{{Start: 30, End: 41}}, timeline.Tracks[0].Ready)
		require.Equal(t, []client.IndexRange{{Start: 30, End: 41}}, timeline.Tracks[1].Ready)
		require.Empty(t, timeline.Tracks[2].Ready)
	}
	require.Regexp(t, `Segment 35 .*(?s:.*)720p +ready.*\n1080p +undemanded`,
		runProgram(t, playheadPath, "explain", "--gateway", gateway.BaseURL, "synthetic-1", "1:10"))

	var status client.Status
	document := runProgram(t, playheadPath, "status", "--gateway", gateway.BaseURL, "--json")
	require.NoError(t, json.Unmarshal([]byte(document), &status))
	require.Positive(t, status.EncodeTime.Background)
	require.Zero(t, status.EncodeTime.Must+status.EncodeTime.Soon)
	require.Regexp(t, `worker +2 of 2 +2\nstore +3 of 3 +3`, runProgram(t, playheadPath, "status", "--gateway", gateway.BaseURL))
}

func TestWarmTakesADirectory(t *testing.T) {
	t.Parallel()
	source := createFilmSource(t, 2*time.Second)
	require.NoError(t, os.MkdirAll(filepath.Join(source, "term 1", "week"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(source, "term 1", "notes.txt"), []byte("not video"), 0o600))
	for _, name := range []string{"term 1/a.mp4", "term 1/week/b.mp4", "term 10.mp4"} {
		require.NoError(t, os.Link(filepath.Join(source, "film.mp4"), filepath.Join(source, name)))
	}
	gatewayURL := startCluster(t, source, "--worker-slots", "2").Gateways[0]
	output, err := exec.CommandContext(t.Context(), playheadPath, "warm", "--gateway", gatewayURL, "term 1/",
		"--renditions", "720p,1080p").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "2/2")
	require.Contains(t, runFailingProgram(t, "warm", "--gateway", gatewayURL, "term 1/", "--renditions", "4k"), `"4k" is not one of`)
}

func TestExplainShowsDeadlineRankAndClaim(t *testing.T) {
	t.Parallel()
	gateway := &client.Client{BaseURL: startOperatorCluster(t, "--fake-cost", "3s").Gateways[0]}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := gateway.PutDemand(t.Context(), "viewer", client.Demand{Title: "synthetic-1", Rendition: "720p", Rate: 1})
		require.NoError(collector, err)
		require.Regexp(collector, `720p +encoding +tier must, viewers: 1; deadline .*; claimed by worker-\d`,
			runProgram(t, playheadPath, "explain", "--gateway", gateway.BaseURL, "synthetic-1", "0"))
	}, startTimeout, serverPollInterval)
	require.Regexp(t, `720p +queued +tier soon, viewers: 1; deadline in [\d.]+s; rank [1-9]\d* on \S+`,
		runProgram(t, playheadPath, "explain", "--gateway", gateway.BaseURL, "synthetic-1", "50"))
}

func TestOperatorCommandsNameAWrongArgument(t *testing.T) {
	t.Parallel()
	location := "--data-dir=" + startOperatorCluster(t).DataDirectory
	for expected, arguments := range map[string][]string{
		"Usage: playhead explain TITLE":      {"explain"},
		"title_not_found":                    {"warm", "synthetic-1", "missing"},
		`rendition "4k" is not one of`:       {"warm", "synthetic-1", "--renditions", "4k"},
		"the title lasts 1200s":              {"warm", "synthetic-0", "--from", "1h"},
		"expected a position after --from 9": {"warm", "synthetic-0", "--from", "9", "--to", "3"},
		`position "1:75" is not a time`:      {"explain", "synthetic-0", "1:75"},
		"exclude each other":                 {"status", "--gateway", "http://127.0.0.1:1"},
	} {
		require.Contains(t, runFailingProgram(t, append(arguments, location)...), expected)
	}
	require.Contains(t, runFailingProgram(t, "status", "--gateway", "8080"), `--gateway is "8080"`)
}
