package ffmpeg

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// recordingPart is a passage of a recording whose frames count from 0 at 25 fps, and whose tone rises with time.
type recordingPart struct {
	start, seconds int
	options        string
}

func (p recordingPart) generateSource(t *testing.T, extension string) []byte {
	return generateFile(t, extension,
		"-f lavfi -i color=s=%dx2:r=25:d=%d,format=gray,geq='255*not(Y)*mod(floor((N+25*%d)/pow(2,X)),2)',"+
			"scale=160:96:flags=neighbor,setsar=1,format=yuv420p "+
			"-f lavfi -i aevalsrc=0.4*sin(2*PI*(t+%[3]d)*(%d+%d*(t+%[3]d)/2)):s=48000:d=%[2]d -g 25 %[6]s",
		barCount, p.seconds, p.start, toneHertz, toneHertzPerSecond, p.options)
}

// checkTones checks the time of the tone in each segment, and that it has no dropout except near the given seconds.
func (title *testTitle) checkTones(t *testing.T, jointSeconds ...int) {
	const windowSamples, jointSamples = 240, outputSamplesPerSecond / 5
	for index := range uint32((title.Manifest.Duration - time.Second) / segment.Duration) {
		samples := decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, index))
		for offset := jointSamples; offset+windowSamples < len(samples); offset += windowSamples {
			isNear := func(second int) bool {
				distance := (2*int(index)-second)*outputSamplesPerSecond + offset
				return max(distance, -distance) < jointSamples
			}
			if !slices.ContainsFunc(jointSeconds, isNear) {
				require.Greater(t, slices.Max(samples[offset:][:windowSamples]), float32(0.15), "segment %d, sample %d", index, offset)
			}
		}
		if !slices.Contains(jointSeconds, 2*int(index)+1) {
			assert.InDelta(t, 2*index+1, measureToneTime(samples), 0.3, "tone of segment %d", index)
		}
	}
}

func TestAudioFollowsAChangeOfTheSampleRate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		extension, codec      string
		firstRate, secondRate int
	}{
		{"ts", "mp2", 32000, 48000}, {"ts", "aac", 24000, 48000}, {"ts", "aac", 48000, 32000},
		{"flv", "mp3", 22050, 44100}, {"mp3", "mp3", 22050, 44100}, {"mkv", "mp2", 44100, 48000},
		{"aac", "aac", 44100, 48000},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			options := "-vn -c:a " + test.codec + " -ar "
			probeTitle(t, concatenateParts(t, test.extension,
				recordingPart{0, 5, fmt.Sprint(options, test.firstRate)}.generateSource(t, "ts"),
				recordingPart{5, 7, fmt.Sprint(options, test.secondRate)}.generateSource(t, "ts"))).checkTones(t, 5)
		})
	}
}

func TestMPEGAudioFollowsAChangeOfBothChannelsAndSampleRate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ extension, codec, first, second string }{
		{"ts", "mp2", "-ac 1 -ar 32000", "-ac 2 -ar 48000"}, {"mkv", "mp2", "-ac 2 -ar 44100", "-ac 1 -ar 48000"},
		{"mp3", "mp3", "-ac 1 -ar 22050", "-ac 2 -ar 44100"}, {"ts", "mp3", "-ac 2 -ar 48000", "-ac 1 -ar 32000"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			options := "-vn -c:a " + test.codec + " "
			probeTitle(t, concatenateParts(t, test.extension,
				recordingPart{0, 5, options + test.first}.generateSource(t, "ts"),
				recordingPart{5, 7, options + test.second}.generateSource(t, "ts"))).checkTones(t, 5)
		})
	}
}

