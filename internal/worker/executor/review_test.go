package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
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
