package executor

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
)

func TestReviewSelectsEveryCopyAndTheSmallestAudio(t *testing.T) {
	const segmentCount, silentIndex = 1000, 777
	audio := segment.NewTrack(segment.KindAudio, 0)
	var entries []model.Entry
	for index := range segmentCount {
		for _, track := range []segment.Track{segment.Track360p, segment.TrackOriginal, audio} {
			entries = append(entries, model.Entry{Key: testTitle.Key(track, uint32(index)), Size: min(index^silentIndex, 1)})
		}
	}
	indexes := map[segment.Track][]uint32{}
	for _, entry := range selectReviewedEntries(entries) {
		indexes[entry.Key.Track] = append(indexes[entry.Key.Track], entry.Key.Index)
	}
	require.Len(t, indexes[segment.Track360p], smallestVideoCount+spacedVideoCount)
	require.Contains(t, indexes[segment.Track360p], uint32(silentIndex))
	require.Len(t, indexes[segment.TrackOriginal], segmentCount)
	require.Len(t, indexes[audio], reviewedAudioCount)
	require.Contains(t, indexes[audio], uint32(silentIndex))
}

// packedStore holds one segment of an original, whose size only a complete entry has.
type packedStore struct{ recordStore }

var packedKey = testTitle.Key(segment.TrackOriginal, 0)

func (packedStore) ListEntries(context.Context, string) ([]model.Entry, error) {
	return []model.Entry{{Key: packedKey}}, nil
}

func (packedStore) ListCompleteEntries(context.Context, string, segment.TitleVersion) ([]model.Entry, error) {
	return []model.Entry{{Key: packedKey, Size: 1 << 20}}, nil
}

type rejectingReviewer struct{ encoder.Reviewer }

func (rejectingReviewer) ReviewSegment(context.Context, encoder.Job, []byte, int) error {
	return segment.ErrSuperseded
}

type largeFile struct{ source.File }

func (largeFile) Size() int64 { return 2 * maxFullReviewBytes }

func TestReviewReadsTheSizesOfPackedEntries(t *testing.T) {
	executor := New(Config{Store: packedStore{}})
	defer executor.Close()
	manifest := &segment.Manifest{Original: segment.Original{Tracks: []segment.TrackInfo{{Track: segment.TrackOriginal}}}}
	task := Task{Title: testTitle, file: executor.guard.TrackFile(testTitle, largeFile{})}
	err := executor.reviewStoredSegments(t.Context(), task, rejectingReviewer{}, manifest, manifest, nil)
	require.ErrorIs(t, err, segment.ErrSuperseded)
}

// damagedReviewer lacks a chunk, which only the first segment needs. All others are wrong.
type damagedReviewer struct{ fake.Encoder }

var errMissingChunk = problem.Errorf(problem.SourceDamaged, "chunk 1 is missing")

func (damagedReviewer) Review(context.Context, encoder.Job) (encoder.Probe, error) {
	return encoder.Probe{}, errMissingChunk
}

func (damagedReviewer) ReviewSegment(_ context.Context, job encoder.Job, _ []byte, _ int) error {
	if job.Segments.Start == 0 {
		return errMissingChunk
	}
	return segment.ErrSuperseded
}

func (s *restorableStore) ListCompleteEntries(context.Context, string, segment.TitleVersion) (entries []model.Entry, _ error) {
	for key := range s.objects.Range {
		entries = append(entries, model.Entry{Key: key.(segment.Key)})
	}
	return entries, nil
}

func TestReviewThatLacksAChunkStillFindsAWrongSegment(t *testing.T) {
	store := newRestorableStore()
	require.NoError(t, store.newWorker(t, pageEncoder{})(segment.TrackManifest))
	executor := New(Config{
		Catalog: struct{ source.Catalog }{fake.Catalog{}}, Profile: testProfile, Store: store, Encoder: damagedReviewer{},
	})
	defer executor.Close()
	task, _, _ := newTestTask(segment.TrackManifest, segment.ProbeRevision+1)
	task.Segments.Start = segment.ProbeRevision
	for index, expected := range []error{errMissingChunk, segment.ErrSuperseded} {
		store.objects.Store(testTitle.Key(segment.Track720p, uint32(index)), []byte("stored"))
		require.ErrorIs(t, executor.Execute(t.Context(), task), expected)
	}
}

// editReviewer rejects the segments whose source may have been edited.
type editReviewer struct{ encoder.Reviewer }

func (editReviewer) ReviewSegment(_ context.Context, job encoder.Job, _ []byte, _ int) error {
	if job.MayHaveEditedSource {
		return segment.ErrSuperseded
	}
	return nil
}

type provenanceStore struct {
	packedStore
	provenance []byte
}

func (provenanceStore) GetEpoch() uint64 { return 0 }

func (s provenanceStore) ListCompleteEntries(context.Context, string, segment.TitleVersion) ([]model.Entry, error) {
	return []model.Entry{{Key: packedKey, Size: 1 << 20, Provenance: s.provenance}}, nil
}

// unreadableStampedFile ends the check that provenance.Guard starts for it.
type unreadableStampedFile struct{ source.StampedFile }

func (unreadableStampedFile) Size() int64            { return 1 }
func (unreadableStampedFile) GetStamp() source.Stamp { return source.Stamp{Inode: 1} }
func (unreadableStampedFile) ReadUncached(context.Context, []byte, int64) (int, error) {
	return 0, errMissingChunk
}

func TestReviewMarksEntriesOfAPlainFileWithoutADigest(t *testing.T) {
	manifest := &segment.Manifest{Original: segment.Original{Tracks: []segment.TrackInfo{{Track: segment.TrackOriginal}}}}
	for name, test := range map[string]struct {
		file       source.File
		provenance []byte
		expected   error
	}{
		"no digest": {unreadableStampedFile{}, nil, segment.ErrSuperseded},
		"digest":    {unreadableStampedFile{}, []byte{1}, nil},
		"no stamp":  {largeFile{}, nil, nil},
	} {
		executor := New(Config{Store: provenanceStore{provenance: test.provenance}})
		task := Task{Title: testTitle, file: executor.guard.TrackFile(testTitle, test.file)}
		err := executor.reviewStoredSegments(t.Context(), task, editReviewer{}, manifest, manifest, nil)
		require.ErrorIs(t, err, test.expected, name)
		executor.Close()
	}
}
