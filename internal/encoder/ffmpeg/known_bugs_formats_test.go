package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"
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
