package playlist

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

var (
	video = segment.TrackInfo{
		Track: segment.Track360p, Codec: "avc1.64001e", BitsPerSecond: 800, Width: 640, Height: 360,
		FrameRate: segment.FrameRate{Frames: 30000, Seconds: 1001}, InitSegment: []byte{1},
	}
	subtitles = segment.TrackInfo{Track: segment.NewTrack(segment.KindSubtitles, 0)}
)

func newAudio(ordinal uint8, label string) segment.TrackInfo {
	return segment.TrackInfo{
		Track: segment.NewTrack(segment.KindAudio, ordinal), Codec: "mp4a.40.2", BitsPerSecond: 128,
		FrameRate: segment.FrameRate{Frames: 48000, Seconds: 1024}, Language: "it", Label: label, IsDefault: ordinal == 1,
	}
}

func formatMultivariant(t *testing.T, tracks ...segment.TrackInfo) string {
	var output strings.Builder
	require.NoError(t, WriteMultivariant(&output, &segment.Manifest{Tracks: tracks}, SelectDefault, Bounds{}, 10, 0, "?q"))
	return strings.ReplaceAll(output.String(), "000000000000000a", "V")
}

func TestMultivariantListsEveryTrackWithTheDefaultFirst(t *testing.T) {
	require.Equal(t, header+
		`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="Italian 2",LANGUAGE="it",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",`+
		`URI="V/audio-1/playlist.m3u8?q"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="Italian",LANGUAGE="it",CHANNELS="2",URI="V/audio-0/playlist.m3u8?q"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="subtitles",NAME="Subtitles",AUTOSELECT=YES,URI="V/subtitles-0/playlist.m3u8?q"
#EXT-X-STREAM-INF:BANDWIDTH=1952,AVERAGE-BANDWIDTH=928,CODECS="avc1.64001e,mp4a.40.2",RESOLUTION=640x360,FRAME-RATE=29.970,`+
		`CLOSED-CAPTIONS=NONE,AUDIO="audio",SUBTITLES="subtitles"
V/360p/playlist.m3u8?q
`, formatMultivariant(t, video, newAudio(0, ""), newAudio(1, ""), subtitles))
}

func TestAudioOnlyTitleHasAnAudioVariant(t *testing.T) {
	require.Equal(t,
		header+"#EXT-X-STREAM-INF:BANDWIDTH=192,AVERAGE-BANDWIDTH=128,CODECS=\"mp4a.40.2\"\nV/audio-0/playlist.m3u8?q\n",
		formatMultivariant(t, newAudio(0, "")))
}

func TestRolesAreAttributesAndFollowMainTracks(t *testing.T) {
	tracks := []segment.TrackInfo{video}
	addTrack := func(kind segment.TrackKind, label string, roles segment.Roles) {
		track := segment.NewTrack(kind, uint8(len(tracks)))
		tracks = append(tracks, segment.TrackInfo{Track: track, Language: "en", Label: label, Roles: roles})
	}
	addTrack(segment.KindAudio, "Director's commentary", segment.Roles{IsCommentary: true})
	addTrack(segment.KindAudio, "Stereo", segment.Roles{IsDescription: true})
	addTrack(segment.KindAudio, "Stereo", segment.Roles{})
	addTrack(segment.KindSubtitles, "", segment.Roles{IsForced: true})
	addTrack(segment.KindSubtitles, "", segment.Roles{IsForHearingImpaired: true})
	addTrack(segment.KindSubtitles, "British English", segment.Roles{})
	require.Equal(t, []string{
		`NAME="English (Stereo)",LANGUAGE="en",AUTOSELECT=YES,CHANNELS="2",URI`,
		`NAME="English (Director's commentary)",LANGUAGE="en",CHANNELS="2",URI`,
		`NAME="English (Stereo, Description)",LANGUAGE="en",CHARACTERISTICS="public.accessibility.describes-video",` +
			`AUTOSELECT=YES,CHANNELS="2",URI`,
		`NAME="British English",LANGUAGE="en",AUTOSELECT=YES,URI`,
		`NAME="English (Hard of hearing)",LANGUAGE="en",CHARACTERISTICS="public.accessibility.transcribes-spoken-dialog,` +
			`public.accessibility.describes-music-and-sound",AUTOSELECT=YES,URI`,
		`NAME="English (Forced)",LANGUAGE="en",FORCED=YES,AUTOSELECT=YES,URI`,
	}, regexp.MustCompile(`NAME=.*URI`).FindAllString(formatMultivariant(t, tracks...), -1))
}

