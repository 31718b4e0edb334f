package ffmpeg

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

var (
	differentialSeedCount = flag.Uint64("seeds", 8, "number of random sources in TestRandomAccessMatchesSequentialDecode")
	firstSeed             = flag.Uint64("first-seed", 0, "seed of the first random source, and number of the first change round")
)

// videoCodec is an encoder and the extensions of the containers that can hold its output.
type videoCodec struct {
	options, extensions string
	// One of variants is appended to options.
	variants []string
}

var (
	h264Codec = videoCodec{"-c:v libx264 -preset veryfast -sc_threshold 0", "mp4 mov mkv ts m2ts avi flv mxf nut", []string{
		"-bf 0", "-b_strategy 0", "-b_strategy 0 -bf 1", "-b_strategy 0 -x264opts open-gop=1", "-b_strategy 0 -bf 8 -refs 6",
	}}
	videoCodecs = []videoCodec{
		h264Codec, h264Codec, h264Codec,
		{"-c:v libx265 -preset ultrafast -x265-params", "mp4 mov mkv ts", []string{
			"log-level=none:pools=1:open-gop=0", "log-level=none:pools=1:open-gop=1", "log-level=none:pools=1:bframes=0",
		}},
		{"-c:v mpeg2video -q:v 3", "mp4 mov mkv ts vob mpg avi mxf", []string{"-bf 0", "-bf 2", "-bf 2 -flags +ilme+ildct"}},
		{"-c:v mpeg4 -q:v 3", "mp4 mov mkv ts avi", []string{"-bf 0", "-bf 2"}},
		{"-c:v libvpx -deadline realtime -b:v 500k", "mkv webm", []string{""}},
		{"-c:v libvpx-vp9 -cpu-used 5", "mp4 mkv webm", []string{"-deadline realtime", "-deadline good"}},
		{"-c:v libaom-av1 -usage realtime -cpu-used 8", "mp4 mkv webm", []string{""}},
		{"-c:v mjpeg -pix_fmt yuvj420p", "mov mkv avi", []string{""}},
	}
	// broadcastFrameRates are those that MXF and MPEG-2 video allow.
	broadcastFrameRates = []float64{24000.0 / 1001, 24, 25, 30000.0 / 1001, 30, 50, 60000.0 / 1001, 60}
	otherFrameRates     = []float64{1, 5, 12.5, 15, 18, 48, 100, 120, 30036.0 / 1001, 24.99, 29.5, 12.25}
	audioOptions        = map[string]string{
		"webm": "-c:a libopus -b:a 160k", "avi": "-c:a pcm_s16le", "mxf": "-c:a pcm_s16le", "vob": "-c:a ac3", "mpg": "-c:a mp2",
	}
	muxerVariants = map[string][]string{
		"mp4": {"-movflags faststart", "-movflags frag_keyframe+delay_moov", "-movflags negative_cts_offsets"},
		"mov": {"-video_track_timescale 600"},
		"mkv": {"-live 1", "-cluster_time_limit 300"},
	}
	mkvmergeVariants = []string{"", "--no-cues", "--cluster-length 7", "--timestamp-scale 100000", "--engage no_simpleblocks"}
)

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// generateRandomSource returns a source of the test signal, and its frame rate.
func generateRandomSource(t *testing.T, random *rand.Rand) (data []byte, frameRate float64) {
	codec := drawElement(random, videoCodecs...)
	source := signal{extension: drawElement(random, strings.Fields(codec.extensions)...)}
	source.frameRate = drawElement(random, broadcastFrameRates...)
	if source.extension != "mxf" && !strings.Contains(codec.options, "mpeg2video") && random.IntN(2) == 0 {
		source.frameRate = drawElement(random, otherFrameRates...)
	}
	audio, hasOwnAudioCodec := audioOptions[source.extension]
	if !hasOwnAudioCodec {
		audio = aacOptions
	}
	source.options = fmt.Sprint(codec.options, " ", drawElement(random, codec.variants...), " ", audio,
		" -g ", drawElement(random, 3+random.IntN(12), 15+random.IntN(60), 75+random.IntN(200)),
		" ", drawElement(random, append([]string{""}, muxerVariants[source.extension]...)...))
	if strings.Contains(codec.options, "av1") {
		source.options = strings.Replace(source.options, "-live 1", "", 1) // The muxer must seek to write the configuration.
	}
	// AVI and MXF store no timestamps.
	if source.extension != "avi" && source.extension != "mxf" {
		const secondsBeforeWraparound = 95440
		source.options += fmt.Sprintf(" -output_ts_offset %.4f",
			drawElement(random, 0, random.Float64(), 1000*random.Float64(), secondsBeforeWraparound))
	}
	t.Logf("%s at %v fps: %s", source.extension, source.frameRate, source.options)
	data = source.generateSource(t)
	if slices.Contains([]string{"mp4", "mkv", "webm", "avi"}, source.extension) && random.IntN(5) < 2 {
		options := drawElement(random, mkvmergeVariants...)
		t.Log("mkvmerge", options)
		data = mergeMatroska(t, "%s %s", options, writeTemporaryFile(t, "source", data))
	}
	return data, source.frameRate
}

