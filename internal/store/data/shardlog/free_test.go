package shardlog

import (
	"testing"

	"github.com/stretchr/testify/require"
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
			require.NoError(t, log.FreeRecord(freed))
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
