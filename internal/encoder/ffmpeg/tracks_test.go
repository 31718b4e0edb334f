package ffmpeg

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
)

const subRipFile = "1\n00:00:00,500 --> 00:00:01,000\nfirst\n\n2\n00:00:01,500 --> 00:00:03,250\n<i>più</i> & more\nline\n"

func describeTracks(title *testTitle) (descriptions []string) {
	for _, track := range title.Manifest.Tracks {
		descriptions = append(descriptions, fmt.Sprintf("%s/%s/%s/%t", track.Track, track.Language, track.Label, track.IsDefault))
	}
	return descriptions
}

func TestEveryAudioStreamIsATrack(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mkv", "-f lavfi -i anullsrc -f lavfi -i sine -map 0 -map 1 -t 1 -c:a flac "+
		"-metadata:s:0 language=ger -metadata:s:1 language=ita -metadata:s:1 title=Commento -disposition:0 0 -disposition:1 default"))
	require.Equal(t, []string{"audio-0/de//false", "audio-1/it/Commento/true"}, describeTracks(title))
	require.Less(t, slices.Max(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))), float32(0.001))
	require.Greater(t, slices.Max(decodeSamples(t, title.encodeTrack(t, firstAudioTrack+1, 1))), float32(0.05))
}

func TestCoverArtIsNoVideoTrack(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mp3", "-f lavfi -i sine=d=1 -f lavfi -i color=d=0.04 -map 0 -map 1 -c:v png"))
	require.Equal(t, []string{"audio-0///true"}, describeTracks(title))
}

func TestSubtitlesBecomeWebVTT(t *testing.T) {
	t.Parallel()
	sidecars := []source.Sidecar{{Suffix: ".empty.srt"}, {Suffix: ".pt-BR.forced.srt", Data: []byte(subRipFile)}}
	for codec, extension := range map[string]string{"mov_text": "mp4", "srt": "mkv", "ass": "mkv", "webvtt": "mkv"} {
		t.Run(codec, func(t *testing.T) {
			title := probeTitle(t, generateFile(t, extension, "-f lavfi -i color=s=64x64:d=6 -i %s %s -c:s %s -metadata:s:s language=fre",
				writeTemporaryFile(t, "text.srt", []byte(subRipFile)), h264Options, codec), sidecars...)
			require.Equal(t, []string{"subtitles-0/fr//false", "subtitles-1/pt-BR/pt-BR.forced/false"}, describeTracks(title)[1:])
			const secondCue = "00:00:01.500 --> 00:00:03.250\n<i>più</i> &amp; more\nline\n\n"
			for _, track := range title.Manifest.Tracks[1:] {
				for index, expected := range []string{"00:00:00.500 --> 00:00:01.000\nfirst\n\n" + secondCue, secondCue, ""} {
					if codec == "mov_text" && track.Track.Ordinal() == 0 {
						expected = strings.ReplaceAll(expected, "<i>più</i>", "più")
					}
					segments, err := title.encodeRun(t, track.Track, uint32(index), uint32(index+1))
					require.NoError(t, err)
					_, cues, _ := strings.Cut(string(segments[0]), "\n\n")
					require.Equal(t, expected, cues)
				}
			}
		})
	}
}
