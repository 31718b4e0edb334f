package ffmpeg

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

const (
	mpeg4SlideCodec = "mpeg4 -sc_threshold 1000000000 -bf 2"
	h264SlideCodec  = "libx264 -preset veryfast -sc_threshold 0 -b_strategy 0 -bf 3"
)

// generateSlides returns 20 s of the test signal, with the frames for which the expression selection is true.
func generateSlides(t *testing.T, extension, codec, selection string) []byte {
	return generateFile(t, extension, "-f lavfi -i color=s=%dx2:d=20 "+
		"-f lavfi -i aevalsrc=0.4*sin(2*PI*t*(200+30*t)):c=stereo:s=48000:d=20 "+
		"-vf format=gray,geq='255*not(Y)*mod(floor(N/pow(2,X)),2)',select='%s',scale=160:96:flags=neighbor,setsar=1,format=yuv420p "+
		"-fps_mode vfr -g 50 -c:a pcm_s16le -c:v %s", barCount, selection, codec)
}

func TestReorderedSlidesWithoutPresentationTimesKeepTheirTimes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ extension, codec string }{
		"MPEG-4 in ASF": {"asf", mpeg4SlideCodec}, "MPEG-2 in ASF": {"asf", "mpeg2video -bf 2"},
		"H.264 in ASF": {"asf", h264SlideCodec}, "H.264 in AVI": {"avi", h264SlideCodec},
		"H.264 in AVI with one B-frame": {"avi", "libx264 -bf 1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateSlides(t, test.extension, test.codec, "not(mod(n,77))"))
			numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))
			require.Len(t, numbers, 500)
			for index, number := range numbers {
				require.Equal(t, index/77*77, number, "frame %d", index)
			}
			require.NoError(t, sweepExpectation{}.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 2))))
		})
	}
}

// These containers have one timestamp for each packet, which is the time of an earlier frame.
func TestLastReorderedSlideKeepsAnIrregularTime(t *testing.T) {
	t.Parallel()
	generateSource := func(lastFrame string) []byte {
		return generateFile(t, "avi", "-f lavfi -i color=s=64x48:d=20 -vf select='not(mod(n,77))*lt(n,400)+eq(n,%s)' "+
			"-fps_mode vfr -c:v %s", lastFrame, h264SlideCodec)
	}
	expectSymptom(t, bytes.Equal(generateSource("420"), generateSource("490")), "two times of the last slide give the same file")
}
