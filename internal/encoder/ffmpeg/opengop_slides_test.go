package ffmpeg

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// generateOpenGOPSlides returns 1 s at 25 fps, and then one frame every 4 s up to frame 51.
func generateOpenGOPSlides(t *testing.T, extension string) []byte {
	return signal{
		extension: extension, videoFilter: "trim=end_frame=52,setpts='if(lt(N,26),N,25+(N-25)*100)'",
		options: "-an -c:v libx264 -x264-params open-gop=1:keyint=6:scenecut=0:b-adapt=0",
	}.generateSource(t)
}

func TestSeekInOpenGOPSlidesShowsTheCurrentOne(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"mp4", "mkv", "ts", "flv"} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateOpenGOPSlides(t, extension))
			var expected, actual []int
			for index := uint32(27); index < title.Manifest.SegmentCount(); index += 2 {
				numbers := decodeFrameNumbers(t, title.encodeWithInit(t, segment.Track360p, index))
				expected, actual = append(expected, 25+int(index)/2), append(actual, slices.Compact(numbers)...)
			}
			require.Len(t, expected, 13)
			require.Equal(t, expected, actual)
		})
	}
}
