package playlist

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestVariantsLeadToTheOriginalAndNeverMixLongSegmentsWithTheGrid(t *testing.T) {
	for _, testCase := range []struct {
		selection                     Selection
		bitsPerSecond, segmentSeconds int
		hasAlignedRenditions          bool
		expected                      string
	}{
		{SelectDefault, 100_000, 2, false, "[original 360p]"},
		{SelectDefault, 3_000_000, 2, false, "[original 360p]"},
		{SelectDefault, 5_000_000, 2, false, "[original 360p 720p]"},
		{SelectDefault, 3_000_000, 9, true, "[original 360p-aligned]"},
		{SelectDefault, 3_000_000, 9, false, "[360p 720p 1080p]"},
		{SelectAll, 3_000_000, 2, false, "[original 360p 720p 1080p]"},
		{SelectOriginal, 3_000_000, 9, false, "[original]"},
		{SelectEncoded, 3_000_000, 9, true, "[360p 720p 1080p]"},
	} {
		manifest := &segment.Manifest{Duration: time.Duration(testCase.segmentSeconds) * time.Second}
		manifest.Original = segment.Original{HasAlignedRenditions: testCase.hasAlignedRenditions, Tracks: []segment.TrackInfo{{
			Track: segment.TrackOriginal, Starts: segment.NewStartTimes(0), Width: 1920, Height: 1080,
			BitsPerSecond: testCase.bitsPerSecond, PeakBitsPerSecond: testCase.bitsPerSecond * 3 / 2,
		}}}
		for _, rendition := range segment.Renditions {
			manifest.Tracks = append(manifest.Tracks, segment.TrackInfo{Track: rendition.Track, BitsPerSecond: rendition.BitsPerSecond})
		}
		var tracks []segment.Track
		variants := listVariants(manifest, testCase.selection)
		for offset, variant := range variants {
			if tracks = append(tracks, variant.Track); offset > 0 && tracks[0].IsCopied() && testCase.selection == SelectDefault {
				require.Greater(t, computePeakBitrate(&variants[0]), computePeakBitrate(&variant))
			}
		}
		require.Equal(t, testCase.expected, fmt.Sprint(tracks), "%+v", testCase)
	}
}

func TestStandaloneOriginalIsTheDefaultOnlyIfItFitsASlowLink(t *testing.T) {
	manifest := newLadderManifest()
	original := manifest.FindTrack(segment.TrackOriginal)
	for _, selection := range []Selection{SelectDefault, SelectAll} {
		manifest.Original.IsStandalone, original.PeakBitsPerSecond = true, 1_700_000
		require.Equal(t, []segment.TrackInfo{*original}, listVariants(manifest, selection))
		original.PeakBitsPerSecond = 1_800_000
		require.Equal(t, listVariants(manifest, SelectEncoded), listVariants(manifest, selection))
	}
}

func TestDefaultPlaylistOmitsARenditionThatSavesNoBandwidth(t *testing.T) {
	manifest := newLadderManifest()
	require.Len(t, listVariants(manifest, SelectDefault), 2)
	original := manifest.FindTrack(segment.TrackOriginal)
	original.Width, original.Height = 640, 360
	require.Equal(t, []segment.TrackInfo{*original}, listVariants(manifest, SelectDefault))
	original.BitsPerSecond, original.PeakBitsPerSecond = 1_200_000, 1_500_000
	require.Len(t, listVariants(manifest, SelectDefault), 2)
}

func TestLowRateOriginalDeclaresThePeakOfItsEncodes(t *testing.T) {
	manifest := newLadderManifest()
	original := manifest.FindTrack(segment.TrackOriginal)
	original.BitsPerSecond, original.PeakBitsPerSecond = 100_000, 116_000
	variants := listVariants(manifest, SelectDefault)
	require.Equal(t, []int{440_000, 439_999}, []int{variants[0].PeakBitsPerSecond, variants[1].PeakBitsPerSecond})
	require.Equal(t, 116_000, original.PeakBitsPerSecond)
}
