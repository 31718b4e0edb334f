package ffmpeg

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func requireWorkerError(t *testing.T, err error, script string) {
	t.Helper()
	require.Error(t, err, script)
	require.Equal(t, problem.Internal, problem.GetCode(err), "%s: %v", script, err)
	require.NotErrorIs(t, err, segment.ErrSuperseded, script)
}

func TestBrokenFFprobeFailsProbesAndChangesNoEncode(t *testing.T) {
	scanned := signal{extension: "nut", frameRate: 5}.generateSource(t)
	channelChange := generateChannelChange(t, "anull", "pan=5.1|FL=c0")
	title, scriptPath := probeTitle(t, channelChange), wrapProgram(t, "ffprobe")
	expected := title.encodeWithInit(t, firstAudioTrack, 1)
	for _, script := range []string{
		// The first two spare the self-test, as a fault that has ended by then does.
		`[ "$4" = lavfi ] || { echo error while loading shared libraries >&2; exit 127; }`,
		`[ "$4" = lavfi ] || exit 1`,
		"echo broken >&2; exit 1",
	} {
		// The first ffprobe of a probe reads the head, and its failure was never ignored.
		require.NoError(t, os.WriteFile(scriptPath, []byte(`[[ "$*" = *-real_time* ]] || { `+script+"; }"), 0o600))
		_, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, &memoryFile{data: scanned})
		requireWorkerError(t, err, script)
		require.Equal(t, expected, title.encodeWithInit(t, firstAudioTrack, 1), script)
	}
}

func TestFailedAllocationIsNotConcealedInATransportStream(t *testing.T) {
	title, scriptPath := probeTitle(t, signal{extension: "ts"}.generateSource(t)), wrapFFmpeg(t)
	for log, isShortage := range map[string]bool{
		`[h264 @ 0x1] [error] get_buffer() failed`:                                              true,
		`[mpeg2video @ 0x1] [error] get_buffer() failed (-12 (nil))`:                            true,
		`[mpeg4 @ 0x1] [error] Error allocating a picture.`:                                     true,
		`[h264 @ 0x1] [error] decode_slice_header error`:                                        true,
		`[h264 @ 0x2] [error] illegal POC type\n[h264 @ 0x1] [error] decode_slice_header error`: true,
		`[h264 @ 0x1] [error] illegal POC type\n[h264 @ 0x1] [error] decode_slice_header error`: false,
	} {
		require.NoError(t, os.WriteFile(scriptPath, []byte("printf '"+log+`\n' >&2`), 0o600))
		segments, err := title.encodeRun(t, segment.Track360p, 0, 1)
		if isShortage {
			requireWorkerError(t, err, log)
			require.Empty(t, segments, log)
		} else {
			require.NoError(t, err, log)
		}
	}
}

func TestAudioSegmentNeedsThePacketsAfterIt(t *testing.T) {
	title := probeTitle(t, signal{extension: "wav", options: "-vn"}.generateSource(t))
	// Segment 0 ends with packet 103, which is the last of an ffmpeg that a signal has ended.
	script := `[ "$1" = -version ] || { $program "${@:1:$#-1}" -frames:a 103 pipe:1; exit 255; }`
	require.NoError(t, os.WriteFile(wrapFFmpeg(t), []byte(script), 0o600))
	segments, err := title.encodeRun(t, firstAudioTrack, 0, 3)
	requireWorkerError(t, err, script)
	require.Empty(t, segments)
}

func TestRestoredChunkSupersedesTheProbeThatLackedIt(t *testing.T) {
	t.Parallel()
	title := newTestTitle(t, generateLargeSource(t, "mp4", "", 100)).loseMiddleChunk()
	_, err := title.indexSource(t).encodeRun(t, segment.Track360p, 0, 1)
	require.NoError(t, err, "segment 0 does not need the chunk")

	title.file.fault.Store(nil)
	_, err = title.encodeRun(t, segment.Track360p, 0, 1)
	require.ErrorIs(t, err, segment.ErrSuperseded)
	_, err = title.encoder.Remux(t.Context(), title.newJob(segment.TrackOriginal, 0, 1))
	require.ErrorIs(t, err, segment.ErrSuperseded)
}
