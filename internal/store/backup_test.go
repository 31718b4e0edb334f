package store_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/backup"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// createBackup calls afterIndexCopy before the backup reads its first object.
func (c *testCluster) createBackup(afterIndexCopy func()) (location string) {
	location, afterIndexCopy = filepath.Join(c.t.TempDir(), "new backup"), sync.OnceFunc(afterIndexCopy)
	_, err := backup.Create(c.ctx, c.client, location, func(message string) {
		if strings.HasPrefix(message, "copying segment") {
			afterIndexCopy()
		}
	})
	require.NoError(c.t, err)
	return location
}

func (c *testCluster) restoreBackup(location string, replacesStore bool) error {
	opened, err := backup.Open(c.ctx, location)
	if err != nil {
		return err
	}
	_, err = opened.Restore(c.ctx, c.client, replacesStore, func(message string) { c.t.Log(message) })
	return err
}

func (c *testCluster) requireMissing(entries []model.Entry, expected error) {
	c.t.Helper()
	for _, entry := range entries {
		_, err := c.client.Get(c.ctx, entry.Key)
		require.ErrorIs(c.t, err, expected)
	}
}

func TestBackupSurvivesMovesPurgesMergesAndTheLossOfAllDisks(t *testing.T) {
	c, directory := startColdCluster(t)
	packed := c.publishValues("merged", 0, 1)
	c.moveEntries(packed)
	c.setMinFreePercent(0)
	moved, purged := c.publishTitle("moved", 5), c.publishTitle("purged", 2)
	kept := slices.Concat(packed, moved, c.publishValues("moved", 5, 10))
	var later []model.Entry
	location := c.createBackup(func() {
		later = c.publishTitle("later", 2)
		c.retireTitle("purged")
		c.moveEntries(moved)
		require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	})
	for number := 1; number <= index.MaxPackRecords; number++ {
		packed = append(packed, c.publishValues("merged", number, number+1)...)
		c.moveEntries(packed)
	}
	c.waitUntil(func() bool { return len(c.listPackNames(packed)) == 1 }, "the packs have merged")
	require.NotEmpty(t, listPackFiles(directory))

	destroyNodes(c.nodes...)
	startNodes(c.nodes...)
	require.NoError(t, c.restoreBackup(location, false))
	c.waitHealthy()
	c.requireReadable(kept)
	c.requireDurable(len(kept))
	c.requireMissing(purged, model.ErrRetired)
	c.requireMissing(slices.Concat(later, packed[1:]), model.ErrNotFound)
	object, err := c.client.Get(c.ctx, moved[0].Key)
	require.NoError(t, err)
	require.Zero(t, object.Epochs.First)
	require.NotZero(t, object.Epochs.Last, "the restore must start an epoch")
}

// recordTitleIDs returns once the index has the IDs of its stored titles, which are titleIDs.
func (c *testCluster) recordTitleIDs(titleIDs ...string) {
	watcher, events := c.startWatcher()
	defer watcher.Close()
	for _, id := range titleIDs {
		watcher.SubscribeRef(newTitle(id))
		c.receiveEvent(events, model.EventSnapshot)
	}
	c.waitUntil(func() bool { return c.countTitles() == len(titleIDs) }, "all IDs are recorded")
}

func TestCheckAndRestoreNameEachTitleThatLacksAPack(t *testing.T) {
	c, directory := startColdCluster(t)
	kept, truncated := c.publishValues("kept", 0, 2), c.publishValues("truncated", 0, 2)
	c.moveEntries(slices.Concat(kept, truncated, c.publishValues("purged", 0, 2)))
	var merged []model.Entry
	var listedPack model.PackName
	for number := range index.MaxPackRecords + 1 {
		merged = append(merged, c.publishValues("merged", number, number+1)...)
		if c.moveEntries(merged); number == 0 {
			listedPack = c.listPackNames(merged)[0]
		}
	}
	c.waitUntil(func() bool { return len(c.listPackNames(merged)) == 1 }, "the packs have merged")
	c.setMinFreePercent(0)
	kept = append(kept, c.publishValues("purged without packs", 0, 2)...)
	c.recordTitleIDs("kept", "truncated", "purged", "merged", "purged without packs")
	opened, err := backup.Open(c.ctx, c.createBackup(func() {}))
	require.NoError(t, err)
	ignoreProgress := func(string) {}
	requireNames := func(expectedIncomplete, expectedUndone []string) {
		incomplete, err := opened.Check(c.ctx, directory, ignoreProgress)
		require.NoError(t, err)
		require.Equal(t, expectedIncomplete, incomplete)
		undone, err := opened.Restore(c.ctx, c.client, true, ignoreProgress)
		require.NoError(t, err)
		require.Equal(t, expectedUndone, undone)
		incomplete, err = opened.CheckRestoredPacks(c.ctx, c.client, ignoreProgress)
		require.NoError(t, err)
		require.Equal(t, expectedIncomplete, incomplete)
		c.requireReadable(kept)
	}
	requireNames(nil, nil)
	_, err = opened.Check(c.ctx, "", ignoreProgress)
	require.ErrorContains(t, err, "add the store's --cold-tier")
	_, err = opened.Check(c.ctx, t.TempDir(), ignoreProgress)
	require.ErrorContains(t, err, "another location")

	c.retireTitle("purged")
	c.retireTitle("purged without packs")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	getPackPath := func(name model.PackName) string {
		return filepath.Join(directory, fmt.Sprintf("store-%016x", opened.ClusterID), name.FormatPath())
	}
	require.NoError(t, os.Remove(getPackPath(listedPack)))
	require.NoError(t, os.Truncate(getPackPath(c.listPackNames(truncated)[0]), 10))
	requireNames([]string{`"merged"`, `"purged"`, `"truncated"`}, []string{`"purged without packs"`, `"purged"`})
}

