package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// generateLargeSource returns about 0.4 MB for each second.
func generateLargeSource(t *testing.T, extension, options string, seconds int) []byte {
	clip := generateFile(t, "mp4", "-f lavfi -i color=gray:s=160x96:d=2,noise=alls=30:allf=t -c:v libx264 -preset ultrafast -qp 4")
	return generateFile(t, extension, "-stream_loop -1 -i %s -f lavfi -i sine -t %d -c:v copy -c:a ac3 %s",
		writeTemporaryFile(t, "clip.mp4", clip), seconds, options)
}

func TestSegmentsReadLittleOfTheSource(t *testing.T) {
	t.Parallel()
	for _, format := range []signal{
		{extension: "mp4"}, {extension: "mkv"}, {extension: "mkv", options: "-live 1"}, {extension: "ts"},
	} {
		title := probeTitle(t, generateLargeSource(t, format.extension, format.options, 240))
		require.InDelta(t, 240, title.Manifest.Duration.Seconds(), 0.1)
		if readBytes := title.file.readBytes.Swap(0); format.options == "" {
			require.Less(t, readBytes, title.file.Size()/4, "probe of %v", format)
		} else {
			t.Run("probe of live Matroska", func(t *testing.T) {
				share := float64(readBytes) / float64(title.file.Size())
				knownbug.ExpectExcess(t, "the share of the source that is read", share, 0.25, 1.25)
			})
		}
		for _, track := range title.Manifest.Tracks {
			_, err := title.encodeRun(t, track.Track, 77, 78)
			require.NoError(t, err)
			require.Less(t, title.file.readBytes.Swap(0), title.file.Size()/6, "%s of %v", track.Track, format)
		}
		require.NotContains(t, title.warnings.String(), " error=", "no fallback from the index")
	}
}

func TestReadErrorKeepsItsCodeAndYieldsNoSegment(t *testing.T) {
	t.Parallel()
	for extension, code := range map[string]problem.Code{
		"mp4": problem.SourceDamaged, "mkv": problem.VersionGone, "ts": problem.SourceUnavailable,
	} {
		// The middle byte lies in segment 2.
		title := probeTitle(t, generateLargeSource(t, extension, "", 10))
		fault := problem.Errorf(code, "injected fault")
		title.file.fault.Store(&fault)
		for _, track := range title.Manifest.Tracks {
			segments, err := title.encodeRun(t, track.Track, 1, 4)
			if extension == "mp4" && track.Track == firstAudioTrack {
				require.NoError(t, err, "the damaged byte belongs to a video packet")
				continue
			}
			require.ErrorIs(t, err, fault, extension)
			require.Equal(t, code, problem.GetCode(err))
			require.LessOrEqual(t, len(segments), 1)
		}
	}
}

func TestProbeKeepsTheCodeOfAReadError(t *testing.T) {
	t.Parallel()
	title := newTestTitle(t, []byte("ciphertext"))
	title.file.fault.Store(new(problem.Errorf(problem.WrongKey, "injected fault")))
	_, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
	require.Equal(t, problem.WrongKey, problem.GetCode(err))
}

func TestTruncatedSourceIsNotPadded(t *testing.T) {
	t.Parallel()
	data := generateLargeSource(t, "mp4", "-movflags faststart", 10)
	segments, err := probeTitle(t, data[:len(data)/2]).encodeRun(t, segment.Track360p, 2, 3)
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
	require.ErrorContains(t, err, "truncated")
	require.Empty(t, segments)

	for extension, options := range map[string]string{"mkv": "", "mp4": "-movflags frag_keyframe+delay_moov"} {
		data = generateLargeSource(t, extension, options, 10)
		title := probeTitle(t, data[:len(data)/2])
		require.InDelta(t, 5, title.Manifest.Duration.Seconds(), 0.2, "an interrupted recording ends with its last packet")
		title.encodeTrack(t, segment.Track360p, 3)
	}
}

func TestProbeIsDeterministic(t *testing.T) {
	t.Parallel()
	data := generateLargeSource(t, "mp4", "", 4)
	require.Equal(t, probeTitle(t, data).Probe, probeTitle(t, data).Probe)
}

func TestFilesWithoutMediaOfTheirOwnAreUnsupported(t *testing.T) {
	t.Parallel()
	movie := generateFile(t, "mov", "-f lavfi -i color=s=64x64:d=1 -movflags faststart")
	path := writeTemporaryFile(t, "other.mov", movie)
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("ffmpeg sent a request") }))
	defer server.Close()
	const playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-ENDLIST\n#EXTINF:1,\n"
	movieOffset := bytes.Index(movie, []byte("moov")) - 4
	for name, content := range map[string]string{
		"empty": "", "text": "Minutes of the meeting\n",
		"local playlist": playlist + "file://" + path + "\n", "remote playlist": playlist + server.URL + "/other.ts\n",
		"concat list":   "ffconcat version 1.0\nfile " + path + "\n",
		"tables only":   string(movie[:movieOffset+int(binary.BigEndian.Uint32(movie[movieOffset:]))]),
		"subtitle file": subRipFile,
	} {
		title := newTestTitle(t, []byte(content))
		_, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
		require.Equal(t, problem.UnsupportedMedia, problem.GetCode(err), "%s: %v", name, err)
		require.NotRegexp(t, "http:|0x|whitelist", err.Error())
	}
}
