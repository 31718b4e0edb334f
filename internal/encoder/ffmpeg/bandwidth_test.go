package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestEncodesStayWithinThePeakOfTheOriginal(t *testing.T) {
	t.Parallel()
	// At this rate, x264 keeps a coarse version of the noise, which an encode at a constant quality would preserve.
	title := probeWithOriginal(t, generateFile(t, "mp4", "-f lavfi -i color=gray:s=160x90:r=15:d=7,noise=alls=100:allf=t "+
		"-vf scale=960:540 -c:v libx264 -preset ultrafast -b:v 700k -maxrate 700k -bufsize 350k -force_key_frames 0,1,4,6"))
	original := title.Manifest.FindTrack(segment.TrackOriginal)
	require.NotNil(t, original)
	for track, peak := range map[segment.Track]int{
		segment.TrackOriginal: original.PeakBitsPerSecond, segment.Track360p: original.PeakBitsPerSecond - 1,
	} {
		timeline := title.Manifest.GetTimeline(title.Manifest.FindTrack(track))
		for _, run := range []segment.Range{{End: 3}, {Start: 1, End: 2}, {Start: 2, End: 3}} {
			segments, err := title.encodeRun(t, track, run.Start, run.End)
			require.NoError(t, err)
			for offset, data := range segments {
				index := run.Start + uint32(offset)
				bitsPerSecond := int(8 * float64(len(data)) / (timeline.GetStart(index+1) - timeline.GetStart(index)).Seconds())
				require.LessOrEqual(t, bitsPerSecond, peak, "segment %d of %s", index, track)
				require.Greater(t, bitsPerSecond, peak/3, "segment %d of %s", index, track)
			}
		}
	}
}
