package ffmpeg

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func wrapFFmpeg(t *testing.T) (scriptPath string) { return wrapProgram(t, "ffmpeg") }

// wrapProgram puts a script on PATH that sources the returned file and then runs the program, whose path is in $program.
func wrapProgram(t *testing.T, name string) (scriptPath string) {
	program, err := exec.LookPath(name)
	require.NoError(t, err)
	scriptPath = writeTemporaryFile(t, "script", nil)
	wrapper := fmt.Appendf(nil, "#!/bin/bash\nprogram=%s\n. %s\nexec $program \"$@\"\n", program, scriptPath)
	require.NoError(t, renameio.WriteFile(filepath.Join(filepath.Dir(scriptPath), name), wrapper, 0o700))
	t.Setenv("PATH", filepath.Dir(scriptPath)+":"+os.Getenv("PATH"))
	return scriptPath
}

func formatVersionScript(version string) []byte {
	return fmt.Appendf(nil, `[ "$1" = -version ] && printf 'ffmpeg --enable-libx264\nlibavformat    %s.100\n' && exit`, version)
}

func TestAFaultOfTheWorkerIsNotOneOfTheSource(t *testing.T) {
	data := signal{extension: "mp4"}.generateSource(t)
	scriptPath := wrapFFmpeg(t)
	for script, expected := range map[string]string{
		"ulimit -v 20000":                          "needs ffmpeg",
		`[ "$1" = -version ] || exit 1`:            "test picture",
		"echo Cannot allocate memory >&2; sleep 1": "lacks resources",
	} {
		require.NoError(t, os.WriteFile(scriptPath, nil, 0o600))
		title := probeTitle(t, data)
		title.openEncoder(t, Config{})
		require.NoError(t, os.WriteFile(scriptPath, []byte(script), 0o600))
		_, err := title.encodeRun(t, segment.Track360p, 0, 1)
		require.ErrorContains(t, err, expected)
		require.Equal(t, problem.Internal, problem.GetCode(err))
	}
}

func TestFFmpegIsUpgradedUnderARunningEncoder(t *testing.T) {
	data := signal{extension: "mp4"}.generateSource(t)
	probed, scriptPath := probeTitle(t, data), wrapFFmpeg(t)
	require.NoError(t, os.WriteFile(scriptPath, formatVersionScript("59. 16"), 0o600))
	_, err := New(Config{})
	require.ErrorContains(t, err, "5.1 or later", "ffmpeg 5.0 lacks -fps_mode")

	otherVersion := "59. 27"
	if probed.encoder.runner.GetVersion() < 61_000 {
		otherVersion = "62.  3"
	}
	require.NoError(t, os.WriteFile(scriptPath, formatVersionScript(otherVersion), 0o600))
	title := newTestTitle(t, data)
	title.openEncoder(t, Config{})
	title.Probe = probed.Probe
	require.NoError(t, os.WriteFile(scriptPath, nil, 0o600))
	require.Len(t, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)), 163)
}

func TestSegmentsPlayBetweenThoseOfAnotherX264(t *testing.T) {
	t.Parallel()
	data := signal{extension: "mp4"}.generateSource(t)
	title := probeTitle(t, data)
	track := title.Manifest.FindTrack(segment.Track360p)
	clock := fmp4.NewVideoClock(track.FrameRate, false)
	// This preset has another profile and entropy coder.
	packets := flv.NewReader(bytes.NewReader(
		generateFile(t, "flv", "-i %s -an -c:v libx264 -preset ultrafast -g 50", writeTemporaryFile(t, "a.mp4", data))))
	segments := make([][]byte, 3)
	var expected []int
	for index := range segments {
		var samples []fmp4.Sample
		for range 50 {
			packet, err := packets.ReadPacket()
			require.NoError(t, err)
			samples = append(samples, fmp4.Sample{Data: packet.Data, FrameNumber: int64(len(expected)), IsKeyframe: packet.IsKeyframe})
			expected = append(expected, len(expected))
		}
		var err error
		segments[index], err = fmp4.BuildSegment(clock, uint32(index), samples)
		require.NoError(t, err)
	}
	configuration, err := avc.DecodeAVCDecConfRec(packets.Configuration)
	require.NoError(t, err)
	track.InitSegment, _, err = fmp4.BuildAVCInit(clock, configuration.SPSnalus[0], configuration.PPSnalus)
	require.NoError(t, err)
	encoded, err := title.encodeRun(t, segment.Track360p, 1, 2)
	require.NoError(t, err)
	require.Equal(t, expected, decodeFrameNumbers(t, slices.Concat(track.InitSegment, segments[0], encoded[0], segments[2])))
	// Firefox replaces all parameter sets by those of a keyframe that has some.
	samples, err := fmp4.ParseSegment(clock, encoded[0])
	require.NoError(t, err)
	record, err := avc.DecodeAVCDecConfRec(packets.Configuration)
	require.NoError(t, err)
	units := slices.Collect(h264.ListUnits(samples[0].Data, h264.LengthSize))
	require.Subset(t, units, slices.Concat(record.SPSnalus, record.PPSnalus))
}

// Every release has written reader.TitleDataFormat, so only a later one can have stored another.
func TestTitleDataOfAnUnknownFormatYieldsNoSegment(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, signal{extension: "mkv"}.generateSource(t))
	title.Manifest.EncoderData = bytes.Replace(title.Manifest.EncoderData, []byte(`"Format":2`), []byte(`"Format":99`), 1)
	segments, err := title.encodeRun(t, segment.Track360p, 0, 1)
	require.ErrorIs(t, err, reader.ErrTitleDataFormat)
	require.Empty(t, segments)
}

func TestErrorsOfAnEncryptedTitleQuoteNoSourceText(t *testing.T) {
	t.Parallel()
	// ffmpeg logs the MIME type of a FLAC picture, and then fails on the truncated block after it.
	const headerBytes, pictureBlock = 42, "\x06\x00\x00\x30\x00\x00\x00\x03\x00\x00\x00\x06secret"
	data := slices.Concat(generateFile(t, "flac", "-f lavfi -i sine=d=1")[:headerBytes],
		[]byte(pictureBlock), make([]byte, 34), []byte{4, 0, 1, 0, 0})
	for _, isEncrypted := range []bool{false, true} {
		title := newTestTitle(t, data)
		title.file.isEncrypted = isEncrypted
		_, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
		require.Equal(t, problem.UnsupportedMedia, problem.GetCode(err))
		isQuoted := !isEncrypted && !title.encoder.runner.IsFFmpeg6OrLater()
		require.Equal(t, isQuoted, strings.Contains(err.Error()+title.warnings.String(), "secret"), err)
	}
}
