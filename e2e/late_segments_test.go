package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

type lateLine struct {
	Msg, Session, Title, Worker, Path string
	DurationMilliseconds              float64            `json:"duration_ms"`
	Stages                            map[string]float64 `json:"stages_ms"`
}

// waitForLateLine returns the line of gateway-0 for the request of path.
func waitForLateLine(t *testing.T, dataDirectory, path string) (line lateLine) {
	t.Helper()
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(filepath.Join(dataDirectory, "logs", "gateway-0.log"))
		for text := range strings.Lines(string(log)) {
			if line = (lateLine{}); json.Unmarshal([]byte(text), &line) == nil && line.Path == path {
				return true
			}
		}
		return false
	}, startTimeout, serverPollInterval)
	return line
}

func TestLateSegmentsAreLoggedWithTheirWorkerAndStages(t *testing.T) {
	t.Parallel()
	source, dataDirectory := t.TempDir(), t.TempDir()
	writeNoise(t, filepath.Join(source, "film.mp4"), "-t 8 -c:v libx264 -preset ultrafast -g 20 -c:a aac")
	cluster := startClusterIn(t, dataDirectory, source, "--workers", "1", "--late-threshold", "1ns")
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	title, err := gateway.GetTitle(t.Context(), "film.mp4")
	require.NoError(t, err)

	original, encoded := title.Original.FormatSegmentURL(1), title.Renditions[0].FormatSegmentURL(1)
	for _, path := range []string{original, encoded} {
		_, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: path + "?session=viewer-7"})
		require.NoError(t, err)
	}

	for path, expectedStages := range map[string]string{
		original:              "title admission fetch send remux_queue remux_open remux_read remux remux_commit remux_transfer",
		encoded:               "title admission fetch send encode_wait store_read open encode publish",
		"/v1/titles/film.mp4": "title encode_wait open encode publish",
	} {
		line := waitForLateLine(t, dataDirectory, path)
		require.Equal(t, "film.mp4", line.Title)
		require.NotEmpty(t, line.Worker)
		for name := range strings.FieldsSeq(expectedStages) {
			require.Contains(t, line.Stages, name, path)
		}
		total := line.Stages["title"] + line.Stages["admission"] + line.Stages["fetch"] + line.Stages["send"]
		require.InDelta(t, line.DurationMilliseconds, total, 2)
	}
	line := waitForLateLine(t, dataDirectory, encoded)
	require.Equal(t, []string{"late segment", "viewer-7", "worker-0"}, []string{line.Msg, line.Session, line.Worker})
}
