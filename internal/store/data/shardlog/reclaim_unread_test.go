package shardlog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReclaimExceptKeepsOnlyTheGivenRecords(t *testing.T) {
	log := openLog(t, t.TempDir())
	records := appendShards(t, log, 10, 5000, 20_000, 300, 60_000, 1)
	log.Close()
	live := []Record{records[4], records[1], records[3]}
	require.NoError(t, log.ReclaimExcept(log.GetExtent(records[0].Address.GetFile()), slices.Clone(live)))
	for _, record := range records {
		if data, err := log.Read(record); slices.Contains(live, record) {
			require.NoError(t, err)
			require.Equal(t, newShard(record), data)
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
}
