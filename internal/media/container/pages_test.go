package container

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDecodingFromATimestampSkipsOnlyEarlierGOPs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Sample {
			return Sample{
				Offset: rapid.Int64Range(0, 1<<40).Draw(t, "offset"), Size: rapid.Int64Range(0, 1<<20).Draw(t, "size"),
				PTS: rapid.Int64Range(-9, 99).Draw(t, "pts"), Duration: rapid.Int64Range(0, 300).Draw(t, "duration"),
				IsKeyframe: rapid.Bool().Draw(t, "isKeyframe"),
			}
		})).Draw(t, "samples")
		var encoder SampleEncoder
		for _, sample := range samples {
			encoder.AddSample(sample)
		}
		require.True(t, slices.Equal(samples, slices.Collect(DecodeSamples(encoder.Page))))
		// Each search but the first can start at the cursor of the previous one.
		for _, start := range rapid.SliceOfN(rapid.Int64Range(-10, 100), 1, 8).Draw(t, "starts") {
			first, isAfterStart := 0, false
			for index, sample := range samples {
				if isAfterStart = isAfterStart || sample.PTS > start; !isAfterStart && sample.IsKeyframe {
					first = index
				}
			}
			require.True(t, slices.Equal(samples[first:], slices.Collect(DecodeSamplesFrom(encoder.Page, start))))
		}
	})
}
