package ffmpeg

import (
	"slices"
	"testing"
	"time"
)

func TestLargeLiveRecordingWhoseTimestampsStartAfterThoseOfAShortOne(t *testing.T) {
	t.Parallel()
	first, second := generateLargeSource(t, "mkv", "-live 1", 24), generateLargeSource(t, "mkv", "-live 1 -output_ts_offset 60", 200)
	duration := probeTitle(t, slices.Concat(first, second)).Manifest.Duration
	expectSymptom(t, duration > 225*time.Second, "the duration is %s, expected 224 s", duration)
}
