package storage_test

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/consensus/storage"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

func openStorage(disk vfs.FS) (*storage.Storage, error) {
	logger := slog.New(slog.DiscardHandler)
	return storage.Open(storage.Config{
		ID: 1, FS: disk, GetFileID: getConstantFileID, Directory: "/data", Logger: logger, CanDiscardLog: true,
	})
}

func newCommit(logIndex uint64) index.Commit {
	upload := model.Upload{DataShardCount: 1, Receipts: []model.Receipt{{Holder: model.Holder{Node: 1}, WriteIndex: 1}}}
	return index.Commit{Key: segment.Key{Index: uint32(logIndex)}, Digest: segment.Digest{byte(logIndex)}, Upload: upload}
}

// createDisk leaves one log entry in a table and one in the write-ahead log.
func createDisk(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	for _, logIndex := range []uint64{1, 2} {
		opened, err := openStorage(disk)
		require.NoError(t, err)
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: &logIndex, Data: index.AppendCommands(nil, newCommit(logIndex))}
		require.NoError(t, opened.Log.Save(raftlog.Update{Entries: []*raftpb.Entry{entry}}))
		commands := []index.Command{index.AddMember{Process: index.Process{Node: 1, Nonce: 5}}, newCommit(logIndex)}
		_, _, err = opened.Index.Apply([]index.LogEntry{{Term: 1, Index: logIndex, Commands: commands}})
		require.NoError(t, err)
		require.NoError(t, opened.RecordClusterID())
		require.NoError(t, opened.Index.Flush())
		require.NoError(t, opened.Close())
	}
	return disk
}

// checkContents accepts missing data, but neither wrong data nor an unreported error.
func checkContents(t *testing.T, opened *storage.Storage) {
	require.EqualValues(t, 5, opened.GetClusterID())
	metadata := opened.Log.GetMetadata()
	require.LessOrEqual(t, metadata.Last.Index, uint64(2))
	entries, err := opened.Log.Entries(metadata.Compacted.Index+1, metadata.Last.Index+1, math.MaxUint64)
	require.True(t, err == nil || opened.CheckDamage() != nil)
	for _, entry := range entries {
		require.Equal(t, index.AppendCommands(nil, newCommit(entry.GetIndex())), entry.GetData())
	}
	for offset := range opened.Index.GetState().AppliedIndex {
		entry, err := opened.Index.Lookup(newCommit(offset + 1).Key)
		require.True(t, entry.Digest == newCommit(offset+1).Digest || (err != nil && opened.CheckDamage() != nil), err)
	}
}

func TestFlippedBitNeverPreventsStartOrChangesData(t *testing.T) {
	const offsetStride = 23
	disk := createDisk(t)
	for _, directory := range []string{"/data/log/", "/data/index/current/"} {
		names, err := disk.List(directory)
		require.NoError(t, err)
		slices.Sort(names)
		for _, name := range names {
			t.Run(directory+name, func(t *testing.T) {
				t.Parallel()
				for offset := 0; ; offset += offsetStride {
					damaged := disk.CrashClone(vfs.CrashCloneCfg{})
					data, err := damaged.UnsafeGetFileDataBuffer(directory + name)
					if require.NoError(t, err); offset >= len(data) {
						return
					}
					data[offset] ^= 1 << (offset % 8)
					opened, err := openStorage(damaged)
					require.NoError(t, err, "offset %d", offset)
					checkContents(t, opened)
					require.NoError(t, opened.Repair())
					checkContents(t, opened)
					require.NoError(t, opened.Close())
				}
			})
		}
	}
}

func TestOtherFormatIsRefused(t *testing.T) {
	disk := createDisk(t)
	_, err := disk.Create("/data/marker.identity.000009.format-99-node-1-cluster-0000000000000005", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = openStorage(disk)
	require.ErrorContains(t, err, "reads only format")
}

func TestAbandonedDirectoryOpensOnlyWithoutItsMarker(t *testing.T) {
	disk := vfs.NewCrashableMem()
	config := storage.Config{
		ID: 1, FS: disk, GetFileID: getConstantFileID, Directory: "/data", Logger: slog.New(slog.DiscardHandler),
	}
	opened, err := storage.Open(config)
	require.NoError(t, err)
	require.ErrorContains(t, opened.MarkAbandoned(), "delete /data/abandoned")
	config.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, opened.Close())
	_, err = storage.Open(config)
	require.ErrorIs(t, err, storage.ErrAbandoned)

	require.NoError(t, config.FS.Remove("/data/abandoned"))
	opened, err = storage.Open(config)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
}