func TestUnattenuatedAudioFollowsAChangeOfItsFormat(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ extension, codec, change string }{
		{"ts", "ac3", "-ac 2"}, {"mkv", "aac", "-ac 2"}, {"ts", "eac3", "-ac 2 -ar 32000"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			options := "-vn -c:a " + test.codec + " "
			title := probeTitle(t, concatenateParts(t, test.extension,
				recordingPart{0, 5, options + "-af pan=5.1|FL=c0|FR=c0"}.generateSource(t, "ts"),
				recordingPart{5, 7, options + test.change}.generateSource(t, "ts")))
			require.Contains(t, string(title.Manifest.EncoderData), `"IsLimited":true`)
			title.checkTones(t, 5)
		})
	}
}

// The gap multiplies the timestamp by about 48000/44100.
func TestGapInMPEGAudioIsNoChangeOfTheSampleRate(t *testing.T) {
	t.Parallel()
	const options = `-vn -c:a mp2 -af aresample=44100,aselect=not(between(t\,8.2\,9))`
	title := probeTitle(t, recordingPart{0, 12, options}.generateSource(t, "mkv"))
	samples := decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 4))
	require.Less(t, slices.Max(samples[outputSamplesPerSecond*4/10:outputSamplesPerSecond*9/10]), float32(0.01))
	require.Greater(t, slices.Max(samples[outputSamplesPerSecond*11/10:][:1000]), float32(0.2))
}

// ffmpeg 7 outputs a grey frame of an unknown type in place of a missing reference.
func TestSeekInMPEG4StartsAtAKeyframe(t *testing.T) {
	t.Parallel()
	const options = "-c:v mpeg4 -q:v 2 -bf 2 -g 140 -sc_threshold 1000000000 -an"
	title := probeTitle(t, recordingPart{0, 12, options}.generateSource(t, "ts"))
	require.Equal(t, listNumbers(0, 300), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
}

const fastHEVCOptions = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1 "

// generateColorPart returns frameCount frames of orange in the colours and with the tags of standard.
func generateColorPart(t *testing.T, extension, standard string, frameCount int, options string) []byte {
	pixel, tags := orange.convertToYCbCr(0.2126, 0.0722), "colorspace=bt709:color_primaries=bt709:color_trc=bt709"
	switch standard {
	case "BT.601":
		pixel, tags = orange.convertToYCbCr(0.299, 0.114), "colorspace=smpte170m:color_primaries=smpte170m:color_trc=smpte170m"
	case "PQ":
		pixel = orange.mapComponents(func(value float64) float64 { return encodePQ(math.Pow(value, 2.4)) })
		pixel, tags = pixel.convertToYCbCr(0.2627, 0.0593), "colorspace=bt2020nc:color_primaries=bt709:color_trc=smpte2084"
	}
	return generateFile(t, extension, "-f lavfi -i color=s=160x96:r=25,lutyuv=%.0f:%.0f:%.0f -vf setparams=%s -frames:v %d -g 25 %s",
		pixel[0], pixel[1], pixel[2], tags, frameCount, options)
}

var orange = color{0.75, 0.45, 0.25}

func requireOrangeFrames(t *testing.T, track []byte, frameCount int, redWeight, blueWeight float64) {
	const frameBytes = 6
	expected := orange.convertToYCbCr(redWeight, blueWeight)
	pixels := runFFmpeg(t, track, "-xerror -i - -vf crop=2:2 -fps_mode passthrough -f rawvideo -")
	require.Len(t, pixels, frameCount*frameBytes)
	for number := range frameCount {
		pixel := pixels[number*frameBytes+3:][:3]
		require.InDeltaSlice(t, expected[:], pixel, 3, "frame %d is %v, expected %.0f", number, pixel, expected)
	}
}

func generateColorChanges(t *testing.T, extension, options, first, second string) []byte {
	partExtension := "ts"
	if extension == "webm" {
		partExtension = extension
	}
	return concatenateParts(t, extension, generateColorPart(t, partExtension, first, 21, options),
		generateColorPart(t, partExtension, second, 104, options), generateColorPart(t, partExtension, first, 50, options))
}

func TestColorsFollowEachFrame(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ extension, options, first, second string }{
		"H.264 in MPEG-TS":  {"ts", h264Options, "BT.709", "BT.601"},
		"MPEG-2 in MPEG-TS": {"ts", "-q:v 2", "BT.601", "BT.709"},
		"H.264 in MP4":      {"mp4", h264Options, "BT.601", "BT.709"},
		"HEVC in Matroska":  {"mkv", fastHEVCOptions, "BT.709", "PQ"},
		"HEVC in MPEG-TS":   {"ts", fastHEVCOptions, "PQ", "BT.601"},
		"VP9 in WebM":       {"webm", "-c:v libvpx-vp9 -deadline realtime -crf 10", "BT.709", "BT.601"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := newTestTitle(t, generateColorChanges(t, test.extension, test.options, test.first, test.second))
			title.openEncoder(t, Config{ResidentEncoderPath: residentEncoderPath, UsesBFrames: test.extension == "mp4"})
			var err error
			title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
			require.NoError(t, err)
			track := title.encodeTrack(t, segment.Track360p, 4)
			requireContiguousTimestamps(t, track)
			requireOrangeFrames(t, track, 175, 0.2126, 0.0722)
			joined, err := title.joinParts(2, title.encodePartsInJobs(t, 2, 3, func(int) int { return 3 }))
			require.NoError(t, err)
			requireOrangeFrames(t, slices.Concat(title.Manifest.Tracks[0].InitSegment, joined), 50, 0.2126, 0.0722)
		})
	}
}

