package ffmpeg

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/segment"
)

// newRepeatedStartSplice returns a source of over 32 MB.
// GOPs 0 to 3 repeat their parameter sets, and those from 11 on inherit others.
func newRepeatedStartSplice(codec string) *mediatest.Splice {
	return &mediatest.Splice{
		Codec: codec, OtherParameters: map[string]string{"h264": "cqm=jvt", "hevc": "cbqpoffs=12"}[codec],
		GOPCount: 20, Start: 10, End: 20, RepeatCount: 4, FillerBytes: 33 << 20,
	}
}

func TestAuditOfAnUnindexedSourceFindsAChangeAfterARepeatedStart(t *testing.T) {
	t.Parallel()
	for name, codec := range map[string]string{"h264.flv": "h264", "h264.avi": "h264", "h264.nut": "h264", "hevc.nut": "hevc"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice := newRepeatedStartSplice(codec)
			title := probeTitle(t, splice.Generate(t, name))
			require.True(t, title.NeedsAudit)
			err := title.runAudit(t.Context(), func(time.Duration) error { return nil })
			require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
			title.Probe, err = title.encoder.ProbeFully(t.Context(), segment.TitleRef{}, title.file)
			require.NoError(t, err)
			file, _, err := title.buildAuditedSegment(t, segment.Track360p, 18)
			require.NoError(t, err)
			require.True(t, splice.MatchesGOP(t, 18, file))
		})
	}
}

func TestUnindexedSeekAfterARepeatedStartIsRightBeforeTheAudit(t *testing.T) {
	t.Parallel()
	splice := newRepeatedStartSplice("h264")
	file, _, err := probeTitle(t, splice.Generate(t, "film.flv")).buildAuditedSegment(t, segment.Track360p, 18)
	if err != nil {
		require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
	}
	expectSymptom(t, err == nil && !splice.MatchesGOP(t, 18, file), "segment 18 was decoded with the first parameter sets")
}
