package ffmpeg

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestVideoStartsAtItsFirstFrameWithoutEarlyAudio(t *testing.T) {
	t.Parallel()
	extensions, codecs := []string{"mkv"}, []string{h264Options + "-bf 0", h264Options}
	if *shouldTestAllFormats {
		extensions = append(extensions, "mp4", "ts", "flv", "nut", "mov", "asf")
		codecs = append(codecs, h264Options+"-g 1", hevcOptions, hevcOptions+"-bf 0", mpeg4Options, mpeg2Options)
	}
	for _, extension := range extensions {
		for number, codec := range codecs {
			for _, audio := range []string{"-an", "-af aselect=gt(t\\,4)"} {
				if (extension == "flv" || extension == "asf") && number > 2 {
					continue
				}
				t.Run(fmt.Sprint(extension, number, audio), func(t *testing.T) {
					t.Parallel()
					testCase := newCase(extension, codec+aacOptions+audio, 0)
					title := probeTitle(t, testCase.generateSource(t))
					seconds := title.Manifest.Duration.Seconds()
					require.InDelta(t, signalSeconds, seconds, 0.07)
					require.Equal(t, testCase.listExpectedFrames(seconds), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)))
				})
			}
		}
	}
}

func TestFrameThatStartsJustBeforeTheLastBoundaryIsKept(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, signal{extension: "mp4", frameRate: 12.125, options: h264Options + "-an -frames:v 25"}.generateSource(t))
	require.Equal(t, segment.Duration, title.Manifest.Duration)
	require.Len(t, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)), 25)
}
