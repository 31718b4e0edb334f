package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestPurgeOfADirectoryAfterARestoreDeletesItsLaterPacks(t *testing.T) {
	t.Parallel()
	const earlierName = "a/earlier.mp4"
	laterNames := []string{"a/week 2/later.mp4", "ab/later.mp4", "b/later.mp4", "c/unnamed.mp4"}
	tierDirectory, backupDirectory := filepath.Join(t.TempDir(), "tier"), t.TempDir()
	source := createLinkedSource(t, append(laterNames, earlierName)...)
	arguments := []string{source, "--worker-slots=2", "--cold-tier", tierDirectory}
	listPacks := func(name string) []string {
		pattern := fmt.Sprintf("%016x-*", segment.HashTitle(segment.EncodeTitleID(name)))
		paths, err := filepath.Glob(filepath.Join(tierDirectory, "*", "*", pattern, "*.pack"))
		require.NoError(t, err)
		return paths
	}
	copyStoreNodes := func(destination, source string) {
		for _, name := range []string{"store-0", "store-1", "store-2"} {
			require.NoError(t, os.RemoveAll(filepath.Join(destination, name)))
			runProgram(t, "cp", "-a", filepath.Join(source, name), destination)
		}
	}
	cluster := startCluster(t, arguments...)
	dataDirectory := cluster.DataDirectory
	location := "--data-dir=" + dataDirectory
	fetchCurrentSegment(t, cluster, earlierName, 0)
	require.Eventually(t, func() bool {
		records, _ := filepath.Glob(filepath.Join(dataDirectory, "store-*", "cold-location.v1"))
		return len(records) == 3 && !slices.ContainsFunc(records, func(path string) bool {
			record, _ := os.ReadFile(path)
			return len(record) == 0
		})
	}, startTimeout, serverPollInterval, "the backup has the tier")
	require.NoError(t, cluster.Stop())
	copyStoreNodes(backupDirectory, dataDirectory)

	cluster = startClusterIn(t, dataDirectory, arguments...)
	for _, name := range laterNames {
		fetchCurrentSegment(t, cluster, name, 0)
	}
	runProgram(t, playheadPath, "purge", location, "--dry-run", "--unwatched-for", time.Hour.String()) // This commits the IDs.
	require.NoError(t, cluster.Stop())
	moveAllSegments(t, dataDirectory, arguments...)
	copyStoreNodes(dataDirectory, backupDirectory)
	startClusterIn(t, dataDirectory, arguments...)

	require.Contains(t, runProgram(t, playheadPath, "purge", location, "--dry-run", "a"), "would purge 2 title versions")
	require.NotEmpty(t, listPacks("a/week 2/later.mp4"))
	runProgram(t, playheadPath, "purge", location, "a")
	require.Empty(t, listPacks("a/week 2/later.mp4"))
	require.Empty(t, listPacks(earlierName))
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "b"), "Purged 1 title version", "the index lacks all of b")
	require.Empty(t, listPacks("b/later.mp4"))

	// Like the packs of 97a6821, these name no title.
	for _, path := range listPacks("c/unnamed.mp4") {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte("unnamed"), []byte("0000000")), 0o600))
	}
	require.Contains(t, runFailingProgram(t, "purge", location, "a"), "--unnamed-packs")
	runProgram(t, playheadPath, "purge", location, earlierName)
	require.NotEmpty(t, listPacks("c/unnamed.mp4"))
	require.Contains(t, runProgram(t, playheadPath, "purge", location, "--unnamed-packs", "a"), "Purged 1 title version")
	require.Empty(t, listPacks("c/unnamed.mp4"))
	runProgram(t, playheadPath, "purge", location, "a")
	require.NotEmpty(t, listPacks("ab/later.mp4"))
}
