package ffmpeg

import (
	"bytes"
	"fmt"
	"math"
	"slices"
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

func TestMPEG2SlidesEveryTwoSecondsInASFKeepTheirTimes(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateSlides(t, "asf", "mpeg2video -bf 2", "not(mod(n,50))"))
	numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))
	require.Len(t, numbers, 20)
	for second, number := range numbers {
		require.Equal(t, second/2*50, number, "frame %d", second)
	}
	require.NoError(t, sweepExpectation{}.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 2))))
}

// The muxer delays all streams of reordered video, so a source without reordering is the reference.
func TestSlowReorderedASFPlaysAsASourceWithoutReordering(t *testing.T) {
	t.Parallel()
	const pcm, mp3, mpeg2Codec = "-c:a pcm_s16le", "-c:a libmp3lame -ar 8000", "mpeg2video -bf 2"
	for name, test := range map[string]struct{ codec, rate, audioOptions string }{
		"MPEG-4 at 1 fps": {mpeg4SlideCodec, "1", pcm}, "MPEG-2 at 1 fps": {mpeg2Codec, "1", pcm},
		"MPEG-4 at 5 fps with 8 kHz MP3":  {mpeg4SlideCodec, "5", mp3},
		"H.264 at 5 fps with 8 kHz MP3":   {h264SlideCodec, "5", mp3},
		"H.264 at 1 fps with late audio":  {h264SlideCodec, "1", pcm + " -af asetpts=PTS+1/TB"},
		"H.264 at 5 fps with late audio":  {h264SlideCodec, "5", pcm + " -af asetpts=PTS+1/TB"},
		"MPEG-4 at 1 fps with late audio": {mpeg4SlideCodec, "1", pcm + " -af asetpts=PTS+3/TB"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			probeSource := func(codec string) *testTitle {
				return probeTitle(t, generateFile(t, "asf", "-f lavfi -i color=s=%dx2:r=%s:d=20 "+
					"-f lavfi -i aevalsrc=0.4*sin(2*PI*t*(200+30*t)):c=stereo:s=48000:d=14 "+
					"-vf format=gray,geq='255*not(Y)*mod(floor(N/pow(2,X)),2)',scale=160:96:flags=neighbor,setsar=1,format=yuv420p "+
					"-g 6 %s -c:v %s", barCount, test.rate, test.audioOptions, codec))
			}
			title, reference := probeSource(test.codec), probeSource("libx264 -bf 0")
			require.Equal(t, decodeFrameNumbers(t, reference.encodeTrack(t, segment.Track360p, 1)),
				decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
			expected := decodeSamples(t, reference.encodeTrack(t, firstAudioTrack, 2))
			samples := decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 2))
			require.Len(t, samples, len(expected))
			var maxError float64
			for index, sample := range samples {
				maxError = max(maxError, math.Abs(float64(sample-expected[index])))
			}
			require.Less(t, maxError, maxSampleError)
		})
	}
}

func TestReorderedASFAtAnOrdinaryRateShowsItsFirstFrameOnce(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{mpeg4SlideCodec, "mpeg2video -bf 2", h264SlideCodec} {
		t.Run(codec, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, signal{extension: "asf", options: "-g 50 -c:a pcm_s16le -c:v " + codec}.generateSource(t))
			require.Equal(t, listNumbers(0, 163), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
			require.NoError(t, sweepExpectation{}.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 2))))
			require.Empty(t, title.Manifest.Warnings)
		})
	}
}

// These containers have one timestamp for each packet, which is the time of an earlier frame.
func TestLastReorderedSlideKeepsAnIrregularTime(t *testing.T) {
	t.Parallel()
	generateSource := func(lastFrame string) []byte {
		return generateFile(t, "avi", "-f lavfi -i color=s=%dx2:d=20 -vf select='not(mod(n,77))*lt(n,400)+eq(n,%s)',%s "+
			"-fps_mode vfr -c:v %s", barCount, lastFrame, numberedFrameFilter, h264SlideCodec)
	}
	data := generateSource("420")
	require.True(t, bytes.Equal(data, generateSource("490")), "the time of the last slide is stored")
	title := probeTitle(t, data)
	for index, number := range decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)) {
		require.Equal(t, index/77, number, "frame %d", index)
	}
	const warning = "the container does not store the times of the last 2 video frames, which follow at intervals of 3.08s"
	require.Equal(t, []string{warning}, title.Manifest.Warnings)
}

// Beside audio, the muxer stores the first three packets in consecutive chunks.
func TestFewOrIrregularAVISlidesKeepTheirStoredTimes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options string
		// The last two frames have nominal spacing.
		sourceFrames, shownFrames []int
	}{
		"four slides":               {"", []int{0, 125, 250, 375}, []int{0, 125, 250, 375}},
		"four slides without audio": {" -an", []int{0, 125, 250, 375}, []int{0, 125, 250, 375}},
		"irregular slides": {
			"", []int{0, 25, 150, 200, 330, 400, 430, 460, 490}, []int{0, 25, 150, 200, 330, 400, 430, 455, 480},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			selection := "0"
			for _, number := range test.sourceFrames {
				selection += fmt.Sprintf("+eq(n,%d)", number)
			}
			title := probeTitle(t, generateSlides(t, "avi", "libx264 -sc_threshold 0"+test.options, selection))
			numbers, rate := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)), title.Manifest.Tracks[0].FrameRate
			for index, number := range test.sourceFrames {
				seconds := float64(int64(slices.Index(numbers, number))*rate.Seconds) / float64(rate.Frames)
				require.InDelta(t, float64(test.shownFrames[index])/25, seconds, 0.02, "time of frame %d", number)
			}
		})
	}
}
