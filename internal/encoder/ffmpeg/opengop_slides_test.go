package ffmpeg

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
)

// generateOpenGOPSlides returns 1 s at 25 fps, and then one frame every 4 s up to frame 50. Frame 48 is the last keyframe.
func generateOpenGOPSlides(t *testing.T, extension string) []byte {
	return signal{
		extension: extension, videoFilter: "trim=end_frame=51,setpts='if(lt(N,26),N,25+(N-25)*100)'",
		options: "-an -c:v libx264 -x264-params open-gop=1:keyint=6:scenecut=0:b-adapt=0",
	}.generateSource(t)
}

func TestSeekInOpenGOPSlidesShowsTheCurrentOne(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"mp4", "mkv", "ts", "flv"} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateOpenGOPSlides(t, extension))
			var numbers []int
			for index := uint32(35); index < 50; index += 2 {
				numbers = append(numbers, slices.Compact(title.decodeSegment(t, index))...)
			}
			require.Equal(t, listNumbers(42, 50), numbers)
			require.Equal(t, []int{49, 50}, slices.Compact(title.decodeSegment(t, 50)))
		})
	}
}

func TestOrdinaryVideoHasNoSparseEnd(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"ts", "flv"} {
		data, err := reader.DecodeTitleData(probeTitle(t, signal{extension: extension}.generateSource(t)).Manifest)
		require.NoError(t, err)
		require.False(t, data.Description.Video.HasSparseEnd, extension)
	}
}