// encodeRandomly encodes a track as runs of random length and parts of random size, in random order.
func (title *testTitle) encodeRandomly(t *testing.T, random *rand.Rand, track segment.Track) []byte {
	var runs []segment.Range
	for start, count := uint32(0), title.Manifest.SegmentCount(); start < count; start = runs[len(runs)-1].End {
		runs = append(runs, segment.Range{Start: start, End: min(start+drawElement[uint32](random, 1, 1, 1, 2, 3), count)})
	}
	encodedRuns := make([][]byte, len(runs))
	for _, index := range random.Perm(len(runs)) {
		if run := runs[index]; run.Len() == 1 && track.Kind() == segment.KindVideo && random.IntN(3) == 0 {
			joined, err := title.joinParts(run.Start, title.encodeParts(t, run.Start, 2+random.IntN(4)))
			require.NoError(t, err)
			encodedRuns[index] = joined
		} else {
			segments, err := title.encodeRun(t, track, run.Start, run.End)
			require.NoError(t, err)
			encodedRuns[index] = slices.Concat(segments...)
		}
	}
	return slices.Concat(title.Manifest.FindTrack(track).InitSegment, slices.Concat(encodedRuns...))
}

func TestRandomAccessMatchesSequentialDecode(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*differentialSeedCount; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			data, frameRate := generateRandomSource(t, random)
			sequential := decodeFrameNumbers(t, data)
			require.InDelta(t, signalSeconds*frameRate, len(sequential), 1)
			var expected []int
			for frames := range slices.Chunk(sequential, max(int(math.Round(frameRate/30)), 1)) {
				expected = append(expected, frames[0])
			}

			title := probeTitle(t, data)
			video := title.encodeRandomly(t, random, segment.Track360p)
			requireContiguousTimestamps(t, video)
			actual := decodeFrameNumbers(t, video)
			if len(expected) < len(sequential) && len(actual) == len(expected)-1 {
				expected = expected[:len(actual)] // The duration is rounded to whole output frames.
			}
			require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual))
			require.NoError(t, primedAudio.checkSamples(decodeSamples(t, title.encodeRandomly(t, random, firstAudioTrack))))
			require.Empty(t, title.warnings.String())
		})
	}
}

