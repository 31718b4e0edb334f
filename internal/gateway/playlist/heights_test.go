package playlist

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func newLadderManifest() *segment.Manifest {
	manifest := &segment.Manifest{Duration: time.Second, Original: segment.Original{Tracks: []segment.TrackInfo{
		{
			Track: segment.TrackOriginal, Starts: segment.StartTimes{0}, Width: 1920, Height: 700,
			BitsPerSecond: 500_000, PeakBitsPerSecond: 600_000,
		},
	}}}
	for _, rendition := range segment.Renditions {
		manifest.Tracks = append(manifest.Tracks, segment.TrackInfo{
			Track: rendition.Track, BitsPerSecond: rendition.BitsPerSecond, Width: rendition.Width, Height: rendition.Height,
		})
	}
	return manifest
}

func TestHeightsBoundAndOrderTheVariants(t *testing.T) {
	for _, testCase := range []struct {
		selection Selection
		heights   Heights
		expected  string
	}{
		{SelectEncoded, Heights{Min: 720}, "[720p 1080p]"},
		{SelectEncoded, Heights{First: 2160}, "[1080p 720p 360p]"},
		{SelectEncoded, Heights{Max: 720, First: 1080}, "[720p 360p]"},
		{SelectEncoded, Heights{Min: 400, Max: 500}, "[360p]"},
		{SelectEncoded, Heights{Min: 2160}, "[1080p]"},
		{SelectEncoded, Heights{Max: 144}, "[360p]"},
		{SelectDefault, Heights{Min: 720}, "[original]"},
		{SelectDefault, Heights{Max: 720}, "[360p 720p]"},
		{SelectDefault, Heights{First: 360}, "[360p original]"},
		{SelectOriginal, Heights{Max: 720}, "[original]"},
	} {
		var tracks []segment.Track
		for _, variant := range listBoundedVariants(newLadderManifest(), testCase.selection, testCase.heights) {
			tracks = append(tracks, variant.Track)
		}
		require.Equal(t, testCase.expected, fmt.Sprint(tracks), "%+v", testCase)
	}
}

func TestAverageBitrateFollowsTheSourceUpToTheNominalOne(t *testing.T) {
	manifest := newLadderManifest()
	for source, expected := range map[int]int{0: 3_000_000, 500_000: 300_000, 50_000_000: 3_000_000} {
		manifest.SourceBitsPerSecond = source
		require.Equal(t, expected, estimateAverageBitrate(manifest, manifest.FindTrack(segment.Track720p)))
	}
}
