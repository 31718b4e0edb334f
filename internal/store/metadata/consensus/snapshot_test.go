package consensus_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/model"
)

func TestCorruptTableOfASnapshotIsReplacedOnItsSourceAndNeverInstalled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.createCluster(1, 2, 3)
	entries := c.commitTitle(1, 100)
	c.requireEntries(entries)
	leader := c.waitUntilWritable()
	source, receiver := leader%3+1, (leader+1)%3+1
	for _, id := range []model.NodeID{leader, source} {
		require.NoError(t, c.nodes[id].EraseLog(c.newContext(), c.nodes[id].GetIndex().GetState().AppliedIndex))
	}
	c.stopNodes(receiver)
	require.NoError(t, os.RemoveAll(c.getDirectory(receiver)))
	paths, _ := filepath.Glob(filepath.Join(c.getDirectory(source), "index/current/*.sst"))
	require.Len(t, paths, 1)
	flipBitInPlace(t, paths[0])
	c.startNodes(receiver)
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(c.getDirectory(source), "index/current.damaged"))
		return err == nil
	}, 30*time.Second, 10*time.Millisecond)
	c.waitUntilWritable()
	c.requireEntries(entries)
	require.NoError(t, c.nodes[receiver].Scrub(t.Context(), skipThrottle))
	require.NoDirExists(t, filepath.Join(c.getDirectory(receiver), "index/current.damaged"))
}
