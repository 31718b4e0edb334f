package playlist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/segment"
)

func newLadderManifest() *segment.Manifest {
	manifest := &segment.Manifest{Duration: time.Second, Original: segment.Original{Tracks: []segment.TrackInfo{
		{
			Track: segment.TrackOriginal, Starts: segment.NewStartTimes(0), Width: 1920, Height: 700,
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
		bounds    Bounds
		expected  string
	}{
		{SelectEncoded, Bounds{Min: 720}, "[720p 1080p]"},
		{SelectEncoded, Bounds{First: 2160}, "[1080p 720p 360p]"},
		{SelectEncoded, Bounds{Max: 720, First: 1080}, "[720p 360p]"},
		{SelectEncoded, Bounds{Min: 400, Max: 500}, "[360p]"},
		{SelectEncoded, Bounds{Min: 2160}, "[1080p]"},
		{SelectEncoded, Bounds{Max: 144}, "[360p]"},
		{SelectDefault, Bounds{Min: 720}, "[original]"},
		{SelectDefault, Bounds{Max: 720}, "[360p 720p]"},
		{SelectDefault, Bounds{First: 360}, "[360p original]"},
		{SelectOriginal, Bounds{Max: 720}, "[original]"},
	} {
		var tracks []segment.Track
		for _, variant := range listBoundedVariants(newLadderManifest(), testCase.selection, testCase.bounds) {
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

// listStreams returns the codecs and the track of each variant of a playlist, and the track of each audio rendition.
func listStreams(t *testing.T, manifest *segment.Manifest, selection Selection, bounds Bounds) string {
	var output strings.Builder
	require.NoError(t, WriteMultivariant(&output, manifest, selection, bounds, 0, 0, ""))
	var streams []string
	pattern := regexp.MustCompile(`(?:CODECS="\w*,(\w+).*\n|URI=")\w+/([\w-]+)/`)
	for _, match := range pattern.FindAllStringSubmatch(output.String(), -1) {
		streams = append(streams, strings.TrimSuffix(match[2]+"+"+match[1], "+"))
	}
	return strings.Join(streams, " ")
}

func TestOriginalAboveTheViewersLimitIsLastOrAbsent(t *testing.T) {
	manifest := newLadderManifest()
	original := manifest.FindTrack(segment.TrackOriginal)
	original.BitsPerSecond, original.PeakBitsPerSecond = 15_000_000, 20_000_000
	for bounds, expected := range map[Bounds]string{
		{}:                             "[360p 720p 1080p original]",
		{MaxBitsPerSecond: 20_000_000}: "[original 360p 720p 1080p]",
		{MaxBitsPerSecond: 8_000_000}:  "[360p 720p]",
		{MaxBitsPerSecond: 1}:          "[360p]",
		{CannotAdapt: true}:            "[360p 720p 1080p]",
		{CannotAdapt: true, MaxBitsPerSecond: 30_000_000}: "[original 360p 720p 1080p]",
	} {
		require.Equal(t, expected, listVariantNames(manifest, bounds), "%+v", bounds)
	}
}

func TestCodecThatSomePlayersLackIsListedWithEveryFallback(t *testing.T) {
	manifest, audio := newLadderManifest(), newAudio(0, "")
	manifest.Duration, manifest.Tracks = 2*time.Second, append(manifest.Tracks[:2], audio)
	manifest.Tracks[0].Codec, manifest.Tracks[1].Codec, manifest.Original.Tracks[0].Codec = "avc1", "avc1", "vp09"
	audio.Track, audio.Codec = audio.Track.ToCopied(), "opus"
	manifest.Original.Tracks = append(manifest.Original.Tracks, audio)
	require.Equal(t, "original-audio-0 audio-0 original+opus 360p+opus 720p+opus original+mp4a 360p+mp4a 720p+mp4a",
		listStreams(t, manifest, SelectDefault, Bounds{}))
	require.Equal(t, "[360p 720p audio-0]", fmt.Sprint(ListDefaultEncodes(manifest)))
	require.Equal(t, "audio-0 360p+mp4a 720p+mp4a", listStreams(t, manifest, SelectDefault, Bounds{CannotAdapt: true}))
	require.Equal(t, "original-audio-0 original+opus", listStreams(t, manifest, SelectOriginal, Bounds{CannotAdapt: true}))

	require.Equal(t, "original-audio-0 original+opus 360p+opus 720p+opus",
		listStreams(t, manifest, SelectAll, Bounds{DecodesCopiedAudio: true}))

	manifest.Duration = 9 * time.Second
	require.Equal(t, "audio-0 360p+mp4a 720p+mp4a", listStreams(t, manifest, SelectDefault, Bounds{}), "a switch would freeze")
	manifest.Duration, manifest.Original.IsStandalone = 2*time.Second, true
	require.Equal(t, "audio-0 360p+mp4a 720p+mp4a", listStreams(t, manifest, SelectDefault, Bounds{}))
	manifest.Tracks = append(manifest.Tracks, newAudio(2, ""))
	require.Equal(t, "audio-0 audio-2 original+mp4a", listStreams(t, manifest, SelectOriginal, Bounds{}), "a group has one codec")
}

func TestNoAudioTrackIsDeclaredCloserToStereoThanTheDefault(t *testing.T) {
	for _, channelCounts := range [][2]int{{6, 2}, {6, 1}, {1, 2}, {1, 6}, {2, 6}, {6, 6}, {1, 1}} {
		manifest := newLadderManifest()
		manifest.Duration = 2 * time.Second
		for ordinal, count := range channelCounts {
			audio := newAudio(uint8(2*ordinal), "en")
			audio.IsDefault, manifest.Tracks = ordinal == 0, append(manifest.Tracks, audio)
			if audio.Track, audio.IsMono = audio.Track.ToCopied(), count == 1; count > 2 {
				audio.SurroundChannelCount = count
			}
			manifest.Original.Tracks = append(manifest.Original.Tracks, audio)
		}
		var output strings.Builder
		require.NoError(t, WriteMultivariant(&output, manifest, SelectDefault, Bounds{}, 0, 0, ""))
		matches := regexp.MustCompile(`CHANNELS="(\d)",URI="[^"]*audio-(\d)`).FindAllStringSubmatch(output.String(), -1)
		for group := range slices.Chunk(matches, 2) {
			require.Equal(t, "0", group[0][2])
			require.Equal(t, group[0][1], group[1][1], "%v: %s", channelCounts, &output)
		}
		require.Equal(t, channelCounts == [2]int{6, 6}, len(matches) == 4)
		require.Equal(t, channelCounts == [2]int{1, 1}, matches[0][1] == "1")
	}
}

func TestOriginalWithAHighPeakKeepsTheRenditionsBelowIt(t *testing.T) {
	manifest := newLadderManifest()
	original := manifest.FindTrack(segment.TrackOriginal)
	manifest.SourceBitsPerSecond, original.BitsPerSecond, original.PeakBitsPerSecond = 3_500_000, 3_500_000, 14_000_000
	require.Equal(t, "[360p 720p original]", listVariantNames(manifest, Bounds{}))
}

func listVariantNames(manifest *segment.Manifest, bounds Bounds) string {
	var names []string
	for _, variant := range listBoundedVariants(manifest, SelectDefault, bounds) {
		names = append(names, variant.Track.String())
	}
	return fmt.Sprint(names)
}

func TestDefaultEncodesServeThePlayersThatGetNoOriginal(t *testing.T) {
	for name, testCase := range map[string]struct {
		editOriginal func(*segment.Original)
		expected     string
	}{
		"ordinary":  {func(*segment.Original) {}, "[360p]"},
		"HEVC":      {func(original *segment.Original) { original.Tracks[0].Codec = "hvc1" }, "[360p 720p 1080p audio-0]"},
		"slides":    {func(original *segment.Original) { original.HasOverlaps = true }, "[360p 720p 1080p audio-0]"},
		"rotated":   {func(original *segment.Original) { original.IsRotated = true }, "[360p 720p 1080p audio-0]"},
		"high peak": {func(original *segment.Original) { original.Tracks[0].PeakBitsPerSecond = 9e6 }, "[360p 720p 1080p audio-0]"},
	} {
		manifest, audio := newLadderManifest(), newAudio(0, "")
		manifest.Tracks = append(manifest.Tracks, audio)
		audio.Track = audio.Track.ToCopied()
		manifest.Original.Tracks = append(manifest.Original.Tracks, audio)
		testCase.editOriginal(&manifest.Original)
		assert.Equal(t, testCase.expected, fmt.Sprint(ListDefaultEncodes(manifest)), name)
	}
}

func TestFallbackOfALongGOPOriginalNeedsOneEncodeForASeek(t *testing.T) {
	manifest := newLadderManifest()
	manifest.Duration, manifest.Original.HasAlignedRenditions, manifest.Original.Tracks[0].Codec = 10*time.Second, true, "hvc1"
	encodeCount := 1
	if listBoundedVariants(manifest, SelectDefault, Bounds{})[1].Track != segment.Track360p {
		encodeCount = int(manifest.GetTimeline(&manifest.Original.Tracks[0]).FindLongestDuration() / segment.Duration)
	}
	knownbug.ExpectExcess(t, "the number of encodes in the first fallback segment", encodeCount, 1, 5)
}
