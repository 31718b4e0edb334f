package index_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const testTierID = 9

func newMove(id uint64, entries ...model.Entry) (index.BeginPack, index.CommitPack) {
	pack := model.Pack{PackName: model.PackName{Title: entries[0].Key.Title, ID: id}, Size: 128 << 20, TableSize: 12_000}
	pack.TableDigest = segment.ComputeDigest(fmt.Append(nil, id))
	return index.BeginPack{PackName: pack.PackName, Node: 1, Nonce: 1},
		index.CommitPack{PackRecord: index.NewPackRecord(pack, entries), TierID: testTierID}
}

// The log may apply any proposal late, and more than once.
func TestNoOrderOfCommandsDeletesACommittedPackOrPacksAKeyTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x := openIndex(t, vfs.NewMem(), 3)
		x.applyOne(index.SetColdTier{ID: testTierID})
		x.commitUpload(testKey, x.newUpload(1, 1, 1, 2))
		first, _ := x.GetState().FindMember(1)
		commands := []index.Command{
			index.DeclareLost{Node: 1, Incarnation: first.Incarnation}, index.SetColdTier{ID: 10, PreviousID: testTierID},
			index.StartIncarnation{Process: index.Process{Node: 1, Nonce: 2}, PreviousIncarnation: first.Incarnation},
		}
		for id := range uint64(2) {
			begin, commit := newMove(id+1, model.Entry{Key: testKey})
			commands = append(commands, begin, commit, index.AbortPack{PackName: begin.PackName, Node: model.NodeID(id + 1)})
		}
		isDeleted := map[model.PackName]bool{}
		for _, command := range rapid.SliceOfN(rapid.SampledFrom(commands), 10, 30).Draw(t, "commands") {
			outcome := x.applyOne(command).Outcome
			if abort, isAbort := command.(index.AbortPack); isAbort && outcome == index.Applied {
				isDeleted[abort.PackName] = true
				x.applyOne(index.ForgetPack{PackName: abort.PackName})
			}
		}
		entry, err := x.Lookup(testKey)
		require.NoError(t, err)
		tier := x.GetState().ColdTier
		require.Len(t, collectRecords(t, x.ScanPendingPacks()), int(tier.PendingCount))
		if entry.Pack != nil {
			require.False(t, isDeleted[entry.Pack.PackName])
			require.Equal(t, []uint64{testTierID, 1}, []uint64{tier.ID, tier.PackCount})
		}
	})
}

// BenchmarkPackedIndexSize reports the index size for titles of one hour in all encoded renditions, with audio.
func BenchmarkPackedIndexSize(b *testing.B) {
	directory := b.TempDir()
	opened, err := index.Open(index.Config{Config: database.Config{FS: vfs.Default, Directory: directory, Logger: slog.Default()}})
	require.NoError(b, err)
	defer opened.Close()
	x := &testIndex{Index: opened, t: b}
	x.growTo(1)
	x.applyOne(index.SetColdTier{ID: testTierID})
	segmentBytes := map[segment.Track]int{segment.NewTrack(segment.KindAudio, 0): 32_000}
	for _, rendition := range segment.Renditions {
		segmentBytes[rendition.Track] = rendition.BitsPerSecond / 4
	}
	for b.Loop() {
		title := segment.TitleVersion{TitleHash: rand.Uint64(), Version: segment.Version(rand.Uint64())}
		var commands []index.Command
		for track, size := range segmentBytes {
			var entries []model.Entry
			for segmentIndex := range uint32(1800) {
				entries = append(entries, model.Entry{Key: title.Key(track, segmentIndex)})
				commands = append(commands, index.Commit{Key: title.Key(track, segmentIndex), Upload: x.newUpload(1, 1, 1)})
			}
			for packed := range slices.Chunk(entries, min(128<<20/size, 900)) {
				begin, commit := newMove(rand.Uint64(), packed...)
				commands = append(commands, begin, commit)
			}
		}
		x.applyAll(commands...)
	}
	require.Equal(b, x.GetState().EntryCount, x.GetState().ColdTier.EntryCount)
	require.NoError(b, x.CompactAll())
	indexBytes := x.MeasureBytes()
	b.ReportMetric(float64(indexBytes)/float64(b.N), "bytes/title")
	b.ReportMetric(float64(indexBytes)/float64(x.GetState().ColdTier.PackCount), "bytes/pack")
}
