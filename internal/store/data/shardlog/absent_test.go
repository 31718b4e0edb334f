package shardlog

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFileThatWasAbsentKeepsItsLiveRecordsAndLosesTheOthers(t *testing.T) {
	for name, test := range map[string]struct {
		// movesDirectory is an unmount, and leavesMountPoint one that leaves an empty directory.
		movesDirectory, leavesMountPoint, reopensLog bool
	}{
		"file":                     {},
		"directory":                {movesDirectory: true},
		"mount point":              {movesDirectory: true, leavesMountPoint: true},
		"file absent at the start": {reopensLog: true},
	} {
		t.Run(name, func(t *testing.T) {
			directory, awayPath := filepath.Join(t.TempDir(), "shards"), filepath.Join(t.TempDir(), "away")
			log := openLog(t, directory)
			records := appendShards(t, log, 10_000, 10_000)
			log.Close()
			file := records[0].Address.GetFile()
			reclaimFile := func() error {
				return log.Reclaim(log.GetExtent(file), func(record Record) (bool, error) { return record == records[0], nil })
			}
			movedPath := log.getPath(file)
			if test.movesDirectory {
				movedPath = directory
			}
			require.NoError(t, os.Rename(movedPath, awayPath))
			if test.leavesMountPoint {
				require.NoError(t, os.Mkdir(directory, 0o700))
			} else if test.reopensLog {
				log = openLog(t, directory)
				log.Close()
			}
			_, err := log.FreeRecord(records[1])
			require.Equal(t, test.reopensLog, err == nil, "only a file that the log does not know needs no scan")
			for _, err := range []error{reclaimFile(), log.ReclaimExcept(log.GetExtent(file), nil)} {
				require.Equal(t, test.movesDirectory, err != nil, err)
			}
			require.NoError(t, os.RemoveAll(movedPath))
			require.NoError(t, os.Rename(awayPath, movedPath))
			require.NoError(t, reclaimFile())
			_, err = log.Read(records[0])
			require.NoError(t, err)
			_, err = log.Read(records[1])
			require.ErrorIs(t, err, ErrCorrupt)
		})
	}
}

func TestFileThatReturnsAfterTheStartIsReadAndListed(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory)
	records := appendShards(t, log, 10_000, 10_000)
	log.Close()
	file := records[0].Address.GetFile()
	content, err := os.ReadFile(log.getPath(file))
	require.NoError(t, err)
	require.NoError(t, os.Remove(log.getPath(file)))
	log = openLog(t, directory)
	defer log.Close()

	// The copy pauses after the first record.
	for index, size := range []int64{records[0].getEndOffset(), int64(len(content))} {
		require.NoError(t, os.WriteFile(log.getPath(file), content[:size], 0o600))
		_, err = log.Read(records[index])
		require.NoError(t, err)
		require.False(t, log.Contains(records[index]))
		time.Sleep(minReturnedAge + 50*time.Millisecond)
		require.Equal(t, []FileID{file}, log.ListFiles())
		require.True(t, log.Contains(records[index]))
		require.Equal(t, []FileID{file}, log.CheckFiles())
	}
}

func TestIncompleteFileIsNotReclaimedByAScan(t *testing.T) {
	log := openLog(t, t.TempDir())
	file := appendShards(t, log, 10_000)[0].Address.GetFile()
	log.Close()
	require.NoError(t, os.Truncate(log.getPath(file), 0)) // A copy of the file has only begun.
	require.Error(t, log.Reclaim(log.GetExtent(file), func(Record) (bool, error) { return true, nil }))
	require.FileExists(t, log.getPath(file))
}

func TestReclaimErasesARecordWithADamagedHeader(t *testing.T) {
	for damagedOffset := range 3 {
		log := openLog(t, t.TempDir())
		records := appendShards(t, log, 300, 300, 300)
		log.Close()
		damaged := records[damagedOffset]
		path := log.getPath(damaged.Address.GetFile())
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[damaged.Address.GetOffset()] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		reclaimAll(t, log, map[Record]bool{records[(damagedOffset+1)%3]: true, records[(damagedOffset+2)%3]: true})
		content, err = os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, make([]byte, headerSize+damaged.Size), content[damaged.Address.GetOffset():damaged.getEndOffset()])
	}
}
