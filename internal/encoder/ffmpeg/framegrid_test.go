package ffmpeg

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// numberedFrameFilter draws the frame number as the test signal does.
const numberedFrameFilter = "format=gray,geq='255*not(Y)*mod(floor(N/pow(2,X)),2)'," +
	"scale=160:96:flags=neighbor,setsar=1,format=yuv420p"

// buildTimeExpression returns the milliseconds of frame N, where times starts at firstNumber. ffmpeg limits the depth.
func buildTimeExpression(times []float64, firstNumber int) string {
	half := len(times) / 2
	if half == 0 {
		return fmt.Sprintf("%.0f", 1000*times[0])
	}
	return fmt.Sprintf("if(lt(N,%d),%s,%s)",
		firstNumber+half, buildTimeExpression(times[:half], firstNumber), buildTimeExpression(times[half:], firstNumber+half))
}

// generateRecording returns numbered frames at the times in seconds, with a header that declares nominalRate.
func generateRecording(t *testing.T, extension, options string, nominalRate float64, times []float64) []byte {
	return generateFile(t, extension, "-f lavfi -i color=s=%dx2:r=%v -vf trim=end_frame=%d,%s,settb=1/1000,setpts='%s' "+
		"-fps_mode passthrough -enc_time_base 1:1000 %s", barCount, nominalRate, len(times), numberedFrameFilter,
		buildTimeExpression(times, 0), options)
}

// drawFrameTimes returns the times of a capture whose clock drifts and jitters, and which can stall and then deliver a burst.
func drawFrameTimes(random *rand.Rand, nominalRate float64) (times []float64, maxErrorSeconds float64) {
	drift, jitter := drawElement(random, 0, 0.003, 0.035), drawElement(random, 0, 0.1, 0.6, 1.2)
	burstLength, burstStart := drawElement(random, 0, 0, 3, 12), 5+random.IntN(int(5*nominalRate))
	rate, clock := nominalRate, 0.0
	for number := 0; clock < signalSeconds; number++ {
		if number%40 == 0 {
			rate = nominalRate * (1 + drift*(2*random.Float64()-1))
		}
		seconds := clock + jitter*random.Float64()/rate
		if number >= burstStart && number < burstStart+burstLength {
			seconds = clock + float64(burstStart+burstLength-1-number)/rate
		}
		if number == 0 {
			seconds = 0
		} else {
			seconds = max(seconds, times[number-1]+0.001)
		}
		times, clock = append(times, math.Round(seconds*1000)/1000), clock+1/rate
	}
	return times, max(0.11, float64(burstLength+2)/60)
}

// requireEveryFrame requires that numbers counts from 0 to frameCount-1, with any repetitions.
func requireEveryFrame(t *testing.T, frameCount int, numbers []int) {
	t.Helper()
	require.Equal(t, fmt.Sprint(listNumbers(0, frameCount)), fmt.Sprint(slices.Compact(slices.Clone(numbers))))
}

func TestRandomAccessToIrregularVideoShowsEveryFrame(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*differentialSeedCount; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			nominalRate := drawElement(random, 8, 15, 20, 24, 25, 30000.0/1001, 30, 30, 33, 40)
			extension := drawElement(random, "mp4", "mp4", "mkv", "webm", "ts", "flv")
			options := "-c:v libx264 -preset veryfast -sc_threshold 0 " + drawElement(random, h264Codec.variants[:4]...)
			if extension == "webm" {
				options = vp8Options + drawElement(random, "", "-live 1")
			}
			options += fmt.Sprint(" -g ", 5+random.IntN(100))
			times, maxErrorSeconds := drawFrameTimes(random, nominalRate)
			title := probeTitle(t, generateRecording(t, extension, options, nominalRate, times))
			if random.IntN(3) == 0 {
				title.openEncoder(t, Config{})
			}
			rate := title.Manifest.Tracks[0].FrameRate
			t.Logf("%s at %v fps, output %v: %s", extension, nominalRate, rate, options)
			track := title.encodeRandomly(t, random, segment.Track360p)
			requireContiguousTimestamps(t, track)
			numbers := decodeFrameNumbers(t, track)
			requireEveryFrame(t, len(times), numbers)
			for number, seconds := range times {
				shownSeconds := float64(int64(slices.Index(numbers, number))*rate.Seconds) / float64(rate.Frames)
				require.InDelta(t, seconds, shownSeconds, maxErrorSeconds, "time of frame %d", number)
			}
			require.Equal(t, numbers, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 4)), "frames of a single run")
			require.Empty(t, title.warnings.String())
		})
	}
}