func FuzzLabelStaysOneQuotedString(f *testing.F) {
	for _, label := range []string{"a\",URI=\"b", "a\r\n#EXT-X-ENDLIST", `a\`, "{$a}", "\xff\u2028", strings.Repeat("é", 999)} {
		f.Add(label)
	}
	expected := regexp.MustCompile(`^#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="[^"\\\p{Cc}\p{Zl}]{1,150}",LANGUAGE="it",`)
	f.Fuzz(func(t *testing.T, label string) {
		output := strings.TrimPrefix(formatMultivariant(t, video, newAudio(0, label)), header)
		require.Regexp(t, expected, output)
		require.NotContains(t, output, "{$")
		require.True(t, utf8.ValidString(output))
	})
}

func TestMediaPlaylistHasFrameExactDurations(t *testing.T) {
	var output strings.Builder
	require.NoError(t, WriteMedia(&output, &segment.Manifest{Duration: 3 * time.Second}, &video, "", "?q"))
	require.Equal(t, header+`#EXT-X-TARGETDURATION:6
#EXT-X-MEDIA-SEQUENCE:0
#EXT-X-PLAYLIST-TYPE:VOD
#EXT-X-MAP:URI="init.mp4?q"
#EXTINF:2.002000,
0.m4s?q
#EXTINF:0.998000,
1.m4s?q
#EXT-X-ENDLIST
`, output.String())
}

func TestDurationsDoNotDriftOverALongTitle(t *testing.T) {
	manifest := &segment.Manifest{Duration: 10*time.Hour + 700*time.Millisecond}
	for _, track := range []segment.TrackInfo{video, newAudio(0, ""), subtitles} {
		var output strings.Builder
		require.NoError(t, WriteMedia(&output, manifest, &track, "", ""))
		var start float64
		for index, match := range regexp.MustCompile(`#EXTINF:(.*),`).FindAllStringSubmatch(output.String(), -1) {
			require.InDelta(t, 2*index, start, 0.034)
			seconds, err := strconv.ParseFloat(match[1], 64)
			require.NoError(t, err)
			start += seconds
		}
		require.InDelta(t, manifest.Duration.Seconds(), start, 1e-6)
	}
}

func TestAllMediaPlaylistsShareOneTargetDuration(t *testing.T) {
	for longestSegment, expected := range map[time.Duration]string{
		2 * time.Second: "6", 8342 * time.Millisecond: "8", 10_500 * time.Millisecond: "11",
	} {
		tracks := []segment.TrackInfo{video, newAudio(0, ""), subtitles}
		manifest := &segment.Manifest{Duration: longestSegment + time.Second, Tracks: tracks}
		manifest.Original = segment.Original{HasAlignedRenditions: true, Tracks: []segment.TrackInfo{
			{Track: segment.TrackOriginal, Starts: segment.NewStartTimes(0, longestSegment)}, {Track: newAudio(0, "").Track.ToCopied()},
		}}
		for _, track := range append(slices.Concat(tracks, manifest.Original.Tracks), *manifest.FindTrack(video.Track.ToAligned())) {
			var output strings.Builder
			require.NoError(t, WriteMedia(&output, manifest, &track, "", ""))
			require.Contains(t, output.String(), "#EXT-X-TARGETDURATION:"+expected+"\n", "track %s", track.Track)
		}
	}
}

func TestOriginalDeclaresItsOwnBitRateAndThatOfItsLargestAudio(t *testing.T) {
	manifest := newLadderManifest()
	for ordinal, bitsPerSecond := range []int{130_000, 64_000} {
		audio := newAudio(uint8(ordinal), "")
		manifest.Tracks = append(manifest.Tracks, audio)
		audio.Track, audio.BitsPerSecond, audio.PeakBitsPerSecond = audio.Track.ToCopied(), bitsPerSecond, bitsPerSecond
		manifest.Original.Tracks = append(manifest.Original.Tracks, audio)
	}
	for _, selection := range []Selection{SelectDefault, SelectAll, SelectOriginal} {
		var output strings.Builder
		require.NoError(t, WriteMultivariant(&output, manifest, selection, Bounds{}, 10, 0, ""))
		require.Regexp(t, `:BANDWIDTH=730000,AVERAGE-BANDWIDTH=630000,.*\n\w+/original/`, output.String())
	}
}
