package ffmpeg

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func requireResidentEncoder(t testing.TB) {
	if residentEncoderPath == "" {
		t.Skip(`the libraries of playhead-encoder are not installed: "make test" installs them`)
	}
}

func TestResidentEncoderWritesTheBytesOfFFmpeg(t *testing.T) {
	t.Parallel()
	requireResidentEncoder(t)
	for name, testCase := range commonTimingCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, testCase.generateSource(t))
			title.threadCount = 1
			for _, track := range title.Manifest.Tracks {
				title.openEncoder(t, Config{})
				expected := title.encodeTrack(t, track.Track, 3)
				title.openEncoder(t, Config{ResidentEncoderPath: residentEncoderPath})
				require.True(t, bytes.Equal(expected, title.encodeTrack(t, track.Track, 3)), "track %s differs", track.Track)
			}
			require.Empty(t, title.warnings.String())
		})
	}
}

func TestFFmpegEncodesIfTheResidentEncoderDoesNotStart(t *testing.T) {
	title := probeTitle(t, signal{extension: "mp4"}.generateSource(t))
	path := writeTemporaryFile(t, "encoder", []byte("#!/bin/sh\necho libavcodec.so is missing >&2; exit 127"))
	require.NoError(t, os.Chmod(path, 0o700))
	title.openEncoder(t, Config{ResidentEncoderPath: path, IdleProcessCount: 1})
	require.Contains(t, title.warnings.String(), "libavcodec.so is missing")
	require.Len(t, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)), 163)
}