func TestJitteredRecordingKeepsItsFrames(t *testing.T) {
	t.Parallel()
	var times []float64
	for number := range 120 {
		times = append(times, float64(number)/15+0.003*math.Sin(2.3*float64(number))-0.005*float64(max(number-60, 0)))
	}
	title := probeTitle(t, generateRecording(t, "mp4", "-c:v libx264 -bf 0", 15, times))
	require.Equal(t, segment.FrameRate{Frames: 30, Seconds: 1}, title.Manifest.Tracks[0].FrameRate)
	requireEveryFrame(t, len(times), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
}

func TestFramesWithEqualTimestampsAreAllShown(t *testing.T) {
	t.Parallel()
	const repeatTimestamp = `-bsf:v setts=ts=if(eq(N\,50)+eq(N\,99)\,PREV_INPTS\,PTS)`
	title := probeTitle(t, signal{extension: "webm", options: vp8Options + "-an " + repeatTimestamp}.generateSource(t))
	requireEveryFrame(t, 163, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
}

func TestInvisibleVP8FramesDoNotRaiseTheRate(t *testing.T) {
	t.Parallel()
	const input = "-f lavfi -i testsrc2=s=96x64:d=4 -c:v libvpx -auto-alt-ref 1 -lag-in-frames 16 " +
		"-enc_time_base 1:1000 -passlogfile %s -pass %d"
	logPath := t.TempDir() + "/pass"
	generateFile(t, "webm", input, logPath, 1)
	data := generateFile(t, "webm", input, logPath, 2)
	require.Greater(t, bytes.Count(runFFmpeg(t, data, "-i - -c copy -f framecrc -"), []byte("\n0,")), 100, "packet count")
	require.Equal(t, segment.FrameRate{Frames: 25, Seconds: 1}, probeTitle(t, data).Manifest.Tracks[0].FrameRate)
}

// addPulldownFlags turns MPEG-2 video into 29.97 fps, whose frames from firstFilmFrame on last three and two fields in turn.
func addPulldownFlags(stream []byte, firstFilmFrame int) []byte {
	const sequenceCode, extensionCode, groupCode, pictureCode = 0xB3, 0xB5, 0xB8, 0
	var groupStart, pictureCount, displayIndex int
	for _, unit := range bytes.Split(stream, []byte{0, 0, 1})[1:] {
		switch {
		case unit[0] == sequenceCode:
			unit[4] = unit[4]&0xF0 | 4 // frame_rate_code
		case unit[0] == groupCode:
			groupStart = pictureCount
		case unit[0] == pictureCode:
			displayIndex, pictureCount = groupStart+int(unit[1])<<2+int(unit[2])>>6, pictureCount+1
		case unit[0] == extensionCode && unit[1]>>4 == 1:
			unit[2] &^= 8 // progressive_sequence
		case unit[0] == extensionCode && unit[1]>>4 == 8 && displayIndex >= firstFilmFrame:
			unit[4] = unit[4]&0x7D | []byte{0x82, 0, 0x02, 0x80}[displayIndex%4] // top_field_first and repeat_first_field
		}
	}
	return stream
}

func TestSoftTelecineKeepsItsFrames(t *testing.T) {
	t.Parallel()
	for _, firstFilmFrame := range []int{0, 108} {
		stream := signal{extension: "m2v", frameRate: 24, options: mpeg2Options + "-an"}.generateSource(t)
		merged := mergeMatroska(t, "%s", writeTemporaryFile(t, "film.m2v", addPulldownFlags(stream, firstFilmFrame)))
		for _, extension := range []string{"mkv", "vob", "ts", "mp4"} {
			t.Run(fmt.Sprint(extension, " with film from frame ", firstFilmFrame), func(t *testing.T) {
				t.Parallel()
				title := probeTitle(t, generateFile(t, extension, "-i %s -c copy", writeTemporaryFile(t, "film.mkv", merged)))
				require.Contains(t, []segment.FrameRate{{Frames: 24000, Seconds: 1001}, {Frames: 30000, Seconds: 1001}},
					title.Manifest.Tracks[0].FrameRate)
				requireEveryFrame(t, signalSeconds*24, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 2)))
			})
		}
	}
}

func TestJoinedRecordingsKeepTheirFrames(t *testing.T) {
	t.Parallel()
	var data []byte
	var expected []int
	for index, rate := range []float64{30000.0 / 1001, 30, 15} {
		times, _ := drawFrameTimes(rand.New(rand.NewPCG(uint64(index), 4)), rate)
		data = append(data, generateRecording(t, "webm", vp8Options+"-live 1", rate, times)...)
		expected = append(expected, listNumbers(0, len(times))...)
	}
	numbers := decodeFrameNumbers(t, probeTitle(t, data).encodeTrack(t, segment.Track360p, 2))
	require.Equal(t, fmt.Sprint(expected), fmt.Sprint(slices.Compact(numbers)))
}

