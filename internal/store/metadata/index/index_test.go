package index_test

import (
	"iter"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

var (
	testTitle = segment.TitleVersion{TitleHash: 7, Version: 1}
	testKey   = testTitle.Key(segment.Track720p, 3)
)

type testingT interface {
	require.TestingT
	Cleanup(func())
}

type testIndex struct {
	*index.Index
	t testingT
}

// openIndex opens the index in fs and adds the members 1 to nodeCount.
func openIndex(t testingT, fs vfs.FS, nodeCount int) *testIndex {
	opened, err := index.Open(index.Config{Config: database.Config{FS: fs, Directory: "/index", Logger: slog.Default()}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	x := &testIndex{Index: opened, t: t}
	x.growTo(nodeCount)
	return x
}

func (x *testIndex) growTo(nodeCount int) {
	for id := range model.NodeID(nodeCount) {
		x.applyOne(index.AddMember{Process: index.Process{Node: id + 1, Nonce: 1}})
	}
}

func (x *testIndex) applyAll(commands ...index.Command) ([]index.Result, index.Changes) {
	decoded, err := index.DecodeCommands(index.AppendCommands(nil, commands...))
	require.NoError(x.t, err)
	results, changes, err := x.Apply([]index.LogEntry{{Index: x.GetState().AppliedIndex + 1, Term: 1, Commands: decoded}})
	require.NoError(x.t, err)
	return results[0], changes
}

func (x *testIndex) applyOne(command index.Command) index.Result {
	results, _ := x.applyAll(command)
	return results[0]
}

// newUpload returns current receipts in which node n holds shard n.
func (x *testIndex) newUpload(id model.UploadID, dataShardCount int, nodes ...model.NodeID) model.Upload {
	upload := model.Upload{ID: id, DataShardCount: uint8(dataShardCount)}
	for _, node := range nodes {
		holder := model.Holder{Node: node, Shard: uint8(node), Address: x.GetState().AppliedIndex << 20}
		upload.Receipts = append(upload.Receipts, model.Receipt{Holder: holder, WriteIndex: x.GetState().AppliedIndex})
	}
	return upload
}

func (x *testIndex) commitUpload(key segment.Key, upload model.Upload) index.Outcome {
	return x.applyOne(index.Commit{Key: key, Digest: segment.Digest{byte(upload.ID)}, Size: 9, Upload: upload}).Outcome
}

func collectRecords[T any](t testingT, scan iter.Seq2[T, error]) (records []T) {
	for record, err := range scan {
		require.NoError(t, err)
		records = append(records, record)
	}
	return records
}

func TestCommitRequiresEnoughHoldersForAnyMinority(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), 0)
	key := testKey
	for nodeCount := 1; nodeCount <= model.MaxNodeCount; nodeCount++ {
		x.growTo(nodeCount)
		minoritySize := nodeCount - (nodeCount/2 + 1)
		for holderCount := range nodeCount + 1 {
			for dataShardCount := range nodeCount + 1 {
				key.Index++
				outcome := x.commitUpload(key, x.newUpload(1, dataShardCount, x.GetState().GetMemberSet().ListIDs()[:holderCount]...))
				require.Equal(t, dataShardCount > 0 && holderCount-minoritySize >= dataShardCount, outcome == index.Applied)
			}
		}
	}
}

func TestCommitIgnoresInvalidReceipts(t *testing.T) {
	for name, invalidate := range map[string]func(*testIndex, *model.Receipt){
		"repeated node":  func(_ *testIndex, receipt *model.Receipt) { receipt.Node = 1 },
		"repeated shard": func(_ *testIndex, receipt *model.Receipt) { receipt.Shard = 1 },
		"not a member":   func(_ *testIndex, receipt *model.Receipt) { receipt.Node = 200 },
		"aborted":        func(x *testIndex, _ *model.Receipt) { x.applyOne(index.AbortUploads{BeforeIndex: 1 << 60}) },
		"node restarted": func(x *testIndex, _ *model.Receipt) {
			x.applyOne(index.StartIncarnation{Process: index.Process{Node: 3, Nonce: 2}, PreviousIncarnation: 3})
		},
	} {
		t.Run(name, func(t *testing.T) {
			x := openIndex(t, vfs.NewMem(), 3)
			upload := x.newUpload(1, 2, 1, 2, 3)
			invalidate(x, &upload.Receipts[2])
			require.Equal(t, index.NotDurable, x.commitUpload(testKey, upload))
			require.Equal(t, index.Applied, x.commitUpload(testKey, x.newUpload(2, 2, 1, 2, 3)))
		})
	}
}

func TestKeysStayWrittenOnceAfterLeavingThePresenceCache(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), 1)
	key, rejected := testKey, make([]index.Command, 200_000)
	for generation := range 4 {
		for offset := range rejected {
			rejected[offset] = index.Commit{Key: segment.Key{Track: segment.Track(generation), Index: uint32(offset) * 64}}
		}
		if generation != 2 {
			key.Index++
			require.Equal(t, index.Applied, x.commitUpload(key, x.newUpload(1, 1, 1)))
			for earlier := key; earlier != testKey; earlier.Index-- {
				require.Equal(t, index.Conflict, x.commitUpload(earlier, x.newUpload(2, 1, 1)))
			}
		}
		x.applyAll(rejected...)
	}
}