func TestOnlyNodeDetectsEveryFlippedBitThatDropsSyncedEntries(t *testing.T) {
	t.Run("kill", func(t *testing.T) { checkFlippedBitsAfterCrash(t, 100) })
	t.Run("power loss", func(t *testing.T) { checkFlippedBitsAfterCrash(t, 0) })
}

// checkFlippedBitsAfterCrash damages the log of a one-node store whose crash has kept unsyncedDataPercent of the unsynced writes.
func checkFlippedBitsAfterCrash(t *testing.T, unsyncedDataPercent int) {
	const entryCount = 20
	disk := vfs.NewCrashableMem()
	config := storage.Config{
		ID: 1, FS: disk, GetFileID: getConstantFileID, Directory: "/data", Logger: slog.New(slog.DiscardHandler), IsOnlyNode: true,
	}
	opened, err := storage.Open(config)
	require.NoError(t, err)
	for offset := range uint64(entryCount) {
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(offset + 1)}
		require.NoError(t, opened.Log.Save(raftlog.Update{Entries: []*raftpb.Entry{entry}}))
	}
	killed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedDataPercent, RNG: rand.New(rand.NewPCG(1, 0))})
	require.NoError(t, opened.Close())
	detectedCount := 0
	for offset := 0; ; offset += 97 {
		damaged := killed.CrashClone(vfs.CrashCloneCfg{})
		data, err := damaged.UnsafeGetFileDataBuffer("/data/log/000002.log")
		if require.NoError(t, err); offset >= len(data) {
			break
		}
		data[offset] ^= 1
		config.FS = damaged
		if opened, err = storage.Open(config); err != nil {
			require.ErrorIs(t, err, database.ErrDamaged)
			detectedCount++
			continue
		}
		require.EqualValues(t, entryCount, opened.Log.GetMetadata().Last.Index, "offset %d", offset)
		require.NoError(t, opened.Close())
	}
	require.Greater(t, detectedCount, entryCount)
}

func TestDamagedEntryAtTheAppliedPositionDoesNotPreventStart(t *testing.T) {
	checkStartWithDamagedEntry(t, 3)
}

func TestStartFindsADamagedEntryThatItDoesNotReplay(t *testing.T) { checkStartWithDamagedEntry(t, 4) }

// checkStartWithDamagedEntry flips a bit in entry 3, and requires that the start discards the log.
func checkStartWithDamagedEntry(t *testing.T, appliedIndex uint64) {
	disk := createDisk(t)
	opened, err := openStorage(disk)
	require.NoError(t, err)
	// Large entries keep the applied one out of the table block that holds the metadata.
	for _, logIndex := range []uint64{3, 4} {
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: &logIndex, Data: bytes.Repeat([]byte{byte(logIndex)}, 16<<10)}
		require.NoError(t, opened.Log.Save(raftlog.Update{Entries: []*raftpb.Entry{entry}}))
	}
	_, _, err = opened.Index.Apply([]index.LogEntry{{Term: 1, Index: appliedIndex}})
	require.NoError(t, errors.Join(err, opened.Index.Flush(), opened.Close()))
	opened, err = openStorage(disk) // Moves the write-ahead log into a table.
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	names, err := disk.List("/data/log")
	require.NoError(t, err)
	for _, name := range names {
		data, err := disk.UnsafeGetFileDataBuffer("/data/log/" + name)
		require.NoError(t, err)
		if offset := bytes.Index(data, bytes.Repeat([]byte{3}, 100)); offset >= 0 && strings.HasSuffix(name, ".sst") {
			data[offset] ^= 1
		}
	}
	opened, err = openStorage(disk)
	require.NoError(t, err)
	require.NoError(t, opened.CheckDamage())
	require.True(t, opened.Log.GetMetadata().IsBlank)
	require.Equal(t, appliedIndex, opened.Log.GetMetadata().Compacted.Index)
	require.NoError(t, opened.Close())
}

func getConstantFileID(string) (uint64, error) { return 1, nil }