func TestJobThatMeetsAFasterPassagePublishesNothing(t *testing.T) {
	t.Parallel()
	// The source has 30 fps from 99 to 102 s, between two samples, and 25 fps elsewhere.
	const input = "-f lavfi -i color=s=%dx2:r=150:d=200 -vf select='not(mod(n,if(between(t,99,102),5,6)))',%s " +
		"-fps_mode passthrough -enc_time_base 1:150 -r 25 %s"
	for extension, options := range map[string]string{"mkv": "-c:v rawvideo", "ts": "-c:v libx264 -preset ultrafast -g 25"} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			data := generateFile(t, extension, input, barCount, numberedFrameFilter, options)
			if extension == "ts" {
				data = padTransportStream(data, 0x100, 2*container.ReadBudgetBytes)
			}
			require.Greater(t, len(data), container.ReadBudgetBytes)
			title := probeTitle(t, data)
			require.Equal(t, segment.FrameRate{Frames: 25, Seconds: 1}, title.Manifest.Tracks[0].FrameRate)
			segments, err := title.encodeRun(t, segment.Track360p, 48, 51)
			require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
			require.Len(t, segments, 1)
			title.requireFullProbe(t, 50)
			numbers := title.decodeSegment(t, 50)
			require.Equal(t, listNumbers(numbers[0], numbers[0]+60), numbers)
		})
	}
}

// generateLargeVideo returns frames at 600 ticks a second, from the expression ticks, in a source that the probe samples.
func generateLargeVideo(t *testing.T, extension string, nominalRate, frameCount int, ticks, options string) []byte {
	data := generateFile(t, extension, "-f lavfi -i color=s=%dx2:r=%d -vf trim=end_frame=%d,%s,settb=1/600,setpts='%s' "+
		"-fps_mode passthrough -enc_time_base 1:600 -c:v libx264 -preset ultrafast -x264-params fps=%[2]d:force-cfr=1 %[6]s",
		barCount, nominalRate, frameCount, numberedFrameFilter, ticks, options)
	if extension == "ts" {
		return padTransportStream(data, 0x100, 2*container.ReadBudgetBytes)
	}
	return mergeMatroska(t, "%s --attach-file %s", writeTemporaryFile(t, "video.mkv", data),
		writeTemporaryFile(t, "padding", bytes.Repeat([]byte{1}, container.ReadBudgetBytes)))
}

func TestJobsFindADropThatTheirDecodersDoNotGet(t *testing.T) {
	t.Parallel()
	// Frame 199 is late, so keyframe 200 replaces it in the first frame of segment 4.
	const lateFrame = "24*N+18*eq(N,199)"
	for name, test := range map[string]struct {
		nominalRate    int
		ticks, options string
		hasDrop        bool
	}{
		"before a keyframe":       {25, lateFrame, "-g 50", true},
		"B-frame":                 {25, lateFrame, "-g 300 -bf 3", true},
		"40 fps within 60 fps":    {60, "10*N+5*clip(N-360,0,80)", "-g 120 -bf 3", true},
		"60 fps with skips":       {60, "10*N+10*floor(clip(N-360,0,80)*0.7)", "-g 120 -bf 3", false},
		"60 fps with short stall": {60, "10*N+7*gt(N,421)+7*gt(N,450)", "-g 120", false},
	} {
		for _, extension := range []string{"mkv", "ts"} {
			t.Run(name+" in "+extension, func(t *testing.T) {
				t.Parallel()
				title := probeTitle(t, generateLargeVideo(t, extension, test.nominalRate, 14*test.nominalRate, test.ticks, test.options))
				_, earlierErr := title.encodeRun(t, segment.Track360p, 3, 4)
				_, laterErr := title.encodeRun(t, segment.Track360p, 4, 5)
				if err := errors.Join(earlierErr, laterErr); test.hasDrop {
					require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
				} else {
					require.NoError(t, err)
				}
			})
		}
	}
}

func TestLargeLectureKeepsItsConstantRate(t *testing.T) {
	t.Parallel()
	for extension, rate := range map[string]int{"mkv": 15, "ts": 10} {
		title := probeTitle(t, generateLargeVideo(t, extension, rate, 14*rate, fmt.Sprint("N*", 600/rate), "-g 20"))
		expected := segment.FrameRate{Frames: int64(rate), Seconds: 1}
		require.Equal(t, expected, title.Manifest.Tracks[0].FrameRate, extension)
		require.Equal(t, expected, title.indexSource(t).Manifest.Tracks[0].FrameRate, extension)
	}
}