func TestRestoreNamesUndonePurgesAfterTheLossOfAMajority(t *testing.T) {
	c := startCluster(t, 3)
	c.publishValues("purged earlier", 0, 1)
	c.retireTitle("purged earlier")
	c.publishValues("purged", 0, 1)
	opened, err := backup.Open(c.ctx, c.createBackup(func() {}))
	require.NoError(t, err)
	c.recordTitleIDs("purged") // The backup lacks this ID.
	c.publishValues("later", 0, 1)
	c.retireTitle("later")
	c.retireTitle("purged")
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	destroyNodes(c.nodes[:2]...)
	startNodes(c.nodes[:2]...)
	undone, err := opened.Restore(c.ctx, c.client, true, func(string) {})
	require.NoError(t, err)
	require.Equal(t, []string{`"purged"`}, undone)
}

func TestRestoreReplacesAStoreWhoseMembersHaveChanged(t *testing.T) {
	c := startCluster(t, 5)
	entries := c.publishTitle("a", 10)
	destroyNodes(c.nodes[4])
	c.waitUntil(func() bool {
		_, _ = c.client.DeclareLost(c.ctx, 5) // It fails until the node has been silent for a second.
		return c.client.GetPool().GetMembers()[4].IsLost
	}, "the loss of node 5 is committed")
	location := c.createBackup(c.waitHealthy) // The repair recodes the objects that the backup is about to read.
	c.addMembers(c.startNewNodes(1)...)
	c.waitHealthy()
	c.retireTitle("a")
	later := c.publishTitle("later", 2)

	require.NoError(t, c.restoreBackup(location, true))
	c.waitHealthy()
	require.Len(t, c.getStatus().Members, 5)
	require.Empty(t, c.nodes[5].listShardFiles())
	c.requireMissing(later, model.ErrNotFound)
	c.requireDurable(len(entries))
	c.addMembers(c.nodes[5])
	c.waitHealthy()
	destroyNodes(c.nodes[0])
	c.requireReadable(entries)
}

func TestRestoreEmptiesAPeerThatIsNoMember(t *testing.T) {
	c := startCluster(t, 1)
	entries := c.publishTitle("a", 2)
	location := c.createBackup(func() {})
	stopNodes(c.nodes[0])
	peer := c.startNewNodes(1)[0]
	startNodes(c.nodes[0])
	c.waitUntil(func() bool {
		return strings.Contains(strings.Join(c.getStatus().Advice, " "), "run `playhead store add 2=")
	}, "node 1 reaches node 2")
	require.ErrorContains(t, c.restoreBackup(location, true), "add "+peer.getAddress()+" to --stores")
	c.client = c.newClient(nil)
	for range 2 {
		require.NoError(t, c.restoreBackup(location, true))
		c.waitHealthy()
	}
	c.requireReadable(entries)
}

func TestRestoreReturnsAMemberThatWasRemovedSinceTheBackup(t *testing.T) {
	c := startCluster(t, 3)
	entries, removed := c.publishTitle("a", 5), c.nodes[2]
	location := c.createBackup(func() {})
	require.NoError(t, c.client.SetDraining(c.ctx, []model.NodeID{3}, true))
	c.waitUntil(func() bool { return c.client.GetRemovedNodes().Contains(3) }, "node 3 is removed")
	destroyNodes(removed)
	require.ErrorContains(t, c.restoreBackup(location, true), "start [3] with an empty --data-dir")
	startNodes(removed)
	c.client = c.newClient(nil)
	require.NoError(t, c.restoreBackup(location, true))
	c.waitHealthy()
	require.Len(t, c.getStatus().Members, 3)
	c.requireDurable(len(entries))
}

