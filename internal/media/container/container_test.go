package container

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/media"
)

func TestPageRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(rapid.Make[Sample](), 1, -1).Draw(t, "samples")
		var encoder SampleEncoder
		for index := range samples {
			samples[index].Size /= 2
			encoder.AddSample(samples[index])
		}
		require.Equal(t, samples, slices.Collect(DecodeSamples(encoder.Page)))
	})
}

func TestSelectionOfOpenGOPs(t *testing.T) {
	selectTimes := func(start, end int64) (times []int64) {
		selection := Selection{Start: start, End: end}
		for _, pts := range []int64{-1, 0, 3, 1, 2, 6, 4, 5, 9, 7, 8} {
			selection.AddSample(Sample{PTS: pts, IsKeyframe: pts%6 == 0})
		}
		for _, sample := range selection.GetSamples() {
			times = append(times, sample.PTS)
		}
		return times
	}
	require.Equal(t, []int64{0, 3, 1}, selectTimes(0, 1))
	require.Equal(t, []int64{0, 3, 1, 2, 6, 4, 5}, selectTimes(5, 6), "frame 5 follows keyframe 6 but refers to frame 3")
	require.Equal(t, []int64{6, 4, 5, 9, 7, 8}, selectTimes(20, 30))
	require.Equal(t, []int64{0}, selectTimes(-9, -5))
}

func TestIsDisposableH264(t *testing.T) {
	for packet, expected := range map[string]bool{
		"\x01\x06\x02\x01x": true,
		"\x01\x06\x02\x41x": false, // Reference slice.
		"\x01\x68\x02\x01x": false, // PPS.
		"\x01\x06":          false, // No slice.
		"\x09\x01x":         false, // Invalid length.
	} {
		require.Equal(t, expected, IsDisposableH264([]byte(packet), 1), "%q", packet)
		require.False(t, IsDisposableH264([]byte(packet), 0))
	}
}

func TestHiddenSamplesAreThoseThatNoSamplingTimeShows(t *testing.T) {
	excerpt := Excerpt{Timescale: 1000}
	for _, pts := range []int64{0, 40, 20, 10, 30, 80, 60, 50, 70} {
		excerpt.Samples = append(excerpt.Samples, Sample{PTS: pts})
	}
	timeRange := media.TimeRange{Start: 25 * time.Millisecond}
	require.Equal(t, map[int64]bool{0: true, 10: true}, excerpt.findHiddenSamples(timeRange))
	timeRange.SamplingTimes = []time.Duration{timeRange.Start, 45 * time.Millisecond, 60 * time.Millisecond}
	require.Equal(t, map[int64]bool{0: true, 10: true, 30: true}, excerpt.findHiddenSamples(timeRange), "rounding can select 50")
}

func TestOnlyTheHighestHEVCSubLayerIsDisposable(t *testing.T) {
	// The record has 4-byte lengths and one SPS with two sub-layers.
	isDisposable := NewHEVCDisposalCheck([]byte("\x01" + strings.Repeat("\x00", 20) + "\x03\x01\x21\x00\x01\x00\x03\x42\x01\x03"))
	const prefix = "\x00\x00\x00\x02"
	for packet, expected := range map[string]bool{
		"\x4e\x01" + prefix + "\x00\x02": true,
		"\x00\x01":                       false, // Lower sub-layer.
		"\x02\x02":                       false, // Reference picture.
		"\x44\x01" + prefix + "\x00\x02": false, // PPS.
		"\x4e\x01":                       false, // No slice.
	} {
		require.Equal(t, expected, isDisposable([]byte(prefix+packet)), "%q", packet)
	}
}
