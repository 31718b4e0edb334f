package index_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// referenceIndex is the write-once map without storage, batching or caching.
type referenceIndex struct {
	entries map[segment.Key]model.Entry
	retired map[segment.TitleVersion]bool
}

func (m referenceIndex) applyCommand(command index.Command, logIndex uint64) (index.Outcome, model.Entry) {
	commit, isCommit := command.(index.Commit)
	if !isCommit {
		title := command.(index.RetireTitle).Title
		m.retired[title] = true
		maps.DeleteFunc(m.entries, func(key segment.Key, _ model.Entry) bool { return key.Title == title })
		return index.Applied, model.Entry{}
	}
	if m.retired[commit.Key.Title] {
		return index.Retired, model.Entry{}
	}
	if _, isFound := m.entries[commit.Key]; !isFound {
		if commit.AbsentKey != nil && m.entries[*commit.AbsentKey].Key == *commit.AbsentKey {
			return index.ConditionFailed, model.Entry{}
		}
		placement := model.Placement{Upload: commit.Upload.ID, DataShardCount: commit.Upload.DataShardCount, Holders: []model.Holder{}}
		for _, receipt := range commit.Upload.Receipts {
			placement.Holders = append(placement.Holders, receipt.Holder)
		}
		m.entries[commit.Key] = model.Entry{
			Key: commit.Key, Size: commit.Size, IsSealed: true, Value: commit.Value, Placement: placement, LogIndex: logIndex,
		}
	}
	if m.entries[commit.Key].Placement.Upload != commit.Upload.ID {
		return index.Conflict, m.entries[commit.Key]
	}
	return index.Applied, m.entries[commit.Key]
}

func (m referenceIndex) checkTitle(t *rapid.T, x *testIndex, title segment.TitleVersion) {
	readySets, err := x.GetReadySets(title)
	_, missErr := x.Lookup(title.Key(segment.Track360p, 0))
	if m.retired[title] {
		require.ErrorIs(t, err, model.ErrRetired)
		require.ErrorIs(t, missErr, model.ErrRetired)
		return
	}
	require.NoError(t, err)
	require.ErrorIs(t, missErr, model.ErrNotFound)
	expected := map[segment.Track]segment.IndexSet{}
	for key, entry := range m.entries {
		if readySet := expected[key.Track]; key.Title == title {
			readySet.Add(key.Index)
			expected[key.Track] = readySet
			actual, _ := x.Lookup(key)
			require.Equal(t, entry, actual)
		}
	}
	require.Equal(t, expected, readySets)
}

func (m referenceIndex) mergePacks(t *rapid.T, x *testIndex, title segment.TitleVersion) {
	records, err := x.ListPacks(title)
	if require.NoError(t, err); len(records) < 2 {
		return
	}
	begin, merge := newMerge(x.GetState().AppliedIndex, records[:rapid.IntRange(2, len(records)).Draw(t, "count")]...)
	x.applyAll(begin, merge)
	for key, entry := range m.entries {
		if entry.Pack != nil && slices.Contains(merge.MergedIDs, entry.Pack.ID) {
			m.entries[key] = merge.NewEntry(key)
		}
	}
}

