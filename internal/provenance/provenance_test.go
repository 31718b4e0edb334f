package provenance

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	titleName  = "film.mp4"
	profile    = "test"
	blockCount = 8
	// editOffset is an offset within a block that no sample covers.
	editOffset = 20_000
	// fileTimeResolution exceeds a kernel tick.
	fileTimeResolution = 12 * time.Millisecond
)

type fakeStore struct {
	mutex     sync.Mutex
	contents  map[segment.Key]storeclient.Content
	listCount int
	epoch     atomic.Uint64
}

func (s *fakeStore) GetEpoch() uint64 { return s.epoch.Load() }

func (s *fakeStore) Get(_ context.Context, key segment.Key) (storeclient.Object, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if content, isFound := s.contents[key]; isFound {
		return storeclient.Object{Data: content.Data}, nil
	}
	return storeclient.Object{}, model.ErrNotFound
}

func (s *fakeStore) PublishContent(_ context.Context, key segment.Key, content storeclient.Content) (model.Entry, bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if content.Epoch != nil && *content.Epoch != s.GetEpoch() {
		return model.Entry{}, false, storeclient.ErrEpochEnded
	}
	_, isTaken := s.contents[key]
	if absentKey := content.AbsentKey; !isTaken && absentKey != nil && s.contents[*absentKey].Data != nil {
		return model.Entry{}, false, model.ErrConditionFailed
	} else if !isTaken {
		s.contents[key] = content
	}
	return model.Entry{Key: key, Provenance: s.contents[key].Provenance}, !isTaken, nil
}

// ListEntries returns no provenance, as for entries in a cold tier.
func (s *fakeStore) ListEntries(context.Context, string) ([]model.Entry, error) { return nil, nil }

func (s *fakeStore) ListCompleteEntries(context.Context, string, segment.TitleVersion) (entries []model.Entry, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listCount++
	for key, content := range s.contents {
		entries = append(entries, model.Entry{Key: key, Provenance: content.Provenance})
	}
	return entries, nil
}

// machine is a worker with its own copy of the source.
type machine struct {
	*testing.T
	path  string
	store *fakeStore
	guard *Guard
}

func newMachines(t *testing.T) (first, second *machine) {
	store := &fakeStore{contents: map[segment.Key]storeclient.Content{}}
	newMachine := func(hostName string) *machine {
		directory := t.TempDir()
		catalog, err := archive.Open(archive.Config{Location: directory})
		require.NoError(t, err)
		guard := NewGuard(Config{Catalog: catalog, Store: store, Profile: profile})
		guard.hostName = hostName
		created := &machine{T: t, path: filepath.Join(directory, titleName), store: store, guard: guard}
		created.writeFile()
		return created
	}
	return newMachine("first"), newMachine("second")
}

