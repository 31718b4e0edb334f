package ffmpeg

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditFindsDisplacedShortMatroskaAudioWithoutATag(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, removeDurationTags(generateDisplacedAudio(t, 450)))
	title.requireAuditDefect(t, firstAudioTrack, 195)
	require.Greater(t, slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 195))), float32(0.05))
}

func TestAuditPassesShortMatroskaAudioWithoutATag(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, removeDurationTags(
		generateFile(t, "mkv", "-f lavfi -i color=s=480x360:r=1:d=400 -f lavfi -i sine=d=9 -c:v rawvideo -c:a flac")))
	require.NoError(t, title.runRequestedAudit(t, firstAudioTrack, 190))
}
