package store_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// publishValues publishes the segments start to end-1 of a title. Each is 100 bytes that begin with formatValuePrefix.
func (c *testCluster) publishValues(titleID string, start, end int) []model.Entry {
	entries := make([]model.Entry, end-start)
	var publishes errgroup.Group
	publishes.SetLimit(256)
	for offset := range entries {
		publishes.Go(func() (err error) {
			value := append(formatValuePrefix(titleID), newRandomBytes(100)...)[:100]
			entries[offset], _, err = c.client.Publish(c.ctx, newKey(titleID, start+offset), value, false)
			return err
		})
	}
	require.NoError(c.t, publishes.Wait())
	return entries
}

func formatValuePrefix(titleID string) []byte { return fmt.Appendf(nil, "<value of %s>", titleID) }

func (c *testCluster) listFilesContaining(text []byte) (paths []string) {
	for _, n := range c.nodes {
		_ = filepath.WalkDir(n.config.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, text) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func TestValueHasNoShardsAndSurvivesAMinority(t *testing.T) {
	c := startCluster(t, 5)
	largest, isWinner, err := c.client.Publish(c.ctx, newKey("a", 0), newRandomBytes(model.MaxValueBytes), false)
	require.NoError(t, err)
	require.True(t, isWinner)
	winner, isWinner, err := c.client.Publish(c.ctx, largest.Key, largest.Value, false)
	require.NoError(t, err)
	require.False(t, isWinner)
	require.Equal(t, largest, winner)
	entries := append(c.publishValues("a", 1, 10), largest)
	require.Zero(t, c.measureShardBytes())
	lost := c.listLeaderFirst()[:2]
	destroyNodes(lost...)
	c.requireReadable(entries)
	startNodes(lost...)
	c.waitHealthy()
	c.requireDurable(len(entries))
}

func TestPurgeErasesValuesFromEveryFile(t *testing.T) {
	c := startCluster(t, 3)
	// The restart writes the first values to tables. The others are in memory and in write-ahead logs, of which some are reused.
	c.publishValues("purged", 0, 100)
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	kept := c.publishValues("kept", 0, 100)
	for round := range 8 {
		for offset := range 40 {
			content := storeclient.Content{Data: formatValuePrefix("purged"), Provenance: newRandomBytes(30_000)}
			_, _, err := c.client.PublishContent(c.ctx, newKey("purged", 100+40*round+offset), content)
			require.NoError(t, err)
		}
	}
	require.NotEmpty(t, c.listFilesContaining(formatValuePrefix("purged")))
	absent := c.listLeaderFirst()[1]
	stopNodes(absent)
	c.retireTitle("purged")
	startNodes(absent)
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Empty(t, c.listFilesContaining(formatValuePrefix("purged")))

	_, _, err := c.client.Publish(c.ctx, newKey("purged", 0), formatValuePrefix("purged"), false)
	require.ErrorIs(t, err, model.ErrRetired)
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Empty(t, c.listFilesContaining(formatValuePrefix("purged")))
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	c.requireReadable(kept)
}

func TestPurgeErasesValuesThatHaveMovedToTheColdTier(t *testing.T) {
	c, directory := startColdCluster(t)
	entries := append(c.publishTitle("a", 5), c.publishValues("a", 5, 50)...)
	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	c.waitHealthy()
	c.moveEntries(entries)
	c.requireReadable(entries)
	c.requireDurable(len(entries))
	c.retireTitle("a")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Empty(t, c.listFilesContaining(formatValuePrefix("a")))
	require.Empty(t, listPackFiles(directory))
}

// logUncommittedValue publishes through an isolated leader, which logs the value only until it notices the partition.
// It reports whether the value is in a file, although the title has no entry.
func (c *testCluster) logUncommittedValue(links *peerLinks, titleID string) bool {
	nodes := c.listLeaderFirst()
	leader, others := nodes[0], nodes[1:]
	for _, n := range others {
		n.port.disconnect()
	}
	links.isolateNode(leader)
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, _, _ = c.client.Publish(ctx, newKey(titleID, 0), formatValuePrefix(titleID), false)
	stopNodes(leader) // It would repeat the proposal.
	for _, n := range others {
		n.port.reconnect()
	}
	c.publishValues("after "+titleID, 0, 1)
	links.reconnectNodes()
	startNodes(leader)
	c.waitHealthy()
	titles, err := c.client.ListTitles(c.ctx, &storepb.TitleSelector{TitleIds: []string{titleID}})
	require.NoError(c.t, err)
	return len(titles) == 0 && len(c.listFilesContaining(formatValuePrefix(titleID))) > 0
}

func TestPurgeErasesAValueThatNeverCommitted(t *testing.T) {
	c := startCluster(t, 3)
	links, attempt := c.controlPeerLinks(), 0
	for !c.logUncommittedValue(links, fmt.Sprint(attempt)) {
		attempt++
	}
	require.NoError(t, c.client.EraseLogs(c.ctx, func(error) {}))
	require.Empty(t, c.listFilesContaining(formatValuePrefix(fmt.Sprint(attempt))))
}