// drawSparseSource returns slides or a recording with a pause, whose tracks can be far apart in the file.
func drawSparseSource(random *rand.Rand) sparseSource {
	source := sparseSource{extension: drawElement(random, "mkv", "mkv", "mp4", "mov", "ts", "nut")}
	source.frameInterval = drawElement(random, 1, 2, 4, 5)
	source.options = fmt.Sprint(drawElement(random, x264Options, x264Options+" -bf 0", x265Options), " -g ", 2+random.IntN(40),
		" -c:a ", drawElement(random, "aac", "ac3 -ar 32000"), " -max_interleave_delta ", drawElement(random, "0", "1", "10M"))
	if start := float64(10 + 2*random.IntN(50)); random.IntN(2) == 0 {
		source.videoGap = interval{start, start + float64(random.IntN(150))}
	} else if source.extension == "mkv" {
		source.audioGap = interval{start, start + float64(2*random.IntN(75))}
	}
	if source.extension == "mkv" {
		// The reversal makes the muxer store one track after the other.
		const reencode = "-fps_mode vfr -c:v ffv1 -c:a flac "
		source.secondOptions = drawElement(random, "", "-c copy -live 1", reencode+"-vf reverse,reverse")
	}
	return source
}

func TestRandomAccessToSparseVideoMatchesSequentialDecode(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*differentialSeedCount/2; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			source := drawSparseSource(random)
			t.Logf("%+v", source)
			title := probeTitle(t, source.generateSource(t))
			require.InDelta(t, sparseSeconds, title.Manifest.Duration.Seconds(), float64(source.frameInterval))
			for range 5 {
				index := random.Uint32N(sparseSeconds/2 - 3)
				frames := decodeFrameNumbers(t, title.encodeWithInit(t, segment.Track360p, index))
				require.Equal(t, source.findFrame(2*int(index)+1), frames[len(frames)-1], "frame of segment %d", index)
				source.checkTone(t, title, index)
			}
		})
	}
}

func TestRandomAccessToEditedVideoMatchesSequentialDecode(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*differentialSeedCount/2; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			codec := drawElement(random, videoCodecs[:6]...)
			source := signal{extension: drawElement(random, "mp4", "mov"), options: fmt.Sprint(
				codec.options, " ", drawElement(random, codec.variants...), " -g ", 3+random.IntN(80), aacOptions)}
			// The audio starts over 5 s before the edited video, or with it, so that media time 0 stays where it is.
			hidden := drawElement(random, interval{0.2 * float64(1+random.IntN(28)), signalSeconds},
				interval{0, 5.2 + 0.2*float64(random.IntN(5))})
			t.Logf("%s without %v: %s", source.extension, hidden, source.options)
			data := rewriteTrack(t, source.generateSource(t), 0, hideSeconds(hidden))
			title, shown := probeTitle(t, data), decodeFrameNumbers(t, data)
			for index, number := range decodeFrameNumbers(t, title.encodeRandomly(t, random, segment.Track360p)) {
				require.Equal(t, min(max(index, shown[0]), shown[len(shown)-1]), number, "frame %d", index)
			}
			require.NoError(t, primedAudio.checkSamples(decodeSamples(t, title.encodeRandomly(t, random, firstAudioTrack))))
		})
	}
}

// ffprobe reports a base rate of 30 fps for this source, because pairs of packets have the same DTS.
func TestMXFIsTimedByItsEditRate(t *testing.T) {
	t.Parallel()
	source := signal{extension: "mxf", frameRate: 60, options: h264Codec.options + " -b_strategy 0 -bf 1 -g 96 -c:a pcm_s16le"}
	video := probeTitle(t, source.generateSource(t)).encodeRandomly(t, rand.New(rand.NewPCG(0, 0)), segment.Track360p)
	frameNumbers := decodeFrameNumbers(t, video)
	require.Len(t, frameNumbers, signalSeconds*30)
	for index, frameNumber := range frameNumbers {
		require.Equal(t, 2*index, frameNumber)
	}
}

// ffprobe reports the tick rates of these bitstreams, 25 and 49.
func TestSlowMPEG4ShowsEachFrameOnce(t *testing.T) {
	t.Parallel()
	for _, rate := range []segment.FrameRate{{Frames: 25, Seconds: 2}, {Frames: 49, Seconds: 4}} {
		source := signal{extension: "ts", frameRate: float64(rate.Frames) / float64(rate.Seconds), options: "-c:v mpeg4 -bf 2 -an"}
		require.Equal(t, rate, probeTitle(t, source.generateSource(t)).Manifest.Tracks[0].FrameRate)
	}
}
