package executor

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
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
	require.Len(t, indexes, 2)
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
	err := executor.reviewStoredSegments(t.Context(), task, rejectingReviewer{}, manifest, encoder.Probe{Manifest: manifest})
	require.ErrorIs(t, err, segment.ErrSuperseded)
}