func TestBackupOutlastsAnOutageDuringTheCopyOfTheIndex(t *testing.T) {
	c := startCluster(t, 1)
	c.publishValues("a", 0, 1)
	startOutage := sync.OnceFunc(func() {
		stopNodes(c.nodes...)
		c.waitUntil(func() bool { return c.client.GetPool().GetView().Reachable == 0 }, "no node is reachable")
	})
	endOutage := sync.OnceFunc(func() { startNodes(c.nodes...) })
	manifest, err := backup.Create(c.ctx, c.client, t.TempDir(), func(message string) {
		if startOutage(); strings.HasPrefix(message, "waiting") {
			endOutage()
		}
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, manifest.EntryCount)
}

func TestTwoRestoresOfABackupShareNoHistory(t *testing.T) {
	c := startCluster(t, 3)
	location, missing := c.createBackup(func() {}), c.nodes[2]
	require.NoError(t, c.restoreBackup(location, true))
	c.waitHealthy()
	later := c.publishValues("later", 0, 1)
	stopNodes(missing)
	config := missing.config
	missing.config.DataDirectory = t.TempDir()
	t.Cleanup(func() { stopNodes(missing) })
	startNodes(missing)
	c.waitHealthy()
	opened, err := backup.Open(c.ctx, location)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	_, _ = opened.Restore(ctx, c.client, true, func(message string) {
		if strings.HasPrefix(message, "waiting for the restart") {
			cancel()
		}
	})
	stopNodes(missing) // The others have not completed their poll, and would copy a newer log of their history.
	err = store.Serve(c.ctx, node.New("missing", c.logger), config, func() (net.Listener, error) {
		return missing.port.newListener(), nil
	})
	require.ErrorIs(t, err, replica.ErrForeignDisk)
	missing.port.disconnect()
	startNodes(missing)
	c.waitHealthy()
	c.requireMissing(later, model.ErrNotFound)
}

func TestFailedRestoreNamesItsCauseAndChangesNothing(t *testing.T) {
	c := startCluster(t, 1)
	entries := c.publishTitle("a", 3)
	intact := c.createBackup(func() {})
	entries = append(entries, c.publishTitle("later", 1)...)
	const manifest, part = "playhead-backup.manifest", "part-000000"
	flipBit := func(content []byte) []byte { content[len(content)-9] ^= 1; return content }
	for _, test := range []struct {
		name, expected string
		change         func([]byte) []byte
	}{
		{manifest, "no backup", nil},
		{manifest, "manifest does not match its SHA-256", flipBit},
		{manifest, "later release", func(content []byte) []byte { return bytes.Replace(content, []byte("-1\n"), []byte("-2\n"), 1) }},
		{part, "part-000000 is missing", nil},
		{part, "part-000000 does not match its SHA-256", flipBit},
		{part, "part-000000 has 100 bytes", func(content []byte) []byte { return content[:100] }},
	} {
		location := t.TempDir()
		require.NoError(t, os.CopyFS(location, os.DirFS(intact)))
		content, err := os.ReadFile(filepath.Join(location, test.name))
		require.NoError(t, err)
		if require.NoError(t, os.Remove(filepath.Join(location, test.name))); test.change != nil {
			require.NoError(t, os.WriteFile(filepath.Join(location, test.name), test.change(content), 0o600))
		}
		require.ErrorContains(t, c.restoreBackup(location, true), test.expected)
	}
	interrupted := t.TempDir()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	_, err := backup.Create(ctx, c.client, interrupted, func(string) { cancel() })
	require.Equal(t, context.Canceled, err)
	require.ErrorContains(t, c.restoreBackup(interrupted, true), "incomplete")
	for _, location := range []string{intact, interrupted} {
		_, err = backup.Create(c.ctx, c.client, location, func(string) {})
		require.ErrorContains(t, err, "holds a complete or interrupted backup")
	}
	require.ErrorContains(t, c.restoreBackup(intact, false), "--replace")
	require.ErrorContains(t, newCluster(t, nil, 1).restoreBackup(intact, true), "the backup is of store")
	c.requireReadable(entries)

	require.NoError(t, c.restoreBackup(intact, true))
	c.waitHealthy()
	c.requireDurable(3)
	require.NoError(t, os.Remove(c.nodes[0].listShardFiles()[0]))
	_, err = backup.Create(c.ctx, c.client, t.TempDir(), func(string) {})
	require.ErrorIs(t, err, model.ErrDestroyed)
}