func TestSampledPulldownKeepsItsLastFrame(t *testing.T) {
	t.Parallel()
	const frameCount = 402
	stream := generateFile(t, "m2v", "-f lavfi -i color=s=%dx2:r=24 -vf trim=end_frame=%d,%s -g 12 -bf 2",
		barCount, frameCount, numberedFrameFilter)
	merged := mergeMatroska(t, "%s", writeTemporaryFile(t, "film.m2v", addPulldownFlags(stream, 108)))
	data := generateFile(t, "ts", "-i %s -c copy", writeTemporaryFile(t, "film.mkv", merged))
	title := probeTitle(t, padTransportStream(data, 0x100, 2*container.ReadBudgetBytes))
	sampled := title.Manifest
	require.Contains(t, title.decodeSegment(t, sampled.SegmentCount()-1), frameCount-1)
	require.Equal(t, sampled.Duration, title.indexSource(t).Manifest.Duration)
}

// ffmpeg gives the packets of a raw stream their decoding times as presentation times.
func TestRemuxedRawStreamKeepsItsFrames(t *testing.T) {
	t.Parallel()
	const options = "-an -c:v libx264 -preset veryfast -sc_threshold 0 -b_strategy 0 -g 40"
	for name, stream := range map[string][]byte{
		"B-frames": signal{extension: "h264", options: options}.generateSource(t),
		"late B-frames": slices.Concat(
			signal{extension: "h264", options: options + " -t 4.4 -b_strategy 1 -b-bias -90 -g 3"}.generateSource(t),
			signal{extension: "h264", options: options}.generateSource(t)),
	} {
		copied := writeTemporaryFile(t, "film.mp4", generateFile(t, "mp4", "-i %s -c copy", writeTemporaryFile(t, "film.h264", stream)))
		for _, extension := range []string{"mkv", "ts", "mp4", "avi"} {
			t.Run(name+" in "+extension, func(t *testing.T) {
				t.Parallel()
				title := probeWithOriginal(t, generateFile(t, extension, "-i %s -c copy", copied))
				require.Equal(t, fmt.Sprint(decodeFrameNumbers(t, stream)),
					fmt.Sprint(decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))))
				require.Nil(t, title.Manifest.FindTrack(segment.TrackOriginal))
			})
		}
	}
}

func TestMXFShowsItsDisplayRectangle(t *testing.T) {
	t.Parallel()
	const imxOptions = "-aspect 4:3 -flags +ildct+low_delay -top 1"
	for name, test := range map[string]struct {
		rate, options                    string
		height, blankingLineCount, width int
		// The rendition has 360 lines.
		expectedWidth int
	}{
		"PAL IMX":  {"25", imxOptions, 576, 32, 720, 480},
		"NTSC IMX": {"30000/1001", imxOptions, 486, 26, 720, 480},
		// The muxer declares blanking lines here too.
		"square pixels": {"25", "", 512, 0, 512, 360},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateFile(t, "mxf", "-f lavfi -i color=s=%dx%d:r=%s:d=0.2,format=yuv422p,"+
				"pad=iw:ih+%d:0:%[4]d:white -c:v mpeg2video -g 1 %s",
				test.width, test.height, test.rate, test.blankingLineCount, test.options))
			require.Equal(t, []int{test.expectedWidth, 360}, []int{title.Manifest.Tracks[0].Width, title.Manifest.Tracks[0].Height})
			pixels := runFFmpeg(t, title.encodeWithInit(t, segment.Track360p, 0), "-i - -pix_fmt gray -f rawvideo -")
			require.Less(t, slices.Max(pixels), byte(64), "the brightest pixel")
		})
	}
}

func TestSampledProbeFindsTheGridOfACompleteOne(t *testing.T) {
	t.Parallel()
	const input = "-f lavfi -i color=s=%dx2:r=24 -vf trim=end_frame=%d,%s"
	stream := generateFile(t, "m2v", input+" -g 12 -bf 2", barCount, 1678, numberedFrameFilter)
	for name, data := range map[string][]byte{
		"pulldown": mergeMatroska(t, "%s --attach-file %s", writeTemporaryFile(t, "film.m2v", addPulldownFlags(stream, 0)),
			writeTemporaryFile(t, "padding", bytes.Repeat([]byte{1}, container.ReadBudgetBytes))),
		"jitter": padTransportStream(generateFile(t, "ts", input+",settb=1/1000,setpts='(N+0.45*sin(N*2.3)+sin(N/30))*1000/24' "+
			"-fps_mode passthrough -enc_time_base 1:1000 -c:v libx264 -g 24", barCount, 1000, numberedFrameFilter),
			0x100, 2*container.ReadBudgetBytes),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Greater(t, len(data), container.ReadBudgetBytes)
			title := probeTitle(t, data)
			sampled, numbers := title.Manifest, title.decodeSegment(t, title.Manifest.SegmentCount()-1)
			expected := decodeFrameNumbers(t, data)
			require.Equal(t, expected[len(expected)-1], numbers[len(numbers)-1], "the last frame")
			complete := title.indexSource(t).Manifest
			require.Equal(t, sampled.Tracks[0].FrameRate, complete.Tracks[0].FrameRate)
			require.Equal(t, sampled.Duration, complete.Duration)
		})
	}
}
