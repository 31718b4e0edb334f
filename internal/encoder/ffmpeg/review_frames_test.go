package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestReviewOfASegmentFindsAHeldFrame(t *testing.T) {
	t.Parallel()
	for _, source := range []sparseSource{
		{extension: "mkv", options: x264Options + " -bf 0 -c:a mp2", frameInterval: 3},
		{extension: "vob", options: noisyMPEG2Options + " -bf 2", frameInterval: 15},
	} {
		title := probeTitle(t, source.generateSource(t))
		stored, err := title.encodeRun(t, segment.Track360p, 50, 51)
		require.NoError(t, err)
		title.encoder.prefersQuality = true
		reviewAt := func(index uint32) error {
			return title.encoder.ReviewSegment(t.Context(), title.newJob(segment.Track360p, index, index+1), stored[0], 2)
		}
		require.NoError(t, reviewAt(50), source.extension)
		require.ErrorIs(t, reviewAt(70), segment.ErrSuperseded, source.extension)
	}
}
