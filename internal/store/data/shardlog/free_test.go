package shardlog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"
)

func TestFreeRecordKeepsTheOthersAndDeletesEmptyFiles(t *testing.T) {
	createDirectory := t.TempDir
	rapid.Check(t, func(t *rapid.T) {
		log := openLog(t, createDirectory())
		sizes := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(1, 9000), rapid.IntRange(9000, 150_000)), 1, 12).Draw(t, "sizes")
		records := rapid.Permutation(appendShards(t, log, sizes...)).Draw(t, "order")
		log.Close()
		for offset, freed := range records {
			for range 2 {
				_, err := log.FreeRecord(freed)
				require.NoError(t, err)
			}
			maxBytes := int64(2 * blockBytes * len(log.ListFiles()))
			for _, record := range records[offset+1:] {
				data, err := log.Read(record)
				require.NoError(t, err)
				require.Equal(t, newShard(record), data)
				maxBytes += int64(headerSize + record.Size + 2*blockBytes)
			}
			require.LessOrEqual(t, log.GetAllocatedBytes(), maxBytes)
		}
		require.Empty(t, log.ListFiles())
	})
}

func TestOverlappingFreeAndReclaimCountEachBlockOnce(t *testing.T) {
	for range 20 {
		log := openLog(t, t.TempDir())
		records := appendShards(t, log, slices.Repeat([]int{150_000}, 20)...)
		log.Close()
		var minBytes int64
		isLive := map[Record]bool{}
		for offset := 1; offset < len(records); offset += 2 {
			isLive[records[offset]], minBytes = true, minBytes+int64(records[offset].Size)
		}
		var frees errgroup.Group
		for _, file := range log.ListFiles() {
			require.NoError(t, log.Reclaim(log.GetExtent(file), func(record Record) (bool, error) {
				if !isLive[record] {
					frees.Go(func() error { _, err := log.FreeRecord(record); return err })
				}
				return isLive[record], nil
			}))
		}
		require.NoError(t, frees.Wait())
		require.GreaterOrEqual(t, log.GetAllocatedBytes(), minBytes)
	}
}

func TestFreeRecordReportsADamagedHeaderAndErasesNothing(t *testing.T) {
	log := openLog(t, t.TempDir())
	record := appendShards(t, log, 9000)[0]
	log.Close()
	misplaced := record
	misplaced.Address += 100
	_, err := log.FreeRecord(misplaced)
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = log.Read(record)
	require.NoError(t, err)
}

func TestReclaimKeepsTheRecordsBeforeTheStartOfItsExtent(t *testing.T) {
	log := openLog(t, t.TempDir())
	first, second := appendShards(t, log, 9000)[0], appendShards(t, log, 9000)[0]
	log.Close()
	extent := log.GetExtent(first.Address.GetFile())
	extent.Start = second.Address.GetOffset()
	require.NoError(t, log.Reclaim(extent, func(Record) (bool, error) { return false, nil }))
	_, err := log.Read(first)
	require.NoError(t, err)
	_, err = log.Read(second)
	require.ErrorIs(t, err, ErrCorrupt)
}
