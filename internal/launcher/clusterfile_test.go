package launcher

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfARunningDataDirectoryHasNoCluster(t *testing.T) {
	directory, copied := t.TempDir(), t.TempDir()
	lock, err := lockDataDirectory(directory)
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, writeJSON(filepath.Join(directory, ClusterFileName), ClusterFile{Format: clusterFileFormat}))
	require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
	_, err = ReadClusterFile(directory)
	require.NoError(t, err)
	_, err = ReadClusterFile(copied)
	require.ErrorContains(t, err, "no cluster is running")
}
