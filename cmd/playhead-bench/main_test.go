package main

import (
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/report"
)

func runCommand(t *testing.T, input, commandLine string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields(commandLine))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func runJSONCommand[Document any](t *testing.T, input, commandLine string) (document Document) {
	output, err := runCommand(t, input, commandLine)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(output), &document))
	return document
}

func TestInspectFindsCostThatSimulateConfirms(t *testing.T) {
	lines, err := runCommand(t, "", "trace browse --viewers 30 --seconds 60 --seed 4")
	require.NoError(t, err)
	summary := runJSONCommand[traceSummary](t, lines, "inspect --trace - --workers 8 --peak-load 0.7")
	result := runJSONCommand[report.Report](t, lines,
		"simulate --trace - --workers 4 --worker-slots 2 --fault pause:0.25:20s:30s --fake-cost "+summary.FakeCostForPeakLoad)
	require.InDelta(t, 0.7, result.PeakLoad, 0.001)
	require.Positive(t, result.ColdMustWait.Count)
	require.Zero(t, result.MustLateCount)
}

func TestDownloadToolProgressesAndMakesNoSegmentLate(t *testing.T) {
	lines, err := runCommand(t, "", "trace browse --viewers 5 --seconds 120")
	require.NoError(t, err)
	for _, mode := range []string{"none", "fresh", "persistent"} {
		result := runJSONCommand[report.Report](t, lines,
			"simulate --trace - --workers 3 --fake-cost 400ms --download 256 --download-sessions "+mode)
		require.Zero(t, result.MustLateCount, mode)
		require.Positive(t, result.DownloadedCount, mode)
	}
}

func TestBadArgumentsNameTheirCause(t *testing.T) {
	missingPath := filepath.Join(t.TempDir(), "missing", "file")
	for commandLine, expected := range map[string]string{
		"trace surf":                                                 `workload is "surf"`,
		"trace browse --viewers 0":                                   "--viewers is 0",
		"trace browse --seconds NaN":                                 "--seconds is NaN",
		"trace browse --viewers 1000000 --seconds 9999":              "--viewers times --seconds",
		"trace browse --storm-at 1h":                                 "--storm-at is 1h",
		"trace browse --peak-load 0.001":                             "one viewer already exceeds",
		"inspect --trace " + missingPath:                             missingPath,
		"inspect --trace -":                                          `title "film.mp4" has no known encode cost`,
		"simulate --trace - --workers 0":                             "--workers is 0",
		"simulate --trace - --fake-cost -1s":                         "--fake-cost is -1s",
		"simulate --trace - --policy lifo":                           `--policy is "lifo"`,
		"simulate --trace - --look-ahead 6s":                         "only to baselines",
		"simulate --trace - --policy fifo --stock":                   "--stock needs",
		"simulate --trace - --fault kill:2:1s:1s":                    `fault is "kill:2:1s:1s"`,
		"load --trace - --gateway localhost":                         `--gateway is "localhost"`,
		"load --trace - --gateway localhost --report " + missingPath: missingPath,
		"compare speed":                                              `comparison is "speed"`,
		"sweep browse --workers 0":                                   "--workers is 0",
	} {
		_, err := runCommand(t, `{"at_s": 0, "viewer": 1, "title": "film.mp4"}`, commandLine)
		require.ErrorContains(t, err, expected, commandLine)
	}
}
