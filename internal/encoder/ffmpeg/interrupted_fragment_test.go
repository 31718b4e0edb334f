package ffmpeg

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordingThatEndsInAFragmentHeaderPlays(t *testing.T) {
	t.Parallel()
	const options = "-g 50 -bf 0 -sc_threshold 0 -movflags frag_keyframe+dash+delay_moov"
	data := signal{extension: "mp4", options: options}.generateSource(t)
	for _, boxType := range []string{"sidx", "moof", "trun"} {
		t.Run(boxType, func(t *testing.T) {
			t.Parallel()
			truncated := data[:bytes.LastIndex(data, []byte(boxType))+20]
			title := probeTitle(t, truncated)
			require.InDelta(t, 6, title.Manifest.Duration.Seconds(), 0.1)
			require.Equal(t, listNumbers(100, 150), title.decodeSegment(t, 2))
			require.InDelta(t, 6+signalSeconds, probeTitle(t, slices.Concat(truncated, data)).Manifest.Duration.Seconds(), 0.2)
		})
	}
}
