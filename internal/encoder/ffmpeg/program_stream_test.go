package ffmpeg

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestProgramStreamPacketThatStartsWithinFrameHeadersKeepsItsTimestamp(t *testing.T) {
	t.Parallel()
	const filter = "select='lt(mod(n,50),20)+not(mod(n,7))'"
	data := signal{extension: "mpg", options: "-threads 1 -c:a mp2", videoFilter: filter}.generateSource(t)
	numbers := decodeFrameNumbers(t, probeTitle(t, data).encodeTrack(t, segment.Track360p, 4))
	require.Equal(t, 62, slices.Index(numbers, 62))
}

func TestSeekInVariableRateProgramStreamShowsTheFramesOfASequentialRead(t *testing.T) {
	t.Parallel()
	data := signal{extension: "mpg", options: "-threads 1 -c:a mp2", videoFilter: "select='mod(n,9)'"}.generateSource(t)
	title := probeTitle(t, data)
	require.Equal(t, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 4)),
		decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
}

func TestReviewFindsALaterFrameInAShortPauseOfAProgramStream(t *testing.T) {
	t.Parallel()
	const options = `-vf select=not(between(n\,75\,92)),scale=320:180:flags=neighbor,setsar=1%s -fps_mode vfr -c:v mpeg2video -q:v 3`
	title := probeTitle(t, recordingPart{0, 6, fmt.Sprintf(options, "")}.generateSource(t, "mpg"))
	require.Equal(t, 74, title.decodeSegment(t, 1)[35])
	// Revision 2 showed frame 93 from the start of the pause on.
	earlier := probeTitle(t, recordingPart{0, 6, fmt.Sprintf(options, `,setpts=PTS-18*eq(N\,75)`)}.generateSource(t, "mkv"))
	require.Equal(t, 93, earlier.decodeSegment(t, 1)[35])
	require.Equal(t, title.Manifest.Tracks[0].InitSegment, earlier.Manifest.Tracks[0].InitSegment)
	stored, err := earlier.encodeRun(t, segment.Track360p, 1, 2)
	require.NoError(t, err)
	if err = title.encoder.ReviewSegment(t.Context(), title.newJob(segment.Track360p, 1, 2), stored[0], 2); err != nil {
		require.ErrorIs(t, err, segment.ErrSuperseded)
	}
	expectSymptom(t, err == nil, "the review keeps a segment that shows frame 93 instead of frame 74")
}
