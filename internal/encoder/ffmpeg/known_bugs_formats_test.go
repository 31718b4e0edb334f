package ffmpeg

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/segment"
)

func TestRollUpCaptionsWithOneModeCommandKeepTheirRows(t *testing.T) {
	t.Parallel()
	// 9426 selects three rows.
	text := []byte("Scenarist_SCC V1.0\n\n00:00:00:00\t9426\n\n")
	for second := 1; second < 100; second += 2 {
		text = fmt.Appendf(text, "00:%02d:%02d:00\t94ad 9470%s\n\n", second/60, second%60, strings.Repeat(" 4f4f", 12))
	}
	title := probeTitle(t, generateFile(t, "mov", "-f lavfi -i color=s=64x64:r=1:d=100 -i %s -map 0 -map 1 -c:s copy",
		writeTemporaryFile(t, "a.scc", text)))
	countRows := func(index uint32) (rowCount int) {
		for cue := range strings.SplitSeq(title.encodeCues(t, index), "\n\n") {
			rowCount = max(rowCount, strings.Count(cue, strings.Repeat("OO", 12)))
		}
		return rowCount
	}
	require.Equal(t, 3, countRows(5))
	rowCount := countRows(40)
	require.Contains(t, []int{2, 3}, rowCount)
	expectSymptom(t, rowCount == 2, "segment 40 has %d rows, expected 3", rowCount)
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

// encodeFirstAudioSegment probes data and encodes audio segment 0. It returns the first error.
func encodeFirstAudioSegment(t *testing.T, data []byte) (err error) {
	title := newTestTitle(t, data)
	if title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file); err == nil {
		_, err = title.encodeRun(t, firstAudioTrack, 0, 1)
	}
	return err
}

// expectDurationRefusal is knownbug.Expect for a refusal of the duration of data. Any other error fails the test.
func expectDurationRefusal(t *testing.T, data []byte) {
	t.Helper()
	err := encodeFirstAudioSegment(t, data)
	if err != nil {
		require.ErrorContains(t, err, "the source lasts")
	}
	knownbug.Expect(t, err)
}

func TestCutOggWhoseFirstOpusPagePrecedesTheCutPlays(t *testing.T) {
	t.Parallel()
	path := writeTemporaryFile(t, "whole.ogv",
		generateFile(t, "ogv", "-f lavfi -i testsrc2=s=64x48:d=8 -f lavfi -i sine=d=8:r=48000 -g 64 -c:a libopus"))
	require.NoError(t, encodeFirstAudioSegment(t, generateFile(t, "ogv", "-ss 2.8 -i %s -c copy", path)))
	expectDurationRefusal(t, generateFile(t, "ogv", "-ss 4.3 -i %s -c copy", path))
}

// GStreamer's asfmux can write audio that starts at 0 with video that starts at 1,000 h.
func TestASFWhoseVideoStartsAt1000HoursPlays(t *testing.T) {
	t.Parallel()
	const options = "-f lavfi -i testsrc2=s=64x48:d=4 -f lavfi -i sine=d=4 -c:v wmv2 -c:a wmav2 " +
		"-vf setpts=PTS+%d/TB -fps_mode passthrough"
	control, shifted := generateFile(t, "asf", options, 0), generateFile(t, "asf", options, 1000*3600)
	require.NoError(t, encodeFirstAudioSegment(t, control))
	// Unlike ffmpeg, asfmux omits the offset from the play duration in the File Properties Object.
	const playDurationOffset = 94
	copy(shifted[playDurationOffset:], control[playDurationOffset:playDurationOffset+8])
	expectDurationRefusal(t, shifted)
}