func TestDelayedStartOfDeadProcessIsRejected(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), 1)
	live := index.StartIncarnation{Process: index.Process{Node: 1, Nonce: 3, Address: "new"}, PreviousIncarnation: 1}
	dead := index.StartIncarnation{Process: index.Process{Node: 1, Nonce: 2, Address: "old"}, PreviousIncarnation: 1}
	require.Equal(t, index.Applied, x.applyOne(live).Outcome)
	require.Equal(t, index.Conflict, x.applyOne(dead).Outcome)
	require.Equal(t, index.Applied, x.applyOne(live).Outcome)
	require.Equal(t, []model.Member{{ID: 1, Address: "new", Incarnation: 2, Nonce: 3}}, x.GetState().Members)
}

func TestReplacePlacementMergesRepairsAndSwapsUploads(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), 3)
	replacePlacement := func(revision uint32, upload model.Upload) index.Result {
		return x.applyOne(index.ReplacePlacement{Key: testKey, ExpectedRevision: revision, Upload: upload})
	}
	require.Equal(t, index.NotFound, replacePlacement(0, x.newUpload(1, 2, 1, 2, 3)).Outcome)
	x.commitUpload(testKey, x.newUpload(1, 2, 1, 2, 3))
	beforeMembership := x.newUpload(1, 2, 4)
	x.growTo(7)
	require.Equal(t, index.NotDurable, replacePlacement(0, beforeMembership).Outcome)
	require.False(t, replacePlacement(0, x.newUpload(1, 2, 4)).Entry.Placement.IsDurable(3))
	repair := x.newUpload(1, 2, 1, 5)
	merged := replacePlacement(0, repair).Entry
	require.True(t, merged.Placement.IsDurable(3))
	require.Equal(t, repair.Receipts[0].Holder, merged.Placement.Holders[0])
	require.Equal(t, merged, replacePlacement(0, repair).Entry)

	displacingTwo := x.newUpload(1, 2, 1)
	displacingTwo.Receipts[0].Shard = 2
	require.Equal(t, index.NotDurable, replacePlacement(2, displacingTwo).Outcome)
	require.Equal(t, index.NotDurable, replacePlacement(2, x.newUpload(2, 2, 1, 2, 3, 4)).Outcome)
	require.Equal(t, index.Conflict, replacePlacement(1, x.newUpload(2, 1, 1, 2, 3, 4)).Outcome)
	results, changes := x.applyAll(index.ReplacePlacement{Key: testKey, ExpectedRevision: 2, Upload: x.newUpload(2, 1, 1, 2, 3, 4)})
	require.Equal(t, []index.Replacement{{Old: merged, New: results[0].Entry}}, changes.Replaced)
	require.Equal(t, merged.Digest, results[0].Entry.Digest)
	require.Len(t, results[0].Entry.Placement.Holders, 4)
}

func TestScansCrossPagesAndReportLastWatchedTime(t *testing.T) {
	const titleCount = 1200
	x := openIndex(t, vfs.NewMem(), 1)
	for titleHash := range uint64(titleCount) {
		for segmentIndex := range uint32(2) {
			title := segment.TitleVersion{TitleHash: titleHash, Version: 1}
			x.commitUpload(title.Key(segment.Track720p, segmentIndex), x.newUpload(1, 1, 1))
		}
	}
	x.applyAll(
		index.TouchTitle{Title: testTitle, TitleID: "film", WatchedAt: time.Unix(200, 0)},
		index.TouchTitle{Title: testTitle, WatchedAt: time.Unix(100, 0)},
	)
	require.Len(t, collectRecords(t, x.ScanEntries(segment.Key{})), 2*titleCount)
	titles := collectRecords(t, x.ScanTitles(testTitle))
	require.Len(t, titles, titleCount-int(testTitle.TitleHash))
	require.Equal(t, index.Title{TitleVersion: testTitle, ID: "film", WatchedAt: time.Unix(200, 0)}, titles[0])
	require.Zero(t, titles[1].WatchedAt)

	x.applyAll(index.RetireTitle{Title: testTitle}, index.TouchTitle{Title: testTitle, WatchedAt: time.Unix(300, 0)})
	require.Equal(t, titles[1:], collectRecords(t, x.ScanTitles(testTitle)))
}

func TestDiscardedIndexReportsNoMissUntilItHasCaughtUp(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), 1)
	x.commitUpload(testKey, x.newUpload(1, 1, 1))
	require.NoError(t, x.Discard(database.ErrDamaged))
	x.growTo(1)
	_, err := x.Lookup(testKey)
	require.ErrorIs(t, err, index.ErrUnavailable)
	x.commitUpload(testKey, x.newUpload(1, 1, 1))
	_, err = x.Lookup(testKey)
	require.NoError(t, err)
}
