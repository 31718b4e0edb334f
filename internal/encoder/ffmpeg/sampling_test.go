package ffmpeg

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// requireFullProbe requires that the job of the video segment at index asks for a full probe, and succeeds with that.
func (title *testTitle) requireFullProbe(t *testing.T, index uint32) {
	t.Helper()
	_, err := title.encodeRun(t, segment.Track360p, index, index+1)
	require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
	title.indexSource(t)
	title.encodeWithInit(t, segment.Track360p, index)
}

func TestForwardJumpsBetweenTheSamplesAreRemoved(t *testing.T) {
	t.Parallel()
	const partCount, partSeconds = 7, 90
	var data []byte
	for index := range partCount {
		data = append(data, generateFile(t, "ts", "-f lavfi -i color=s=64x48:r=5:d=%d -g 1 -output_ts_offset %d",
			partSeconds, (partSeconds+10)*index+index*(index+1)/2)...)
	}
	title := probeTitle(t, padTransportStream(data, 0x100, 280<<20))
	require.Greater(t, title.Manifest.Duration.Seconds(), partCount*partSeconds+1.0)
	title.encodeWithInit(t, segment.Track360p, 2)
	title.requireFullProbe(t, partSeconds/2+2)
	require.InDelta(t, partCount*partSeconds, title.Manifest.Duration.Seconds(), 1)
	require.Empty(t, title.Manifest.Warnings)
}

func TestShortStreamBetweenTheSamplesIsPlayed(t *testing.T) {
	t.Parallel()
	const options = "-f lavfi -i testsrc2=s=64x48:r=5:d=%d %s -g 1 -output_ts_offset %d"
	data := slices.Concat(generateFile(t, "ts", options, 127, "", 0),
		generateFile(t, "ts", options, 1, "-f lavfi -i sine=d=1 -b:a 32k", 127), generateFile(t, "ts", options, 512, "", 128))
	require.NotNil(t, probeTitle(t, data).Manifest.FindTrack(firstAudioTrack))
	title := probeTitle(t, padTransportStream(data, 0x100, 280<<20))
	require.Nil(t, title.Manifest.FindTrack(firstAudioTrack))
	title.requireFullProbe(t, 63)
	require.Greater(t, slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 63))), float32(0.05))
}

func TestFasterPassageBetweenTheSamplesKeepsItsFrames(t *testing.T) {
	t.Parallel()
	for _, size := range []string{"96x64", "128x80"} {
		title := probeTitle(t, generateFile(t, "mkv", "-f lavfi -i color=s=%s:r=30:d=320 "+
			"-vf select='not(mod(n,2))+between(t,160,164)' -fps_mode vfr -enc_time_base 1:30 -r 15 -c:v rawvideo", size))
		isSampled := size == "128x80"
		if require.Equal(t, isSampled, title.file.Size() > container.ReadBudgetBytes); isSampled {
			title.requireFullProbe(t, 80)
		}
		require.Equal(t, segment.FrameRate{Frames: 30, Seconds: 1}, title.Manifest.Tracks[0].FrameRate)
	}
}

func TestFasterPassageOfSmallMatroskaKeepsItsFrames(t *testing.T) {
	t.Parallel()
	// The source has 30 fps from 8 to 12 s, and 25 fps elsewhere.
	title := probeTitle(t, generateFile(t, "mkv", "-f lavfi -i color=s=64x48:r=150:d=20 "+
		"-vf select='not(mod(n,if(between(t,8,12),5,6)))' -fps_mode passthrough -enc_time_base 1:150 -r 25 -c:v rawvideo"))
	require.Less(t, title.file.Size(), int64(4<<20))
	require.Equal(t, segment.FrameRate{Frames: 30, Seconds: 1}, title.Manifest.Tracks[0].FrameRate)
}