func TestReplacementHasTheColorsOfTheOriginal(t *testing.T) {
	t.Parallel()
	// With the filler, the probe reads only some of the packets.
	const options = "-c:v libx264 -b:v 6M -maxrate 6M -bufsize 1M -x264-params filler=1"
	title := probeWithOriginal(t, concatenateParts(t, "mp4",
		generateColorPart(t, "ts", "BT.601", 300, options), generateColorPart(t, "ts", "BT.709", 50, options)))
	segments, isReplaced := title.buildOriginal(t)
	require.NotEmpty(t, isReplaced)
	requireOrangeFrames(t, slices.Concat(segments...), 350, 0.299, 0.114)
}

// The decoder of VP8 labels every frame BT.601.
func TestVP8TakesItsColorsFromTheContainer(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateColorPart(t, "webm", "BT.709", 5, "-c:v libvpx -b:v 1M"))
	requireOrangeFrames(t, title.encodeTrack(t, segment.Track360p, 1), 5, 0.2126, 0.0722)
}

func TestUntaggedVP8AndTheoraAreBT601(t *testing.T) {
	t.Parallel()
	const options = " -vf scale=1280:720,setparams=colorspace=unknown:color_primaries=unknown:color_trc=unknown"
	for extension, codec := range map[string]string{"webm": "libvpx -deadline realtime -b:v 1M", "ogv": "libtheora -q:v 8"} {
		title := probeTitle(t, generateColorPart(t, extension, "BT.601", 1, "-c:v "+codec+options))
		requireOrangeFrames(t, title.encodeTrack(t, segment.Track360p, 1), 1, 0.2126, 0.0722)
	}
}

// The decoder of VP8 labels every frame as limited range.
func TestVP8TakesItsRangeFromTheContainer(t *testing.T) {
	t.Parallel()
	options := "-vf scale=in_range=tv:out_range=pc:in_color_matrix=bt709:out_color_matrix=bt709 -color_range pc -c:v libvpx -b:v 1M"
	limited := writeTemporaryFile(t, "limited.mkv", generateColorPart(t, "mkv", "BT.709", 5, "-c:v ffv1"))
	title := probeTitle(t, generateFile(t, "webm", "-i %s %s", limited, options))
	requireOrangeFrames(t, title.encodeTrack(t, segment.Track360p, 1), 5, 0.2126, 0.0722)
}

