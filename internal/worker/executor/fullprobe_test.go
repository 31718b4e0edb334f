package executor

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// markerStore holds the marker of generation 0, and fails with otherErr for all other keys.
type markerStore struct {
	Store
	firstErr, otherErr error
}

func (s markerStore) Get(_ context.Context, key segment.Key) (storeclient.Object, error) {
	if key != testTitle.Key(segment.TrackSuperseded, 0) {
		return storeclient.Object{}, s.otherErr
	} else if s.firstErr != nil {
		return storeclient.Object{}, s.firstErr
	}
	return storeclient.Object{Data: []byte(fullProbeCause)}, nil
}

// fullProber returns a page only from a full probe.
type fullProber struct{ fake.Encoder }

func (fullProber) Probe(context.Context, segment.TitleRef, source.File) (encoder.Probe, error) {
	return encoder.Probe{}, nil
}

func (fullProber) IndexSource(context.Context, segment.TitleRef, source.File, func(int64) error) (encoder.IndexResult, error) {
	return encoder.IndexResult{Probe: encoder.Probe{Manifest: &segment.Manifest{}, IndexPages: [][]byte{nil}}}, nil
}

func TestProbeIsSampledOnlyIfNoGenerationAskedForAFullOne(t *testing.T) {
	for name, testCase := range map[string]struct {
		store       markerStore
		generation  segment.Generation
		isFull      bool
		expectedErr error
	}{
		"previous generation": {markerStore{}, 1, true, nil},
		"earlier generation":  {markerStore{otherErr: model.ErrNotFound}, 2, true, nil},
		"purged generation":   {markerStore{firstErr: model.ErrRetired}, 1, false, nil},
		"store outage":        {markerStore{firstErr: context.DeadlineExceeded}, 1, false, context.DeadlineExceeded},
	} {
		executor := New(Config{Profile: testProfile, Store: testCase.store, Encoder: fullProber{}})
		t.Cleanup(executor.Close)
		title := segment.NewTitleRef(testTitle.ID, fake.Revision, testProfile, testCase.generation)
		probe, err := executor.probeFile(t.Context(), executor.config.Encoder, title, nil)
		require.ErrorIs(t, err, testCase.expectedErr, name)
		require.Equal(t, testCase.isFull, probe.IndexPages != nil, name)
	}
}
