package index_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
)

// copyFile passes the bytes of file through change, which may be nil.
func copyFile(
	t require.TestingT, checkpoint *index.Checkpoint, writer *index.SnapshotWriter, file index.File, change func([]byte),
) error {
	input, err := checkpoint.OpenFile(file.Name)
	require.NoError(t, err)
	data, err := io.ReadAll(input)
	require.NoError(t, errors.Join(err, input.Close()))
	if change != nil {
		change(data)
	}
	output, err := writer.CreateFile(file)
	require.NoError(t, err)
	_, err = output.Write(data)
	require.NoError(t, err)
	return writer.FinishFile(file, output)
}

func installSnapshot(t require.TestingT, checkpoint *index.Checkpoint, target *testIndex) {
	writer, err := target.NewSnapshotWriter(1, checkpoint.Files)
	require.NoError(t, err)
	for _, file := range writer.MissingFiles {
		require.NoError(t, copyFile(t, checkpoint, writer, file, nil))
	}
	require.NoError(t, writer.Install())
}

func TestSnapshotWriterRefusesEveryFlippedBitOfATable(t *testing.T) {
	source, target := openIndex(t, vfs.NewMem(), 1), openIndex(t, vfs.NewMem(), 1)
	source.commitUpload(testKey, source.newUpload(1, 1, 1))
	checkpoint, err := source.OpenCheckpoint()
	require.NoError(t, err)
	require.True(t, source.HasCheckpoint())
	writer, err := target.NewSnapshotWriter(1, checkpoint.Files)
	require.NoError(t, err)
	isTable := func(file index.File) bool { return path.Ext(file.Name) == ".sst" }
	table := checkpoint.Files[slices.IndexFunc(checkpoint.Files, isTable)]
	for offset := range table.Size {
		err := copyFile(t, checkpoint, writer, table, func(data []byte) { data[offset] ^= 1 << (offset % 8) })
		require.ErrorIs(t, err, index.ErrCorruptFile, "offset %d of %d", offset, table.Size)
	}
	require.NoError(t, checkpoint.Close())
	require.False(t, source.HasCheckpoint())
}

func TestPowerLossDuringSnapshotLeavesOldOrNewIndex(t *testing.T) {
	source := openIndex(t, vfs.NewMem(), 1)
	for segmentIndex := range uint32(100) {
		source.commitUpload(testTitle.Key(segment.Track720p, segmentIndex), source.newUpload(1, 1, 1))
	}
	snapshot, err := source.OpenCheckpoint()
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
	installSnapshot(t, snapshot, target)
	require.NoError(t, target.Close())

	var entryCounts []int
	for _, crashed := range crashedDisks {
		recovered := openIndex(t, crashed, 0)
		entries := collectRecords(t, recovered.ScanEntries(segment.Key{}))
		require.EqualValues(t, len(entries), recovered.GetState().EntryCount)
		installSnapshot(t, snapshot, recovered) // It resumes with the files that the crash has left.
		require.Len(t, collectRecords(t, recovered.ScanEntries(segment.Key{})), 100)
		require.NoError(t, recovered.Close())
		entryCounts = append(entryCounts, len(entries))
	}
	slices.Sort(entryCounts)
	require.Equal(t, []int{1, 100}, slices.Compact(entryCounts))
}