func TestVP9WithoutAMatrixTakesThatOfTheContainer(t *testing.T) {
	t.Parallel()
	const options = "-c:v libvpx-vp9 -b:v 1M -bsf:v vp9_metadata=color_space=unknown"
	title := probeTitle(t, generateColorPart(t, "webm", "BT.709", 5, options))
	requireOrangeFrames(t, title.encodeTrack(t, segment.Track360p, 1), 5, 0.2126, 0.0722)
}

func generateTaggedProRes(t *testing.T) []byte {
	return generateColorPart(t, "mov", "BT.709", 5, "-c:v prores_ks -movflags write_colr "+
		"-bsf:v prores_metadata=colorspace=unknown:color_primaries=unknown:color_trc=unknown")
}

func TestProResTakesItsColorsFromTheContainer(t *testing.T) {
	t.Parallel()
	requireOrangeFrames(t, probeTitle(t, generateTaggedProRes(t)).encodeTrack(t, segment.Track360p, 1), 5, 0.2126, 0.0722)
}

func TestHDRTakesItsColorsFromTheContainer(t *testing.T) {
	t.Parallel()
	const untagged = " -vf setparams=colorspace=unknown:color_primaries=unknown:color_trc=unknown"
	for _, options := range []string{fastHEVCOptions, "-c:v libaom-av1 -usage realtime -cpu-used 8", h264Options} {
		path := writeTemporaryFile(t, "untagged", generateColorPart(t, "mp4", "PQ", 5, options+untagged))
		for extension, muxerOptions := range map[string]string{"mp4": "-movflags write_colr", "mkv": ""} {
			title := probeTitle(t, generateFile(t, extension,
				"-i %s -c copy -colorspace bt2020nc -color_primaries bt709 -color_trc smpte2084 %s", path, muxerOptions))
			requireOrangeFrames(t, title.encodeTrack(t, segment.Track360p, 1), 5, 0.2126, 0.0722)
		}
	}
}

// generateOrientedSource returns frames that filter has turned, and an SEI message with the h264_metadata options that undo it.
func generateOrientedSource(t *testing.T, extension, filter, options string) []byte {
	options = h264Options + "-an -bsf:v h264_metadata=display_orientation=insert:" + options
	return signal{extension: extension, videoFilter: filter, options: options}.generateSource(t)
}

func TestOrientationMessageIsApplied(t *testing.T) {
	t.Parallel()
	for extension, test := range map[string][2]string{
		"ts": {"hflip,vflip", "rotate=180"}, "m2ts": {"hflip", "flip=horizontal"}, "flv": {"transpose=clock", "rotate=90"},
		"mp4": {"transpose=cclock", "rotate=-90"}, "mkv": {"vflip", "flip=vertical"},
	} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateOrientedSource(t, extension, test[0], test[1]))
			require.Equal(t, listNumbers(0, 163), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
			title.openEncoder(t, Config{})
			require.Equal(t, listNumbers(0, 163), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 4)))
		})
	}
}

func generateGrowingPicture(t *testing.T, extension, partExtension, options string) []byte {
	generatePart := func(size string, seconds int) []byte {
		return generateFile(t, partExtension,
			"-f lavfi -i color=s=%s:r=5:d=%d,drawbox=(iw-ih/3)/2:ih/3:ih/3:ih/3:white:fill -g 5 %s", size, seconds, options)
	}
	return concatenateParts(t, extension, generatePart("240x180", 22), generatePart("1280x720", 14))
}

