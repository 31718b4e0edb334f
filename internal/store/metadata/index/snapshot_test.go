package index_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
)

func installSnapshot(t require.TestingT, snapshot *index.Snapshot, target *testIndex) {
	writer, err := target.NewSnapshotWriter()
	require.NoError(t, err)
	for cursor := []byte{}; cursor != nil; {
		var chunk []byte
		chunk, cursor, err = snapshot.ReadChunk(cursor, 1000)
		require.NoError(t, err)
		require.Less(t, len(chunk), 1200)
		require.NoError(t, writer.WriteChunk(chunk))
	}
	require.NoError(t, writer.Install())
}

func TestPowerLossDuringSnapshotLeavesOldOrNewIndex(t *testing.T) {
	source := openIndex(t, vfs.NewMem(), 1)
	for segmentIndex := range uint32(100) {
		source.commitUpload(testTitle.Key(segment.Track720p, segmentIndex), source.newUpload(1, 1, 1))
	}
	snapshot, err := source.OpenSnapshot()
	require.NoError(t, err)
	source.applyOne(index.RetireTitle{Title: testTitle})

	disk := vfs.NewCrashableMem()
	target := openIndex(t, disk, 1)
	target.commitUpload(testKey, target.newUpload(1, 1, 1))
	require.NoError(t, target.Flush())
	require.NoError(t, target.Close())
	var (
		mutex        sync.Mutex
		crashedDisks []*vfs.MemFS
	)
	random := rand.New(rand.NewPCG(1, 1))
	target = openIndex(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashedDisks = append(crashedDisks,
				disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), 0)
	outdated, err := target.OpenSnapshot()
	require.NoError(t, err)
	installSnapshot(t, snapshot, target)
	_, _, err = outdated.ReadChunk(nil, 1000)
	require.ErrorIs(t, err, index.ErrUnavailable)
	require.NoError(t, target.Close())

	var entryCounts []int
	for _, crashed := range crashedDisks {
		recovered := openIndex(t, crashed, 0)
		entries := collectRecords(t, recovered.ScanEntries(segment.Key{}))
		require.EqualValues(t, len(entries), recovered.GetState().EntryCount)
		require.NoError(t, recovered.Close())
		entryCounts = append(entryCounts, len(entries))
	}
	slices.Sort(entryCounts)
	require.Equal(t, []int{1, 100}, slices.Compact(entryCounts))
}
