package ffmpeg

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
)

// runRequestedAudit requires that the job for the segment at index of track starts an audit, and returns the result of that.
func (title *testTitle) runRequestedAudit(t *testing.T, track segment.Track, index uint32) error {
	require.False(t, title.NeedsAudit)
	job, audit := title.newJob(track, index, index+1), &inlineAudit{}
	job.Audit = audit
	require.NoError(t, title.encoder.Encode(t.Context(), job, func(uint32, []byte) error { return nil }))
	require.Positive(t, audit.startCount)
	return title.runAudit(t.Context(), func(time.Duration) error { return nil })
}

// requireAuditDefect is runRequestedAudit for an audit that must fail. It replaces the probe with a full one, which must pass.
func (title *testTitle) requireAuditDefect(t *testing.T, track segment.Track, index uint32) {
	require.ErrorIs(t, title.runRequestedAudit(t, track, index), encoder.ErrNeedsFullProbe)
	var err error
	title.Probe, err = title.encoder.ProbeFully(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	require.NoError(t, title.runAudit(t.Context(), func(time.Duration) error { return nil }))
}

var captionTrack = segment.NewTrack(segment.KindSubtitles, 0)

func TestAuditFindsALongCaptionOfALargePaddedTrack(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateLongCaption(t, true, "-s 640x400 -c:v rawvideo -pix_fmt uyvy422"))
	title.requireAuditDefect(t, captionTrack, 74)
	for _, index := range []uint32{1, 37, 74} {
		require.Contains(t, title.encodeCues(t, index), "OO", "segment %d", index)
	}
	require.Empty(t, title.encodeCues(t, 76))
}

func TestAuditFindsADistantChangeOfTheCaptionMode(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateCaptionRows(t, map[int]string{1: "9425", 3: "9426"}, "800x576"))
	title.requireAuditDefect(t, captionTrack, 48)
	require.Equal(t, 3, countCaptionRows(title.encodeCues(t, 48)))
}

func TestAuditPassesALongPauseBetweenCaptions(t *testing.T) {
	t.Parallel()
	commands := map[int]string{5: "9425 94ad 9470 4f4f", 10: "942c", 15: "9420 9452 4f4f 942f", 20: "942c",
		755: "9420 9452 4f4f 942c 942f", 770: "942c"}
	text := []byte("Scenarist_SCC V1.0\n\n")
	for index := range 5 * 158 {
		text = fmt.Appendf(text, "00:%02d:%02d:%02d\t%s\n\n", index/300, index/5%60, index%5*6, cmp.Or(commands[index], "8080"))
	}
	title := probeTitle(t, generateFile(t, "mov", "-f lavfi -i color=s=640x400:r=1:d=160 -i %s -map 0 -map 1 -c:s copy "+
		"-c:v rawvideo -pix_fmt uyvy422 -max_interleave_delta 0", writeTemporaryFile(t, "a.scc", text)))
	require.NoError(t, title.runRequestedAudit(t, captionTrack, 74))
}