func TestRenditionsFitAPictureThatGrows(t *testing.T) {
	t.Parallel()
	for name, test := range map[string][3]string{
		"VP8 in WebM":       {"webm", "webm", "-c:v libvpx -deadline realtime -cpu-used 8"},
		"VP9 in MP4":        {"mp4", "webm", "-c:v libvpx-vp9 -deadline realtime -cpu-used 8"},
		"H.264 in MPEG-TS":  {"ts", "ts", h264Options},
		"H.264 in Matroska": {"mkv", "ts", h264Options},
		"HEVC in MP4":       {"mp4", "ts", fastHEVCOptions},
		"MPEG-2 in MPEG-PS": {"vob", "ts", "-q:v 3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateGrowingPicture(t, test[0], test[1], test[2]))
			require.NotNil(t, title.Manifest.FindTrack(segment.Track720p))
			title.requireCentredSquare(t)
		})
	}
}

func TestLargerPictureBetweenTheSamplesStartsAFullProbe(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ extension, partExtension, options string }{
		"H.264 in MPEG-TS": {"ts", "ts", h264Options}, "H.264 in MP4": {"mp4", "ts", h264Options},
		"MPEG-4 in AVI": {"avi", "ts", "-c:v mpeg4"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			generatePart := func(filter string, frameCount int) []byte {
				return generateFile(t, test.partExtension, "-f lavfi -i %s -frames %d %s -g 5", filter, frameCount, test.options)
			}
			// The noise gives the small keyframes more bytes than the large ones.
			small := generatePart("color=gray:s=160x90:r=5,noise=alls=100", 100)
			data := concatenateParts(t, test.extension, small, generatePart("color=gray:s=1280x720:r=5", 10), small)
			padding := make([]byte, container.ReadBudgetBytes)
			if test.extension == "ts" {
				padding = bytes.Repeat(append([]byte("\x47\x1F\xFF\x10"), make([]byte, 184)...), container.ReadBudgetBytes/188)
			}
			title := probeTitle(t, append(data, padding...))
			require.Nil(t, title.Manifest.FindTrack(segment.Track720p))
			_, err := title.encodeRun(t, segment.Track360p, 10, 11)
			require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
			title.indexSource(t)
			require.NotNil(t, title.Manifest.FindTrack(segment.Track720p))
			_, err = title.encodeRun(t, segment.Track360p, 10, 11)
			require.NoError(t, err)
		})
	}
}

func TestOneDamagedSequenceHeaderStartsNoFullProbe(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"ts", "vob"} {
		data := generateFile(t, extension, "-f lavfi -i testsrc2=s=160x96:d=12 -c:v mpeg2video -g 12")
		offset := len(data)*6/10 + bytes.Index(data[len(data)*6/10:], []byte("\x00\x00\x01\xB3\x0A"))
		data[offset+4] |= 0x80 // The width becomes 2,208, which also changes the assumed colour matrix.
		_, err := probeTitle(t, data).encodeRun(t, segment.Track360p, 1, 5)
		require.NoError(t, err, extension)
	}
}

func TestRenditionsFitAShortStretchWithALargerPicture(t *testing.T) {
	t.Parallel()
	const vp8Options = "-c:v libvpx -deadline realtime -cpu-used 8"
	for name, test := range map[string]struct {
		extension, partExtension, options string
		paddingBytes                      int
	}{
		"VP8 in WebM": {"webm", "webm", vp8Options, 0}, "H.264 in MPEG-TS": {"ts", "ts", h264Options, 0},
		"HEVC in MP4": {"mp4", "ts", fastHEVCOptions, 0}, "MPEG-4 in AVI": {"avi", "ts", "-c:v mpeg4", 0},
		"large H.264 in MP4": {"mp4", "ts", h264Options, container.ReadBudgetBytes},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			generatePart := func(size string, frameCount int) []byte {
				return generateFile(t, test.partExtension, "-f lavfi -i testsrc2=s=%s:r=5 -frames %d %s -g 5", size, frameCount, test.options)
			}
			small := generatePart("320x180", 200)
			data := concatenateParts(t, test.extension, small, generatePart("1280x720", 10), small)
			require.NotNil(t, probeTitle(t, append(data, make([]byte, test.paddingBytes)...)).Manifest.FindTrack(segment.Track720p))
		})
	}
}