// writeFile writes the source in place, with the bytes at editedOffsets inverted. Its revision stays the same.
func (m *machine) writeFile(editedOffsets ...int) {
	data := make([]byte, blockCount*blockBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, offset := range editedOffsets {
		data[offset] ^= 0xff
	}
	time.Sleep(fileTimeResolution)
	require.NoError(m, os.WriteFile(m.path, data, 0o600))
	require.NoError(m, os.Chtimes(m.path, time.Time{}, time.Unix(1e9, 0)))
}

func (m *machine) getTitle(generation segment.Generation) segment.TitleRef {
	revision, err := m.guard.config.Catalog.GetRevision(m.Context(), titleName)
	require.NoError(m, err)
	return segment.NewTitleRef(titleName, revision, profile, generation)
}

func (m *machine) readBlock(generation segment.Generation, index int) *File {
	title := m.getTitle(generation)
	opened, err := m.guard.config.Catalog.Open(m.Context(), titleName, title.Revision)
	require.NoError(m, err)
	file := m.guard.TrackFile(title, opened)
	_, err = file.ReadAt(m.Context(), make([]byte, blockBytes/2), int64(index)*blockBytes)
	require.NoError(m, err)
	return file
}

func (m *machine) publishSegment(file *File, index int) error {
	var content storeclient.Content
	if _, _, err := file.Publish(m.Context(), file.title.Key(segment.Track360p, uint32(index)), &content); err != nil {
		return err
	}
	return file.ConfirmPublish(m.Context(), content.Provenance)
}

// encodeSegment publishes a segment that is made from the block at index.
func (m *machine) encodeSegment(generation segment.Generation, index int) error {
	return m.publishSegment(m.readBlock(generation, index), index)
}

// pausePublish runs duringPause between the checks of the next publish and its commit.
func (m *machine) pausePublish(duringPause func()) {
	m.guard.config.Store = hookedStore{fakeStore: m.store, beforePublish: func() {
		m.guard.config.Store = m.store
		duringPause()
	}}
}

func (m *machine) requireSuperseded(generation segment.Generation, err error) {
	m.Helper()
	require.Equal(m, problem.VersionGone, problem.GetCode(err), err)
	_, err = m.store.Get(m.Context(), m.getTitle(generation).Key(segment.TrackSuperseded, 0))
	require.NoError(m, err)
}

func TestEditSupersedesExactlyIfAStoredSegmentReadIt(t *testing.T) {
	storedBlocks := []int{1, 2, 5}
	for editedBlock := range blockCount {
		worker, _ := newMachines(t)
		for _, index := range storedBlocks {
			require.NoError(t, worker.encodeSegment(0, index))
		}
		worker.writeFile(editedBlock*blockBytes + editOffset)
		if err := worker.encodeSegment(0, 3); slices.Contains(storedBlocks, editedBlock) {
			worker.requireSuperseded(0, err)
			require.NoError(t, worker.encodeSegment(1, 3))
		} else {
			require.NoError(t, err, "block %d", editedBlock)
		}
	}
}

func TestChmodCostsOneComparisonForAllNodes(t *testing.T) {
	worker, _ := newMachines(t)
	require.NoError(t, worker.encodeSegment(0, 1))
	require.Zero(t, worker.store.listCount)
	time.Sleep(fileTimeResolution)
	require.NoError(t, os.Chmod(worker.path, 0o640))
	require.NoError(t, worker.encodeSegment(0, 2))
	require.NoError(t, NewGuard(worker.guard.config).CheckTitle(t.Context(), worker.getTitle(0)))
	require.Equal(t, 1, worker.store.listCount)
}

func TestCopiesThatDifferOutsideTheSamplesNeverMix(t *testing.T) {
	for _, isFirstEarlier := range []bool{true, false} {
		earlier, later := newMachines(t)
		later.writeFile(4*blockBytes+editOffset, 5*blockBytes+editOffset)
		time.Sleep(clockMargin)
		require.NoError(t, earlier.encodeSegment(0, 1))
		require.NoError(t, later.encodeSegment(0, 2))
		if !isFirstEarlier {
			earlier, later = later, earlier
		}
		require.NoError(t, earlier.encodeSegment(0, 4))
		later.requireSuperseded(0, later.encodeSegment(0, 5))
		require.NotContains(t, later.store.contents, later.getTitle(0).Key(segment.Track360p, 5))
	}
}

func TestConcurrentPublishesOfDifferentCopiesSupersede(t *testing.T) {
	first, second := newMachines(t)
	second.writeFile(4*blockBytes+editOffset, 5*blockBytes+editOffset)
	paused := first.readBlock(0, 4)
	_, err := paused.GetProvenance(t.Context())
	require.NoError(t, err)
	require.NoError(t, second.encodeSegment(0, 5))
	first.requireSuperseded(0, first.publishSegment(paused, 4))
}

func TestTrustedOlderCopyIsOnlySampled(t *testing.T) {
	first, second := newMachines(t)
	second.guard.config.TrustsOlderCopies = true
	_, diverged := newMachines(t)
	diverged.store, diverged.guard.config.Store = first.store, first.store
	diverged.writeFile(blockCount * blockBytes / (sampleCount + 1))
	time.Sleep(clockMargin)
	require.NoError(t, first.encodeSegment(0, 1))
	require.NoError(t, second.encodeSegment(0, 2))
	require.Zero(t, first.store.listCount)
	require.Len(t, first.store.contents, 3, "two segments and the first record")
	diverged.requireSuperseded(0, diverged.encodeSegment(0, 3))
}

func TestDivergedCopiesSupersedeOnceEach(t *testing.T) {
	first, second := newMachines(t)
	second.writeFile(blockBytes + editOffset)
	require.NoError(t, first.encodeSegment(0, 1))
	second.requireSuperseded(0, second.guard.CheckTitle(t.Context(), second.getTitle(0)))
	require.NoError(t, first.encodeSegment(1, 1))
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(second.encodeSegment(1, 2)))
	first.writeFile(blockBytes + editOffset)
	first.requireSuperseded(1, first.encodeSegment(1, 2))
}

