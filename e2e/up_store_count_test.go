package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
)

func TestUpCountsMembersAndNotRemovedNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments()...)
	directory := cluster.DataDirectory
	fetchSyntheticSegment(t, cluster, 0)
	require.NoError(t, cluster.Stop())
	backup := t.TempDir()
	replaceStoreDirectories(t, backup, directory)
	cluster = startClusterIn(t, directory, buildFakeArguments()...)
	require.Contains(t, runProgram(t, playheadPath, "store", "remove", "--data-dir", directory, "2"), "named store-1 (--id 2)")
	require.NoError(t, cluster.Stop())
	requireStartFailure(t, "a store of 2 nodes", directory, buildFakeArguments("--stores=1")...)
	for _, test := range []struct{ count, expected string }{
		{"3", "any 0 of 2 nodes"}, // The count from before the removal does not undo it.
		{"2", "any 0 of 2 nodes"},
		{"3", "any 1 of 3 nodes"},
	} {
		cluster = startClusterIn(t, directory, buildFakeArguments("--stores="+test.count)...)
		require.Contains(t, runProgram(t, playheadPath, "verify", "--data-dir", directory), test.expected)
		require.NoError(t, cluster.Stop())
	}
	replaceStoreDirectories(t, directory, backup)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "store-3")))
	for _, arguments := range [][]string{{"--stores=3"}, nil} {
		cluster = startClusterIn(t, directory, buildFakeArguments(arguments...)...)
		require.Contains(t, runProgram(t, playheadPath, "verify", "--data-dir", directory), "any 1 of 3 nodes", "after the restore")
		file, err := launcher.ReadClusterFile(directory)
		require.NoError(t, err)
		require.Len(t, file.ListAddresses(launcher.RoleStore), 3, "status reports a node that is no member")
		require.NoError(t, cluster.Stop())
	}
}

func TestUpReachesFifteenMembersAfterARemoval(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, buildFakeArguments()...)
	directory, expected := cluster.DataDirectory, fetchSyntheticSegment(t, cluster, 0)
	runProgram(t, playheadPath, "store", "remove", "--data-dir", directory, "2")
	require.NoError(t, cluster.Stop())
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "store-1")))
	cluster = startClusterIn(t, directory, buildFakeArguments("--stores=15")...)
	require.Contains(t, runProgram(t, playheadPath, "verify", "--data-dir", directory), "any 7 of 15 nodes")
	require.Equal(t, expected.Data, fetchSyntheticSegment(t, cluster, 0).Data)
}

func TestUpServesAfterAGrowthThatLacksSpace(t *testing.T) {
	t.Parallel()
	arguments := buildFakeArguments("--capacity=1MB", "--fake-segment-bytes=30000")
	cluster := startCluster(t, append(arguments, "--stores=2")...)
	expected := fetchSyntheticSegment(t, cluster, 0)
	title, err := (&client.Client{BaseURL: cluster.Gateways[0]}).GetTitle(t.Context(), "synthetic-1")
	require.NoError(t, err)
	for index, status := 0, 0; status != http.StatusInsufficientStorage; index++ {
		require.Less(t, index, 500, "the store is not full")
		status = sendRequest(t, http.MethodGet, cluster.Gateways[0]+title.Renditions[0].FormatSegmentURL(index), nil).Status
	}
	require.NoError(t, cluster.Stop())

	cluster = startClusterIn(t, cluster.DataDirectory, append(arguments, "--stores=3")...) // f rises from 0 to 1.
	require.Equal(t, expected.Data, fetchSyntheticSegment(t, cluster, 0).Data)
	runProgram(t, playheadPath, "purge", "--data-dir", cluster.DataDirectory, "synthetic-1")
}

func TestUpIgnoresTheAddressesInASharedConfigFile(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "playhead.yaml")
	require.NoError(t, os.WriteFile(path, []byte("stores: [127.0.0.1:1]\nschedulers: 127.0.0.1:2\nup:\n  stores: 1\n"), 0o600))
	cluster := startCluster(t, buildFakeArguments("--config", path)...)
	require.Contains(t, runProgram(t, playheadPath, "verify", "--data-dir", cluster.DataDirectory), "of 1 node")
	require.NoError(t, os.WriteFile(path, []byte("up:\n  stores: [127.0.0.1:1]\n"), 0o600))
	requireStartFailure(t, "expected one int value", t.TempDir(), buildFakeArguments("--config", path)...)
}

func TestUpRequiresTheTokensOfTheGatewaySection(t *testing.T) {
	t.Parallel()
	path, keyPath := filepath.Join(t.TempDir(), "playhead.yaml"), filepath.Join(t.TempDir(), "token.keys")
	runProgram(t, playheadPath, "keygen", "--kind", "token", keyPath)
	require.NoError(t, os.WriteFile(path, []byte("gateway:\n  token_keys: "+keyPath+"\n"), 0o600))
	cluster := startCluster(t, buildFakeArguments("--config", path, "--stores", "1")...)
	require.Equal(t, http.StatusUnauthorized, sendRequest(t, http.MethodGet, cluster.Gateways[0]+"/v1/titles", nil).Status)
}
