package ffmpeg

import (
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