func TestEditDuringATaskFailsIt(t *testing.T) {
	worker, _ := newMachines(t)
	require.NoError(t, worker.encodeSegment(0, 0))
	file := worker.readBlock(0, 1)
	worker.writeFile(blockBytes + editOffset)
	_, err := file.ReadAt(t.Context(), make([]byte, 1), 2*blockBytes)
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
	_, err = file.GetProvenance(t.Context())
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
}

func TestLatePublishOfOldContentSupersedes(t *testing.T) {
	worker, _ := newMachines(t)
	paused := worker.readBlock(0, 1)
	_, err := paused.GetProvenance(t.Context())
	require.NoError(t, err)
	worker.pausePublish(func() {
		worker.writeFile(blockBytes+editOffset, 2*blockBytes+editOffset)
		require.NoError(t, worker.encodeSegment(0, 2))
	})
	worker.requireSuperseded(0, worker.publishSegment(paused, 1))
}

func TestPartsOfDifferentContentsAreNotJoined(t *testing.T) {
	joiner, other := newMachines(t)
	other.writeFile(2*blockBytes + editOffset)
	adoptPart := func(file *File, index int) error {
		provenance, err := other.readBlock(0, index).GetProvenance(t.Context())
		require.NoError(t, err)
		return file.AdoptProvenance(t.Context(), provenance)
	}
	file := joiner.readBlock(0, 4)
	require.NoError(t, adoptPart(file, 3))
	require.Equal(t, segment.IndexSet{{Start: 3, End: 5}}, file.hasher.hashed.blocks)
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(adoptPart(file, 2)))
}

func TestReadSetRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := readSet{digest: rapid.Uint64().Draw(t, "digest")}
		for _, index := range rapid.SliceOf(rapid.Uint32Max(999)).Draw(t, "blocks") {
			expected.blocks.Add(index)
		}
		actual, err := decodeReadSet(expected.encode(), 1000*blockBytes)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func FuzzDecodeReadSet(f *testing.F) {
	f.Add(readSet{blocks: segment.IndexSet{{Start: 1, End: 3}}}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, _ := decodeReadSet(encoded, blockCount*blockBytes)
		for _, blocks := range decoded.blocks {
			require.LessOrEqual(t, int(blocks.End), blockCount)
		}
	})
}

