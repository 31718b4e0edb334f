package sourcestate

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/provenance"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// restorableStore is restored to an empty state at its next publish, while isRestoreDue is set.
type restorableStore struct {
	provenance.Store
	keys         map[segment.Key]bool
	epoch        uint64
	isRestoreDue bool
}

func (s *restorableStore) GetEpoch() uint64 { return s.epoch }

func (s *restorableStore) Get(_ context.Context, key segment.Key) (storeclient.Object, error) {
	if !s.keys[key] {
		return storeclient.Object{}, model.ErrNotFound
	}
	return storeclient.Object{}, nil
}

func (s *restorableStore) PublishContent(
	_ context.Context, key segment.Key, content storeclient.Content,
) (model.Entry, bool, error) {
	if s.isRestoreDue {
		s.keys, s.epoch, s.isRestoreDue = map[segment.Key]bool{}, s.epoch+1, false
	}
	if content.Epoch != nil && *content.Epoch != s.epoch {
		return model.Entry{}, false, storeclient.ErrEpochEnded
	}
	s.keys[key] = true
	return model.Entry{}, true, nil
}

func TestRestoreLeavesNoGapInMountRecords(t *testing.T) {
	store, title := &restorableStore{keys: map[segment.Key]bool{}}, segment.NewTitleRef("film", "first", "test", 0)
	tracker := &Tracker{config: Config{Store: store}, mounts: &mountMemory{}}
	for index := range uint32(2) {
		require.NoError(t, tracker.publishMountRecord(t.Context(), title.Key(segment.TrackMounts, index), nil))
	}
	store.isRestoreDue = true
	for _, phase := range []string{"during the restore", "before the view is reset"} {
		err := tracker.publishMountRecord(t.Context(), title.Key(segment.TrackMounts, 2), nil)
		require.ErrorIs(t, err, storeclient.ErrEpochEnded, phase)
	}
	require.Empty(t, store.keys)
}

func TestRestoreLeavesNoGapInMarkers(t *testing.T) {
	store, title := &restorableStore{isRestoreDue: true}, segment.NewTitleRef("film", "first", "test", 0)
	tracker, status := &Tracker{config: Config{Store: store}}, Status{excessMarkerTracks: new(sync.Map)}
	err := tracker.addMarker(t.Context(), title.Key(segment.TrackDeletions, 1), status, store.GetEpoch())
	require.ErrorIs(t, err, storeclient.ErrEpochEnded)
	require.Empty(t, store.keys)
}
