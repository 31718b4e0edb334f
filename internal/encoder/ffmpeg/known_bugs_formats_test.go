package ffmpeg

import (
	"testing"

	"github.com/dimora/playhead/internal/segment"
)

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
