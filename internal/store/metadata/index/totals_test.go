package index_test

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// newMerge returns the commands of a merge that was prepared at logIndex, which becomes the ID of its list.
func newMerge(logIndex uint64, records ...index.PackRecord) (index.BeginPack, index.MergePacks) {
	list := model.Pack{PackName: model.PackName{Title: records[0].Title, ID: logIndex}, Size: 300, TableSize: 300}
	merge := index.MergePacks{Pack: list, TierID: testTierID}
	for _, record := range records {
		merge.MergedIDs = append(merge.MergedIDs, record.ID)
	}
	return index.BeginPack{PackName: list.PackName, Node: 1, Nonce: 1, StartIndex: logIndex}, merge
}

// requireDerivedKeys compares the totals and the orders of titles with the result of a scan.
func (x *testIndex) requireDerivedKeys(titles []segment.TitleVersion) {
	var usage model.Usage
	var packBytes int64
	expectedOrders := map[index.Order][]index.Title{}
	for _, version := range titles {
		totals, err := x.GetTotals(version)
		require.NoError(x.t, err)
		title, err := x.GetTitle(version)
		require.NoError(x.t, err)
		records, err := x.ListPacks(version)
		require.NoError(x.t, err)
		var expected model.Usage
		var keys []segment.Key
		for _, record := range records {
			keys = append(keys, record.ListKeys()...)
		}
		require.EqualValues(x.t, len(keys), totals.PackedCount)
		for _, entry := range collectRecords(x.t, x.ScanTitleEntries(version)) {
			expected.Add(entry, 1)
			usage.Add(entry, 1)
			keys = append(keys, entry.Key)
		}
		require.Equal(x.t, expected, totals.Usage)
		isSuperseded := slices.Contains(keys, version.Key(segment.TrackSuperseded, 0))
		require.Equal(x.t, isSuperseded, totals.IsSuperseded)
		latest, err := x.FindLatestWatchTime(version.TitleHash)
		require.NoError(x.t, err)
		require.True(x.t, totals.HasSiblings || title.WatchedAt.IsZero() || latest.Equal(title.WatchedAt))
		segmentCount, _ := expected.CountEntries()
		for order, isMember := range map[index.Order]bool{
			index.OrderStored: len(keys) > 0, index.OrderUnpacked: len(expected) > 0, index.OrderUnpackedSegments: segmentCount > 0,
			index.OrderReplaceable: isSuperseded || totals.HasSiblings, index.OrderMergeable: len(records) > index.MaxPackRecords,
		} {
			if expectedOrders[order] = slices.Clip(expectedOrders[order]); isMember {
				expectedOrders[order] = append(expectedOrders[order], title)
			}
		}
		packBytes += totals.PackBytes
	}
	require.Equal(x.t, usage.AppendTo(nil), x.GetUsage().AppendTo(nil))
	require.EqualValues(x.t, x.GetState().ColdTier.PackBytes, packBytes)
	for order, expected := range expectedOrders {
		slices.SortStableFunc(expected, func(left, right index.Title) int { return left.WatchedAt.Compare(right.WatchedAt) })
		require.Equal(x.t, expected, collectRecords(x.t, x.ScanOrder(order, index.Title{})), "order %d", order)
	}
}

// drawCommands returns commands for one of titles that are valid now.
func (x *testIndex) drawCommands(t *rapid.T, titles []segment.TitleVersion) []index.Command {
	title, logIndex := rapid.SampledFrom(titles).Draw(t, "title"), x.GetState().AppliedIndex
	entries := collectRecords(t, x.ScanTitleEntries(title))
	records, err := x.ListPacks(title)
	require.NoError(t, err)
	nodes := rapid.SampledFrom([][]model.NodeID{{1, 2}, {2, 3}, {1, 2, 3}}).Draw(t, "nodes")
	upload := x.newUpload(model.UploadID(logIndex), len(nodes)-1, nodes...)
	switch kind := rapid.IntRange(0, 30).Draw(t, "kind"); {
	case kind == 17:
		return []index.Command{index.RetireTitle{Title: title}}
	case kind%6 == 1:
		return []index.Command{index.TouchTitle{Title: title, WatchedAt: time.Unix(rapid.Int64Range(1, 9).Draw(t, "time"), 0)}}
	case kind%6 == 2 && len(entries) > 0:
		begin, commit := newMove(logIndex, entries[:rapid.IntRange(1, min(2, len(entries))).Draw(t, "count")]...)
		begin.StartIndex = logIndex
		return []index.Command{begin, commit}
	case kind%6 == 3 && len(entries) > 0:
		entry := rapid.SampledFrom(entries).Draw(t, "replaced")
		if rapid.Bool().Draw(t, "keeps the upload") {
			upload = x.newUpload(entry.Placement.Upload, int(entry.Placement.DataShardCount), 2)
		}
		return []index.Command{index.ReplacePlacement{Key: entry.Key, ExpectedRevision: entry.Revision, Upload: upload}}
	case kind == 4 && len(records) > 1:
		begin, merge := newMerge(logIndex, records...)
		return []index.Command{begin, merge}
	}
	commit := index.Commit{Size: rapid.SampledFrom([]int{5, 300, 9000, 750_000}).Draw(t, "size"), Upload: upload}
	commit.Key = rapid.SampledFrom([]segment.Key{
		title.Key(segment.Track720p, uint32(logIndex)), title.Key(segment.TrackSourceIndex, uint32(logIndex)),
		title.Key(segment.TrackSuperseded, 0),
	}).Draw(t, "key")
	if commit.Size == 5 {
		commit.Value, commit.Upload = []byte("value"), model.Upload{ID: upload.ID}
	}
	return []index.Command{commit}
}

