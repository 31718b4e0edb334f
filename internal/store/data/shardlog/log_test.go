package shardlog

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/api/storepb"
)

func openLog(t require.TestingT, directory string) *Log {
	log, err := Open(directory)
	require.NoError(t, err)
	return log
}

func newShard(record Record) []byte {
	return bytes.Repeat([]byte{byte(record.Upload + 1)}, record.Size)
}

func appendShards(t require.TestingT, log *Log, sizes ...int) []Record {
	records, results := make([]Record, len(sizes)), make(chan error, len(sizes))
	for offset, size := range sizes {
		records[offset] = Record{ShardID: ShardID{Upload: uint64(offset)}, Size: size}
		data := newShard(records[offset])
		log.Append(records[offset].ShardID, data, storepb.ComputeChecksum(data), func(address Address, err error) {
			records[offset].Address = address
			results <- err
		})
	}
	for range sizes {
		require.NoError(t, <-results)
	}
	return records
}

func reclaimAll(t require.TestingT, log *Log, isLive map[Record]bool) {
	for _, file := range log.ListFiles() {
		require.NoError(t, log.Reclaim(log.GetExtent(file), func(record Record) (bool, error) { return isLive[record], nil }))
	}
}

func TestReclaimKeepsLiveRecordsAndFreesTheRest(t *testing.T) {
	createDirectory := t.TempDir
	rapid.Check(t, func(t *rapid.T) {
		directory := createDirectory()
		log := openLog(t, directory)
		sizes := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(1, 9000), rapid.IntRange(9000, 150_000)), 1, 30).Draw(t, "sizes")
		records, isLive := appendShards(t, log, sizes...), map[Record]bool{}
		for round := range 3 {
			var maxBytes int64
			for _, record := range records {
				if isLive[record] = (round == 0 || isLive[record]) && rapid.Bool().Draw(t, "isLive"); isLive[record] {
					maxBytes += int64(headerSize + record.Size + 2*blockBytes)
				}
			}
			reclaimAll(t, log, isLive)
			require.LessOrEqual(t, log.GetAllocatedBytes(), maxBytes+int64(len(log.ListFiles())*2*blockBytes))
			log.Close()
			log = openLog(t, directory)
			for _, record := range records {
				if data, err := log.Read(record); isLive[record] || err == nil {
					require.Equal(t, newShard(record), data)
				}
			}
		}
		reclaimAll(t, log, nil)
		log.Close()
		require.Zero(t, log.GetAllocatedBytes())
		require.NoError(t, os.Remove(directory), "the directory must be empty")
	})
}

func FuzzDamagedFile(f *testing.F) {
	for offset := range uint16(headerSize + 2) {
		f.Add(offset, []byte{1})
	}
	f.Fuzz(func(t *testing.T, offset uint16, mask []byte) {
		log := openLog(t, t.TempDir())
		records := appendShards(t, log, 9000, 10, 9000)
		log.Close()
		path := log.getPath(records[0].Address.GetFile())
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		content := bytes.Clone(original)
		for index, bits := range mask {
			content[(int(offset)+index)%len(content)] ^= bits
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		reclaimAll(t, log, map[Record]bool{records[0]: true, records[1]: true, records[2]: true})
		for _, record := range records {
			data, err := log.Read(record)
			if start, end := record.Address.GetOffset(), record.getEndOffset(); bytes.Equal(original[start:end], content[start:end]) {
				require.Equal(t, newShard(record), data)
			} else {
				require.ErrorIs(t, err, ErrCorrupt)
			}
		}
	})
}

func TestReadRejectsTheRecordOfAnotherUpload(t *testing.T) {
	log := openLog(t, t.TempDir())
	defer log.Close()
	record := appendShards(t, log, 100)[0]
	record.Upload++
	_, err := log.Read(record)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestAppendFailsWithoutItsDirectoryAndThenRecovers(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory)
	defer log.Close()
	require.NoError(t, os.Remove(directory))
	result := make(chan error)
	log.Append(ShardID{}, []byte{1}, 0, func(_ Address, err error) { result <- err })
	require.ErrorIs(t, <-result, os.ErrNotExist)
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.True(t, log.Contains(appendShards(t, log, 1)[0]))
}

func TestOpenRejectsAnUnknownFormatVersion(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "0000000010000000.v2"), nil, 0o600))
	_, err := Open(directory)
	require.ErrorContains(t, err, "format version 1")
}
