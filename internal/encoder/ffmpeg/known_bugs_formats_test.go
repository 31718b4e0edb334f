package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestCaptionsKeepADistantChangeOfTheirMode(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateCaptionRows(t, map[int]string{1: "9425", 3: "9426"}, "800x576"))
	rowCount := countCaptionRows(title.encodeCues(t, 48))
	require.Contains(t, []int{2, 3}, rowCount)
	expectSymptom(t, rowCount == 2, "segment 48 has %d rows, expected 3", rowCount)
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