type shardAddress struct {
	key    segment.Key
	upload model.UploadID
	model.Holder
}

func listShardAddresses(entry model.Entry) (addresses []shardAddress) {
	for _, holder := range entry.Placement.Holders {
		addresses = append(addresses, shardAddress{entry.Key, entry.Placement.Upload, holder})
	}
	return addresses
}

// The log may apply any proposal late, and more than once.
func TestDerivedKeysAndFreedShardsFollowAnyOrderOfCommands(t *testing.T) {
	titles := []segment.TitleVersion{{TitleHash: 1, Version: 1}, {TitleHash: 1, Version: 2}, {TitleHash: 2, Version: 1}}
	rapid.Check(t, func(t *rapid.T) {
		x := openIndex(t, vfs.NewMem(), 3)
		x.applyOne(index.SetColdTier{ID: testTierID})
		var proposed []index.Command
		referenced, isFinal, isCommitted := map[shardAddress]bool{}, map[shardAddress]bool{}, map[model.PackName]bool{}
		for range 80 {
			commands := x.drawCommands(t, titles)
			if proposed = append(proposed, commands...); rapid.IntRange(0, 3).Draw(t, "repeats") == 0 {
				commands = []index.Command{rapid.SampledFrom(proposed).Draw(t, "repetition")}
			}
			x.applyAll(commands...)
			dropped := maps.Clone(referenced)
			clear(referenced)
			for _, entry := range collectRecords(t, x.ScanEntries(segment.Key{})) {
				for _, address := range listShardAddresses(entry) {
					require.False(t, isFinal[address], "a shard that was freed for good is referenced")
					referenced[address] = true
					delete(dropped, address)
				}
			}
			logIndex := x.GetState().AppliedIndex
			for _, freed := range collectRecords(t, x.ScanFreedShards(logIndex-1, logIndex)) {
				for _, address := range listShardAddresses(freed.Entry) {
					require.True(t, dropped[address])
					isFinal[address] = freed.IsFinal
					delete(dropped, address)
				}
			}
			require.Empty(t, dropped, "no record has these shards")
			x.requireNoCommittedPackIsPending(titles, isCommitted)
		}
		x.requireDerivedKeys(titles)
	})
}

// requireNoCommittedPackIsPending adds the current packs of titles to isCommitted. A pending pack can be deleted.
func (x *testIndex) requireNoCommittedPackIsPending(titles []segment.TitleVersion, isCommitted map[model.PackName]bool) {
	for _, pending := range collectRecords(x.t, x.ScanPendingPacks()) {
		totals, err := x.GetTotals(pending.Title)
		require.NoError(x.t, err)
		require.False(x.t, isCommitted[pending.PackName] && !totals.IsEmpty(), "committed pack %d is pending", pending.ID)
	}
	for _, title := range titles {
		records, err := x.ListPacks(title)
		require.NoError(x.t, err)
		for _, record := range records {
			isCommitted[record.PackName] = true
		}
	}
}

func TestErasureRemovesAValueFromTheLowestLevel(t *testing.T) {
	fs := vfs.NewMem()
	x, value := openIndex(t, fs, 1), []byte("secret value")
	countCopies := func() (count int) {
		names, err := fs.List("/index/current")
		require.NoError(t, err)
		for _, name := range names {
			if file, err := fs.Open("/index/current/" + name); err == nil { // Pebble deletes files meanwhile.
				content, _ := io.ReadAll(file)
				count += bytes.Count(content, value)
				require.NoError(t, file.Close())
			}
		}
		return count
	}
	x.applyOne(index.Commit{Key: testKey, Size: len(value), Value: value})
	require.NoError(t, x.CompactAll())
	x.applyOne(index.RetireTitle{Title: testTitle})
	require.Positive(t, countCopies())
	require.NoError(t, x.EraseRetiredValues(t.Context()))
	require.Zero(t, countCopies())
}
