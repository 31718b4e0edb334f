package ffmpeg

import (
	"slices"
	"testing"
	"time"
)

func TestLargeLiveRecordingAfterAShortOneWithAHigherBitrate(t *testing.T) {
	t.Parallel()
	first := generateFile(t, "mkv", "-f lavfi -i color=gray:s=640x384:r=5:d=4,noise=alls=30:allf=t -f lavfi -i sine=d=4 "+
		"-c:v libx264 -preset ultrafast -qp 4 -c:a ac3 -live 1")
	duration := probeTitle(t, slices.Concat(first, generateLargeSource(t, "mkv", "-live 1", 200))).Manifest.Duration
	expectSymptom(t, duration < 203*time.Second, "the duration is %s, expected 204 s", duration)
}
