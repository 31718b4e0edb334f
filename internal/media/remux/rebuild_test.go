package remux

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
	"github.com/dimora/playhead/internal/segment"
)

func TestSegmentThatWasStoredAcrossAChangeOfTheAACRateIsRebuilt(t *testing.T) {
	var milliseconds []int64
	for number, start := 0, 0.0; start < 4000; number++ {
		milliseconds = append(milliseconds, int64(start+0.5))
		if start += 1000.0 * media.AACFrameSamples / 44100; number >= 92 && number < 132 {
			start += 1000.0*media.AACFrameSamples/48000 - 1000.0*media.AACFrameSamples/44100
		}
	}
	milliseconds[88] += 18 // Jitter, so that the verbatim mode has other bytes too.
	track := &segment.TrackInfo{
		Track:     segment.NewTrack(segment.KindAudio, 0).ToCopied(),
		FrameRate: segment.FrameRate{Frames: 44100, Seconds: media.AACFrameSamples},
	}
	rebuildSegment := func(codec string, isStored func([]byte) bool) []byte {
		source := newFixedSource(audioframes.BuildSilentFrame(2), milliseconds...)
		source.Description.Audio[0].Codec = codec
		rebuilt, err := fixedPlan.RebuildSegment(*source, fixedManifest, track, 1, isStored)
		require.NoError(t, err)
		return rebuilt
	}
	acceptAny := func([]byte) bool { return true }
	stored := rebuildSegment("", acceptAny) // Without the codec, no change of the rate is looked for.
	require.False(t, bytes.Equal(stored, rebuildSegment("aac", acceptAny)))
	require.NotNil(t, rebuildSegment("aac", func(rebuilt []byte) bool { return bytes.Equal(rebuilt, stored) }))
}
