package shardlog

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/api/storepb"
)

// This test is not parallel, because the limit on the size of files applies to the whole process.
func TestShortWriteLeavesNoBytesAndKeepsEarlierRecords(t *testing.T) {
	log := openLog(t, t.TempDir())
	defer log.Close()
	// The limit must exceed the size of the other files that the process writes.
	synced := appendShards(t, log, slices.Repeat([]int{maxSmallShardBytes}, 100)...)[99]
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	lowered := unix.Rlimit{Cur: uint64(synced.getEndOffset()) + 10_000, Max: limit.Max}
	data, result := bytes.Repeat([]byte("takedown"), 5000), make(chan error, 1)
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &lowered))
	log.Append(ShardID{Upload: 7}, data, storepb.ComputeChecksum(data), func(_ Address, err error) { result <- err })
	appendErr := <-result
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &limit))
	require.Error(t, appendErr)

	content, err := os.ReadFile(log.getPath(synced.Address.GetFile()))
	require.NoError(t, err)
	require.False(t, bytes.Contains(content, []byte("takedown")))
	shard, err := log.Read(synced)
	require.NoError(t, err)
	require.Equal(t, newShard(synced), shard)
}

func TestErasureOfAFailedWriteFailsUntilItsFileIsAccessible(t *testing.T) {
	directory := t.TempDir() + "/shards"
	log := openLog(t, directory)
	defer log.Close()
	records := appendShards(t, log, 100)
	id := records[0].Address.GetFile()
	log.recordFailedWrite(id, 50)
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	require.Error(t, log.EraseFailedWrites())
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	require.NoError(t, log.EraseFailedWrites())
	info, err := os.Stat(log.getPath(id))
	require.NoError(t, err)
	require.EqualValues(t, 50, info.Size())
}
