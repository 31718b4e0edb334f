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

func TestReviewOfASegmentWithoutADigestFindsAnEditedFrame(t *testing.T) {
	t.Parallel()
	const noise = "color=gray:s=80x45:d=2,noise=alls=100:allf=t,scale=320:180:flags=neighbor"
	for name, test := range map[string]struct {
		picture, edit string
		expected      error
	}{
		"unchanged":       {"testsrc2=s=320x180:d=2", "null", nil},
		"unchanged noise": {noise, "null", nil},
		"one frame":       {"testsrc2=s=320x180:d=2", "drawbox=8:80:24:24:white:fill:enable='eq(n,20)'", segment.ErrSuperseded},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const options = "-f lavfi -i %s -vf %s -c:v rawvideo -pix_fmt yuv420p"
			original := probeTitle(t, generateFile(t, "avi", options, test.picture, "null"))
			original.encoder.prefersQuality, original.threadCount = true, 2
			stored, err := original.encodeRun(t, segment.Track360p, 0, 1)
			require.NoError(t, err)
			edited := probeTitle(t, generateFile(t, "avi", options, test.picture, test.edit))
			job := edited.newJob(segment.Track360p, 0, 1)
			job.MayHaveEditedSource = true
			require.ErrorIs(t, edited.encoder.ReviewSegment(t.Context(), job, stored[0], 0), test.expected)
		})
	}
}
