package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestIndexPassEndsAVersionOnlyForFactsThatItsJobsDidNotAwait(t *testing.T) {
	t.Parallel()
	generateSplice := func(name string, hasEarlySets bool) func(*testing.T) []byte {
		return func(t *testing.T) []byte {
			splice := newSplice(name, 0, overBudgetBytes)
			splice.HasEarlySets = hasEarlySets
			return splice.Generate(t, name)
		}
	}
	for name, test := range map[string]struct {
		generateSource func(*testing.T) []byte
		isAwaited      bool
	}{
		"long subtitle": {func(t *testing.T) []byte {
			return mergeMatroska(t, "--disable-track-statistics-tags %s %s",
				writeTemporaryFile(t, "video.mkv", generateFile(t, "mkv", largeRawVideo)),
				writeTemporaryFile(t, "a.srt", []byte(overlappingCues)))
		}, true},
		"long subtitle under trusted cue points": {generateRecomputedChecksum, false},
		"long caption": {func(t *testing.T) []byte {
			return generateLongCaption(t, true, "-s 640x400 -c:v rawvideo -pix_fmt uyvy422")
		}, true},
		"displaced audio":        {func(t *testing.T) []byte { return removeDurationTags(generateDisplacedAudio(t, 450)) }, true},
		"sets in a keyframe":     {generateSplice("h264.mp4", false), true},
		"sets without an index":  {generateSplice("h264.flv", false), true},
		"sets between keyframes": {generateSplice("h264.mp4", true), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, test.generateSource(t))
			complete := title.runIndexPass(t.Context(), t, title.file).Probe
			compareOutput := func() error {
				return title.encoder.CompareOutput(t.Context(), title.newJob(segment.Track360p, 0, 1), &complete)
			}
			if err := compareOutput(); test.isAwaited {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, segment.ErrSuperseded)
			}
			title.Manifest.NeedsIndex = true
			require.ErrorIs(t, compareOutput(), segment.ErrSuperseded, "segments of c36299b have awaited no scan")
		})
	}
}
