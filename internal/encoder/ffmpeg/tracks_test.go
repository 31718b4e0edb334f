package ffmpeg

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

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

func TestRolesAreProbedAndTheMainAudioIsTheDefault(t *testing.T) {
	t.Parallel()
	audio := writeTemporaryFile(t, "audio.flac", generateFile(t, "flac", "-f lavfi -i sine=d=1"))
	text := writeTemporaryFile(t, "text.srt", []byte(subRipFile))
	title := probeTitle(t, mergeMatroska(t, "--commentary-flag 0 %s --visual-impaired-flag 0 %[1]s %[1]s "+
		"--forced-display-flag 0 %[2]s --hearing-impaired-flag 0 %[2]s", audio, text))
	require.Len(t, title.Manifest.Tracks, 5)
	for index, expected := range []segment.Roles{
		{IsCommentary: true}, {IsDescription: true}, {}, {IsForced: true}, {IsForHearingImpaired: true},
	} {
		require.Equal(t, expected, title.Manifest.Tracks[index].Roles)
		require.Equal(t, index == 2, title.Manifest.Tracks[index].IsDefault)
	}
}

// mergeMatroska returns the file that mkvmerge writes for space-separated arguments.
func mergeMatroska(t testing.TB, format string, values ...any) []byte {
	t.Helper()
	path := filepath.Join(t.TempDir(), "merged.mkv")
	arguments := append([]string{"-o", path}, strings.Fields(fmt.Sprintf(format, values...))...)
	log, err := exec.Command("mkvmerge", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", log)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}