// BenchmarkReadSegment measures a worker's first read of 2 MiB of a title, the size of a typical segment's source.
func BenchmarkReadSegment(b *testing.B) {
	directory, buffer := b.TempDir(), make([]byte, 32<<10)
	require.NoError(b, os.WriteFile(filepath.Join(directory, titleName), make([]byte, blockCount*blockBytes), 0o600))
	for _, mode := range []string{"untracked", "accepted", "unchecked"} {
		b.Run(mode, func(b *testing.B) {
			catalog, _ := archive.Open(archive.Config{Location: directory, CacheBytes: 3 * blockBytes})
			revision, _ := catalog.GetRevision(b.Context(), titleName)
			guard := NewGuard(Config{Catalog: catalog, Store: &fakeStore{contents: map[segment.Key]storeclient.Content{}}})
			for b.Loop() {
				opened, err := catalog.Open(b.Context(), titleName, revision)
				require.NoError(b, err)
				if mode == "unchecked" {
					guard.accepted.InvalidateAll()
				}
				file := &File{File: opened}
				if mode != "untracked" {
					file = guard.TrackFile(segment.NewTitleRef(titleName, revision, profile, 0), opened)
				}
				for offset := int64(0); offset < file.Size(); offset += int64(len(buffer)) {
					_, _ = file.ReadAt(b.Context(), buffer, offset)
				}
				provenance, err := file.GetProvenance(b.Context())
				require.NoError(b, err)
				require.NoError(b, file.ConfirmPublish(b.Context(), provenance))
			}
		})
	}
}

func TestEditAfterARestoreSupersedes(t *testing.T) {
	worker, _ := newMachines(t)
	require.NoError(t, worker.encodeSegment(0, 1))
	clear(worker.store.contents)
	worker.store.epoch.Add(1)
	require.NoError(t, worker.encodeSegment(0, 1))
	worker.writeFile(blockBytes + editOffset)
	worker.requireSuperseded(0, worker.encodeSegment(0, 3))
}

func TestGatewayRecordsNothingForAVersionThatARestoreHasUndone(t *testing.T) {
	gateway, _ := newMachines(t)
	require.NoError(t, gateway.guard.CheckTitle(t.Context(), gateway.getTitle(1)))
	require.Empty(t, gateway.store.contents)
}

func TestConfirmationRecordsNothingForAVersionThatARestoreHasUndone(t *testing.T) {
	worker, _ := newMachines(t)
	file := worker.readBlock(1, 1)
	provenance, err := file.preparePublish(t.Context())
	require.NoError(t, err)
	clear(worker.store.contents)
	worker.store.epoch.Add(1)
	require.NoError(t, file.ConfirmPublish(t.Context(), provenance))
	require.Empty(t, worker.store.contents)
}

func TestConcurrentPublishesOfKnownCopiesNeverBothBecomeVisible(t *testing.T) {
	first, second := newMachines(t)
	second.writeFile(4*blockBytes+editOffset, 5*blockBytes+editOffset)
	require.NoError(t, first.encodeSegment(0, 1))
	require.NoError(t, second.encodeSegment(0, 2))
	_, err := first.readBlock(0, 4).preparePublish(t.Context())
	require.NoError(t, err)
	second.requireSuperseded(0, second.encodeSegment(0, 5))
	require.NotContains(t, second.store.contents, second.getTitle(0).Key(segment.Track360p, 5))
}

func TestPublishThatPausesWhileASecondCopyAppearsMixesNoContents(t *testing.T) {
	first, second := newMachines(t)
	second.writeFile(4*blockBytes+editOffset, 5*blockBytes+editOffset)
	require.NoError(t, first.encodeSegment(0, 1))
	first.pausePublish(func() { require.NoError(t, second.encodeSegment(0, 5)) })
	first.requireSuperseded(0, first.encodeSegment(0, 4))
	require.NotContains(t, first.store.contents, first.getTitle(0).Key(segment.Track360p, 4))
}

func TestPublishThatPausesWhileAnEqualCopyAppearsIsAnnouncedAndCommitted(t *testing.T) {
	first, second := newMachines(t)
	second.writeFile(4*blockBytes + editOffset)
	require.NoError(t, first.encodeSegment(0, 1))
	first.pausePublish(func() { require.NoError(t, second.encodeSegment(0, 5)) })
	require.NoError(t, first.encodeSegment(0, 4))
	require.Contains(t, first.store.contents, first.getTitle(0).Key(segment.Track360p, 4))
	second.requireSuperseded(0, second.encodeSegment(0, 6))
}
