package ffmpeg

import (
	"bytes"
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

// A program stream has one timestamp for each packet, so the times of the other frames in it are not stored.
func TestProgramStreamDoesNotStoreTheTimesOfSmallFrames(t *testing.T) {
	t.Parallel()
	generateSource := func(firstDelayedFrame string) []byte {
		filter := "setpts='PTS+5*gte(N," + firstDelayedFrame + ")'"
		return signal{extension: "mpg", options: "-an", videoFilter: filter}.generateSource(t)
	}
	data := generateSource("3")
	require.True(t, bytes.Equal(data, generateSource("6")), "the position of the pause is stored")
}

// Frames without a timestamp follow at the nominal rate, and the next timestamp restores the time.
func TestVariableRateProgramStreamWithSmallFramesKeepsItsTimes(t *testing.T) {
	t.Parallel()
	source := signal{extension: "mpg", options: "-c:a mp2", videoFilter: "select='lt(mod(n,50),20)+not(mod(n,7))'"}
	data := source.generateSource(t)
	title := probeTitle(t, data)
	numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 4))
	require.Equal(t, decodeFrameNumbers(t, data), slices.Compact(slices.Clone(numbers)))
	for index := 1; index < len(numbers); index++ {
		if isNew, followsPause := numbers[index] != numbers[index-1], index > 1 && numbers[index-1] == numbers[index-2]; isNew {
			require.GreaterOrEqual(t, numbers[index], index, "frame %d is late", numbers[index])
			require.True(t, !followsPause || numbers[index] == index, "frame %d follows a pause at index %d", numbers[index], index)
		}
	}
	wrongCount, expected := 0, 0
	for index, number := range numbers {
		if index%50 < 20 || index%7 == 0 {
			expected = index
		}
		if number != expected {
			wrongCount++
		}
	}
	require.LessOrEqual(t, wrongCount, 110, "output frames that show another frame than the source had at their time")
	require.Equal(t, []string{
		"the container stores one timestamp for each packet, so further video frames in it follow at the nominal rate",
	}, title.Manifest.Warnings)
}