func TestIndexAgreesWithModel(t *testing.T) {
	titles := []segment.TitleVersion{{}, {Version: 1}, testTitle, {TitleHash: math.MaxUint64, Version: math.MaxUint64}}
	rapid.Check(t, func(t *rapid.T) {
		fs, m := vfs.NewMem(), referenceIndex{entries: map[segment.Key]model.Entry{}, retired: map[segment.TitleVersion]bool{}}
		x := openIndex(t, fs, 1)
		commandGenerator := rapid.Custom(func(t *rapid.T) index.Command {
			title := rapid.SampledFrom(titles).Draw(t, "title")
			if rapid.IntRange(0, 30).Draw(t, "kind") == 20 {
				return index.RetireTitle{Title: title}
			}
			track := rapid.SampledFrom([]segment.Track{segment.TrackManifest, segment.Track720p}).Draw(t, "track")
			key := title.Key(track, rapid.SampledFrom([]uint32{0, 1, 63, 64, 65, 128}).Draw(t, "index"))
			upload := x.newUpload(model.UploadID(rapid.IntRange(1, 2).Draw(t, "upload")), 1, 1)
			absentKey := rapid.SampledFrom([]*segment.Key{nil, nil, new(title.Key(segment.Track720p, 65))}).Draw(t, "absent key")
			if rapid.Bool().Draw(t, "has value") {
				return index.Commit{
					Key: key, Size: 5, IsSealed: true, Value: []byte("value"), Upload: model.Upload{ID: upload.ID}, AbsentKey: absentKey,
				}
			}
			return index.Commit{Key: key, Size: 300, IsSealed: true, Upload: upload, AbsentKey: absentKey}
		})
		t.Repeat(map[string]func(*rapid.T){
			"apply": func(t *rapid.T) {
				commands := rapid.SliceOfN(commandGenerator, 1, 20).Draw(t, "commands")
				results, _ := x.applyAll(commands...)
				for offset, command := range commands {
					outcome, entry := m.applyCommand(command, x.GetState().AppliedIndex)
					require.Equal(t, index.Result{Outcome: outcome, Entry: entry, LogIndex: x.GetState().AppliedIndex}, results[offset])
				}
			},
			"pack": func(t *rapid.T) {
				title := rapid.SampledFrom(titles).Draw(t, "packed title")
				entries := slices.DeleteFunc(collectRecords(t, x.ScanTitleEntries(title)),
					func(model.Entry) bool { return rapid.Bool().Draw(t, "stays hot") })
				if len(entries) == 0 {
					return
				}
				begin, commit := newMove(x.GetState().AppliedIndex, entries...)
				begin.StartIndex = x.GetState().AppliedIndex
				x.applyAll(index.SetColdTier{ID: testTierID}, begin, commit)
				for _, entry := range entries {
					m.entries[entry.Key] = commit.NewEntry(entry.Key)
				}
			},
			"merge": func(t *rapid.T) { m.mergePacks(t, x, rapid.SampledFrom(titles).Draw(t, "merged title")) },
			"reopen": func(t *rapid.T) {
				require.NoError(t, x.Flush())
				require.NoError(t, x.Close())
				x = openIndex(t, fs, 0)
			},
			"": func(t *rapid.T) { m.checkTitle(t, x, rapid.SampledFrom(titles).Draw(t, "checked title")) },
		})
		hot := slices.DeleteFunc(slices.Collect(maps.Values(m.entries)), func(entry model.Entry) bool { return entry.Pack != nil })
		require.ElementsMatch(t, hot, collectRecords(t, x.ScanEntries(segment.Key{})))
		require.EqualValues(t, len(m.entries)-len(hot), x.GetState().ColdTier.EntryCount)
		storedTitles := map[index.Title]bool{}
		for key := range m.entries {
			storedTitles[index.Title{TitleVersion: key.Title}] = true
		}
		require.ElementsMatch(t, slices.Collect(maps.Keys(storedTitles)), collectRecords(t, x.ScanTitles(segment.TitleVersion{})))
		require.EqualValues(t, len(m.entries), x.GetState().EntryCount)
	})
}

func FuzzDecode(f *testing.F) {
	upload := model.Upload{Receipts: []model.Receipt{{WriteIndex: 300}}}
	f.Add(index.AppendCommands(nil, index.Commit{Upload: upload}, index.ReplacePlacement{Upload: upload}, index.AbortUploads{},
		index.RetireTitle{}, index.TouchTitle{TitleID: "film"}, index.StartIncarnation{}, index.AddMember{},
		index.DeclareLost{}, index.SetDraining{IsDraining: true}, index.CompleteRepair{}, index.RemoveMember{},
		index.SuspendDrain{IsSuspended: true}, index.SetRetention{Policy: "policy"}, index.Commit{Provenance: []byte("ranges")}))
	f.Add(index.AppendCommands(nil, index.SetDraining{Nodes: 6, ObservedIndex: 300}))
	f.Add(index.AppendCommands(nil, index.StartEpoch{Nonce: 1, AfterIndex: 2}, index.Commit{AbsentKey: &testKey}))
	f.Add(index.AppendCommands(nil, index.Commit{Size: 1, Value: []byte{1}, Series: new(segment.Series(1)), AbsentKey: &testKey}))
	begin, commit := newMove(1, model.Entry{Key: testKey})
	f.Add(index.AppendCommands(nil, index.SetColdTier{}, begin, commit, index.AbortPack{}, index.ForgetPack{}))
	f.Add(commit.NewEntry(testKey).AppendTo(nil))
	f.Add(model.Entry{Placement: model.Placement{Holders: []model.Holder{{Address: 1 << 40}}}}.AppendTo(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if commands, err := index.DecodeCommands(encoded); err == nil {
			decoded, err := index.DecodeCommands(index.AppendCommands(nil, commands...))
			require.NoError(t, err)
			require.Equal(t, commands, decoded)
		}
		if entry, err := model.DecodeEntry(encoded); err == nil {
			decoded, err := model.DecodeEntry(entry.AppendTo(nil))
			require.NoError(t, err)
			require.Equal(t, entry, decoded)
			_, err = model.DecodeEntry(encoded[:len(encoded)-1])
			require.Error(t, err)
		}
	})
}

func TestDrainInTheLogOfAnEarlierReleaseDecodes(t *testing.T) {
	commands, err := index.DecodeCommands([]byte{9, 6, 1})
	require.NoError(t, err)
	require.Equal(t, []index.Command{index.SetDraining{Nodes: 6, IsDraining: true}}, commands)
}
