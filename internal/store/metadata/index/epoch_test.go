package index_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

func TestEpochBeginsAfterTheLastCertainCommitAndSurvivesARestart(t *testing.T) {
	fs := vfs.NewMem()
	x := openIndex(t, fs, 1)
	commitSegment := func(number uint32) { x.commitUpload(testTitle.Key(segment.Track720p, number), x.newUpload(1, 1, 1)) }
	commitSegment(0)
	certainIndex := x.GetState().AppliedIndex
	commitSegment(1)
	x.commitUpload(testTitle.Key(segment.Track720p, 0), x.newUpload(1, 1, 1)) // A repeated proposal.
	x.applyOne(index.StartEpoch{RestoreIndex: 5, Nonce: 7, AfterIndex: certainIndex})
	x.applyOne(index.StartEpoch{RestoreIndex: 5, Nonce: 9})
	commitSegment(2)
	x.applyOne(index.StartEpoch{RestoreIndex: 6, Nonce: 7, AfterIndex: x.GetState().AppliedIndex, IsDeclared: true})
	commitSegment(3)
	require.NoError(t, x.Flush())
	require.NoError(t, x.Close())

	x = openIndex(t, fs, 0)
	epochs := x.GetState().Epochs
	require.Equal(t, segment.Lineage{7, 8}, epochs.Lineage)
	require.True(t, epochs.IsDeclared)
	var actual []segment.EpochRange
	for _, entry := range collectRecords(t, x.ScanTitleEntries(testTitle)) {
		actual = append(actual, epochs.LabelEntry(entry).Epochs)
	}
	require.Equal(t, []segment.EpochRange{{First: 0, Last: 8}, {First: 7, Last: 8}, {First: 7, Last: 8}, {First: 8, Last: 8}},
		actual)
}

func TestPackThatWasPreparedBeforeAnEpochDoesNotBegin(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), 1)
	x.commitUpload(testKey, x.newUpload(1, 1, 1))
	begin, _ := newMove(x.GetState().AppliedIndex, model.Entry{Key: testKey})
	x.applyOne(index.StartEpoch{RestoreIndex: 1})
	require.Equal(t, index.Conflict, x.applyOne(begin).Outcome)
}

func TestEntryOfFormat7BelongsToEpoch0(t *testing.T) {
	// The digest, size 9, no flags, revision 0, upload 5, and one of one shards on node 1 at address 3.
	value := slices.Concat(make([]byte, 32), []byte{9, 0, 0}, make([]byte, 7), []byte{5, 1, 1, 1, 0, 3})
	entry, err := model.DecodeEntryValue(testKey, value)
	require.NoError(t, err)
	require.Equal(t, model.Entry{
		Key: testKey, Size: 9, Epochs: segment.EpochRange{Last: 7},
		Placement: model.Placement{Upload: 5, DataShardCount: 1, Holders: []model.Holder{{Node: 1, Address: 3}}},
	}, model.EpochState{Lineage: segment.Lineage{7}, AfterIndexes: []uint64{0}}.LabelEntry(entry))
}
