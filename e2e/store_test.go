package e2e

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestPurgedTitlePlaysAgainUnderNewURLs(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments()...)
	location, gateway := "--data-dir="+cluster.DataDirectory, &client.Client{BaseURL: cluster.Gateways[0]}
	getStatus := func(path string) int { return sendRequest(t, http.MethodGet, gateway.BaseURL+path, nil).Status }
	purgedPath, keptPath := findSegmentPath(t, gateway, 7, 3), findSegmentPath(t, gateway, 8, 3)
	require.Equal(t, http.StatusOK, getStatus(purgedPath))
	require.Equal(t, http.StatusOK, getStatus(keptPath))

	require.Contains(t, runProgram(t, playheadPath, "purge", location, "--unwatched-for=1h"), "Purged 0 title versions")
	require.Regexp(t, `(?s)synthetic-7 .*would purge 1 title version:`,
		runProgram(t, playheadPath, "purge", location, "--dry-run", "synthetic-7"))
	require.Equal(t, http.StatusOK, getStatus(purgedPath))

	require.Contains(t, runProgram(t, playheadPath, "purge", location, "synthetic-7"), "Purged 1 title version:")
	require.Equal(t, http.StatusGone, getStatus(purgedPath))
	require.Equal(t, http.StatusOK, getStatus(findSegmentPath(t, gateway, 7, 3)))
	require.Equal(t, http.StatusOK, getStatus(keptPath))
}

func TestOperatorDeclaresAStoreNodeLostAndReplacesIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments("--restart=false", "--fake-segment-bytes=750000")...)
	location := "--data-dir=" + cluster.DataDirectory
	for index := range 5 {
		fetchSyntheticSegment(t, cluster, index)
	}
	require.Regexp(t, `any 1 of 3 nodes\nAt risk +0`, runProgram(t, playheadPath, "verify", location))
	require.Contains(t, runFailingProgram(t, "verify", location, "synthetic-1", "typo.mp4"), "no segment of typo.mp4")
	require.Contains(t, runFailingProgram(t, "store", "declare-lost", location, "1"), "is running")

	destroyed, err := cluster.FindNode("store-0")
	require.NoError(t, err)
	require.NoError(t, cluster.StopNode(t.Context(), destroyed.Name, syscall.SIGKILL))
	require.NoError(t, os.RemoveAll(destroyed.DataDir))
	require.Regexp(t, `At risk +[1-9]\d*\nUnreadable +0`, runFailingProgram(t, "verify", location))

	runProgram(t, playheadPath, "store", "declare-lost", location, "1")
	runProgram(t, playheadPath, "store", "wait", location)
	runProgram(t, playheadPath, "verify", location)

	replacement, err := cluster.StartNode(destroyed.Name)
	require.NoError(t, err)
	waitUntilNodeIsReady(t, replacement)
	runProgram(t, playheadPath, "store", "wait", location)
	runProgram(t, playheadPath, "verify", location)
}

func TestStoreCommandsNameAWrongArgument(t *testing.T) {
	t.Parallel()
	for arguments, expected := range map[string]string{
		"store --id 16":          "--id: node ID",
		"store --id 1 --peers 1": "is not ID=HOST:PORT",
		"store --id 1 --peers 1=127.0.0.1:0,2=127.0.0.1:0": "repeats an ID or an address",
		"store --id 1 --peers 1=127.0.0.1:0":               "--data-dir is required",
		"store --capacity much":                            "expected a size",
		"purge title":                                      "--stores or --data-dir is required",
		"purge --stores 127.0.0.1:0":                       "name at least one title",
		"purge --stores 127.0.0.1:0 ../title":              "does not name a path",
		"verify --stores 127.0.0.1:0 --sample 2":           "--sample is 2",
	} {
		require.Contains(t, runFailingProgram(t, strings.Fields(arguments)...), expected)
	}
}
