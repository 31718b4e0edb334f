package encoder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestEveryFieldIsOutputUnlessItsTagSaysOtherwise(t *testing.T) {
	type track struct {
		Gains  []float64
		Page   int    `output:"-"`
		OnRead func() `json:"-"`
	}
	type probe struct {
		Video  *track
		Tracks map[int]track
	}
	stored := probe{Tracks: map[int]track{1: {Gains: []float64{1, 2}}, 2: {}}}
	equivalent := probe{Tracks: map[int]track{1: {Gains: []float64{1, 2}, Page: 7}, 2: {Gains: []float64{}}}}
	require.NoError(t, CompareFields(stored, equivalent))
	for expectedPath, probed := range map[string]probe{
		".Video":              {Video: &track{}, Tracks: stored.Tracks},
		".Tracks":             {},
		".Tracks[2]":          {Tracks: map[int]track{1: stored.Tracks[1], 3: {}}},
		".Tracks[1].Gains":    {Tracks: map[int]track{1: {Gains: []float64{1, 2, 3}}, 2: {}}},
		".Tracks[1].Gains[1]": {Tracks: map[int]track{1: {Gains: []float64{1, 3}}, 2: {}}},
	} {
		err := CompareFields(stored, probed)
		require.ErrorIs(t, err, segment.ErrSuperseded)
		require.EqualError(t, err, segment.ErrSuperseded.Error()+": a new probe yields another encoder.probe"+expectedPath)
	}
}
