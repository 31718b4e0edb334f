package ffmpeg

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestLargeLiveRecordingAfterAShortOneWithAHigherBitrate(t *testing.T) {
	t.Parallel()
	first := generateFile(t, "mkv", "-f lavfi -i color=gray:s=640x384:r=5:d=4,noise=alls=30:allf=t -f lavfi -i sine=d=4 "+
		"-c:v libx264 -preset ultrafast -qp 4 -c:a ac3 -live 1")
	duration := probeTitle(t, slices.Concat(first, generateLargeSource(t, "mkv", "-live 1", 200))).Manifest.Duration
	expectSymptom(t, duration < 203*time.Second, "the duration is %s, expected 204 s", duration)
}

func TestVideoContinuesWhereTheAudioIsReplacedTwiceWithinAGOP(t *testing.T) {
	t.Parallel()
	generateSource := func(audio string) []byte {
		return recordingPart{0, 10, h264Options + "-g 100 -c:a " + audio}.generateSource(t, "ts")
	}
	outer, inner := generateSource("mp2"), generateSource("ac3 -streamid 1:258")
	_, before, _ := splitAtFrame("ts", outer, 112)
	innerHeader, skipped, _ := splitAtFrame("ts", inner, 112)
	_, innerPrefix, _ := splitAtFrame("ts", inner, 170)
	outerHeader, _, after := splitAtFrame("ts", outer, 170)
	title := probeTitle(t, slices.Concat(before, innerHeader, innerPrefix[len(skipped):], outerHeader, after))
	numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2))
	require.Equal(t, listNumbers(0, 100), numbers[:100])
	isComplete := slices.Equal(listNumbers(0, 250), numbers)
	expectSymptom(t, !isComplete, "%d distinct frames, expected 250", len(slices.Compact(numbers)))
}
