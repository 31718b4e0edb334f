package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestCaptionsKeepADistantChangeOfTheirMode(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateCaptionRows(t, "94ad 9470 %s", map[int]string{1: "9425", 3: "9426"}, "800x576"))
	rowCount := countCaptionRows(title.encodeCues(t, 48))
	require.Contains(t, []int{2, 3}, rowCount)
	expectSymptom(t, rowCount == 2, "segment 48 has %d rows, expected 3", rowCount)
}

func TestFasterPassageOfSmallMatroskaKeepsItsFrames(t *testing.T) {
	t.Parallel()
	// The source has 30 fps from 8 to 12 s, and 25 fps elsewhere.
	title := probeTitle(t, generateFile(t, "mkv", "-f lavfi -i color=s=64x48:r=150:d=20 "+
		"-vf select='not(mod(n,if(between(t,8,12),5,6)))' -fps_mode passthrough -enc_time_base 1:150 -r 25 -c:v rawvideo"))
	require.Less(t, title.file.Size(), int64(4<<20))
	rate := title.Manifest.Tracks[0].FrameRate
	expectSymptom(t, rate.Frames < 30*rate.Seconds, "the frame rate is %v, expected 30 fps", rate)
}

func TestEmbeddedSubtitlesInAnAmbiguousEncodingPlayOrHaveNoTrack(t *testing.T) {
	t.Parallel()
	// The text is Italian in Windows-1252, and has only Czech letters in Windows-1250.
	path := writeTemporaryFile(t, "a.srt", []byte("1\n00:00:00,500 --> 00:00:01,500\nPerch\xe9 \xe8 cos\xec\n"))
	title := probeTitle(t, generateFile(t, "mkv", "-f lavfi -i color=s=64x64:d=2 -i %s -c:s copy", path))
	var err error
	if track := segment.NewTrack(segment.KindSubtitles, 0); title.Manifest.FindTrack(track) != nil {
		_, err = title.encodeRun(t, track, 0, 1)
	}
	expectSymptom(t, err != nil, "segment 0 fails: %v", err)
}

func TestReviewSeparatesAnOriginalWithTheFixedTimescale(t *testing.T) {
	t.Parallel()
	title := newTestTitle(t, generateFile(t, "mp4", "-f lavfi -i testsrc2=s=128x96:d=4 -c:v libx264 -g 50"))
	title.encoder.copyLimits.KeepsFixedTimescale = true
	require.NotNil(t, probeWithCopies(t, title).Manifest.FindTrack(segment.TrackOriginal))
	title.encoder.copyLimits.KeepsFixedTimescale, title.Manifest.RevisionLag = false, segment.ProbeRevision-1
	reviewed, err := title.encoder.Review(t.Context(), title.newJob(segment.TrackManifest, 1, 2))
	expectSymptom(t, err == nil && !reviewed.Manifest.Original.IsStandalone, "one playlist lists variants with two timescales")
}
