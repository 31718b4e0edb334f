package ffmpeg

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// removePacketIndex returns title as it plays before its index pass, with the same description.
func (title *testTitle) removePacketIndex(t testing.TB) *testTitle {
	data, err := reader.DecodeTitleData(title.Manifest)
	require.NoError(t, err)
	data.MPEG, data.MXF = nil, nil
	for index := range data.Passages {
		data.Passages[index].Data.MPEG = nil
	}
	unindexed := &testTitle{Probe: title.Probe, encoder: title.encoder, file: title.file, threadCount: title.threadCount}
	unindexed.Manifest = new(*title.Manifest)
	unindexed.Manifest.EncoderData, err = json.Marshal(data)
	require.NoError(t, err)
	return unindexed
}

// requireSameOutput compares each segment of title with that of the same title without its packet index.
// intactSource is nil, or the source before it was damaged. Audio may then equal that source's instead: a job closes
// a gap of under 15 ms, and one that seeks starts earlier, so it can be early where the indexed one is exact.
func (title *testTitle) requireSameOutput(t *testing.T, random *rand.Rand, intactSource []byte) {
	t.Helper()
	title.threadCount = 1
	unindexed, track := title.removePacketIndex(t), segment.Track360p
	expected, actual := unindexed.encodeTrack(t, track, 1), title.encodeRandomly(t, random, track)
	if title.Manifest.FindTrack(firstAudioTrack) != nil {
		expectedSamples := decodeSamples(t, unindexed.encodeTrack(t, firstAudioTrack, 1))
		samples := decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))
		require.Len(t, samples, len(expectedSamples))
		intactSamples := expectedSamples
		if intactSource != nil {
			intactSamples = decodeSamples(t, newTestTitle(t, intactSource).indexSource(t).encodeTrack(t, firstAudioTrack, 1))
		}
		requireSameAudio(t, samples, expectedSamples, intactSamples)
	}
	// The ffmpeg program encodes the same pictures to the same bytes.
	title.openEncoder(t, Config{})
	unindexed.encoder = title.encoder
	for index := range title.Manifest.SegmentCount() {
		require.True(t, bytes.Equal(unindexed.encodeWithInit(t, track, index), title.encodeWithInit(t, track, index)),
			"segment %d", index)
	}
	title.encodeWithInit(t, title.Manifest.Tracks[len(title.Manifest.Tracks)-1].Track, 1)
	require.Equal(t, fmt.Sprint(decodeFrameNumbers(t, expected)), fmt.Sprint(decodeFrameNumbers(t, actual)))
}

// requireSameAudio requires each window of samples to equal that of seekSamples or of intactSamples. Where those two differ,
// one window may equal neither: AAC blends two jobs with different offsets, and a damaged frame has no exact counterpart.
func requireSameAudio(t *testing.T, samples, seekSamples, intactSamples []float32) {
	// Two encodes differ in their quantization noise. A shift by two samples exceeds it.
	const windowLength, maxError = 1024, 0.02
	const maxSampleError = 0.1 // A click is too short to raise the RMS error. It counts as maxError.
	const maxDamageCount = 4   // drawMPEGSource changes at most this many positions.
	for start, wasEqual, unequalCount := 0, true, 0; start+windowLength <= len(samples); start += windowLength {
		computeError := func(a, b []float32) float64 {
			var energy, peak float64
			for index := start; index < start+windowLength; index++ {
				difference := float64(a[index] - b[min(index, len(b)-1)])
				energy, peak = energy+difference*difference, max(peak, math.Abs(difference))
			}
			return max(math.Sqrt(energy/windowLength), peak*maxError/maxSampleError)
		}
		rmsError := min(computeError(samples, seekSamples), computeError(samples, intactSamples))
		if !wasEqual || computeError(seekSamples, intactSamples) < maxError {
			require.Less(t, rmsError, maxError, "RMS error at %f s", float64(start)/48000)
		}
		if wasEqual = rmsError < maxError; !wasEqual {
			unequalCount++
		}
		require.LessOrEqual(t, unequalCount, maxDamageCount, "windows that equal neither seekSamples nor intactSamples")
	}
}

// generateFieldStream returns H.264 whose numbered frames are pairs of uncompressed field pictures.
func generateFieldStream(frameCount int) (stream []byte) {
	const gopLength, numberBits = 12, 8
	addUnit := func(header uint, write func(*bits.EBSPWriter)) {
		var unit bytes.Buffer
		writer := bits.NewEBSPWriter(&unit)
		writer.Write(header, 8)
		write(writer)
		writer.WriteRbspTrailingBits()
		stream = append(append(stream, 0, 0, 0, 1), unit.Bytes()...)
	}
	writeCodes := func(writer *bits.EBSPWriter, values ...uint) {
		for _, value := range values {
			writer.WriteExpGolomb(value)
		}
	}
	for field := range uint(2 * frameCount) {
		addUnit(9, func(writer *bits.EBSPWriter) { writer.Write(0, 3) })
		header := uint(0x61)
		if field%(2*gopLength) == 0 {
			header = 0x65
			addUnit(0x67, func(writer *bits.EBSPWriter) {
				writer.Write(77<<16|30, 24)
				writeCodes(writer, 0, numberBits-4, 2, 1) // The ID, the size of frame_num, the order type and the reference count.
				writer.Write(0, 1)
				writeCodes(writer, barCount-1, 0)
				writer.Write(0b0010_1_0000_1, 10) // Fields, and a VUI with only the timing.
				writer.Write(1, 32)
				writer.Write(50, 32)
				writer.Write(0b1_0000, 5)
			})
			addUnit(0x68, func(writer *bits.EBSPWriter) { writer.Write(0b11_00_111_000_111_000, 16) })
		}
		addUnit(header, func(writer *bits.EBSPWriter) {
			writeCodes(writer, 0, 7, 0) // An I slice.
			if writer.Write(field/2%gopLength<<2|2|field%2, numberBits+2); header == 0x65 {
				writeCodes(writer, field/2%256)
				writer.Write(0, 1)
			}
			writer.Write(0b0_1, 2)
			for bar := range uint(barCount) {
				writeCodes(writer, 25) // I_PCM
				writer.StuffByteWithZeros()
				for _, sample := range slices.Concat(slices.Repeat([]uint{16 + 219*(field/2>>bar&1)}, 128),
					slices.Repeat([]uint{16}, 128), slices.Repeat([]uint{128}, 128)) {
					writer.Write(sample, 8)
				}
			}
		})
	}
	return stream
}

// editVideoPackets calls edit with the number and the transport packet of each PES header of the first stream.
func editVideoPackets(data []byte, edit func(number int, packet, header []byte)) []byte {
	number := 0
	for packet := range slices.Chunk(data, 188) {
		if position := bytes.Index(packet, []byte{0, 0, 1, 0xE0}); position >= 0 && packet[1]&0x40 != 0 {
			edit(number, packet, packet[position:])
			number++
		}
	}
	return data
}

// removeTimestamps replaces the timestamps of a PES header with stuffing.
func removeTimestamps(header []byte) {
	header[7] = 0
	copy(header[9:], bytes.Repeat([]byte{0xFF}, int(header[8])))
}

// drawMPEGSource returns a transport or program stream of the test signal, with faults that recordings have.
// intact is nil unless bytes were lost or changed.
func drawMPEGSource(t *testing.T, random *rand.Rand) (data, intact []byte) {
	codec := drawElement(random, h264Codec, h264Codec, videoCodecs[3], videoCodecs[4])
	source := signal{
		extension: drawElement(random, "ts", "ts", "ts", "m2ts"), frameRate: drawElement(random, broadcastFrameRates...),
	}
	audio := drawElement(random, "aac", "aac -mpegts_flags latm", "ac3", "eac3", "mp2", "libmp3lame", "dca -strict -2")
	variant := drawElement(random, codec.variants...)
	if codec.options == videoCodecs[4].options && random.IntN(2) == 0 {
		source.extension, audio = drawElement(random, "vob", "mpg"), drawElement(random, "ac3", "mp2")
	} else if source.extension == "m2ts" {
		audio = drawElement(random, "ac3", "eac3", "pcm_bluray", "dca -strict -2")
	}
	if codec.options == h264Codec.options && random.IntN(3) == 0 {
		variant += " -flags +ildct+ilme"
	}
	if audio != "pcm_bluray" {
		source.sampleRate = drawElement(random, 48000, 48000, 44100)
	}
	if source.extension == "ts" && random.IntN(4) == 0 {
		audio += " -map 0 -map 1 -map 1 -program st=0:st=1 -program st=2"
	}
	options := fmt.Sprint(codec.options, " ", variant, " -g ", drawElement(random, 1, 3+random.IntN(12), 15+random.IntN(100)),
		" -c:a ", audio)
	generate := func(offset float64) []byte {
		source.options = fmt.Sprint(options, " -output_ts_offset ", offset)
		t.Logf("%+v", source)
		return source.generateSource(t)
	}
	const secondsBeforeWraparound = 95439
	data = generate(drawElement(random, 0, 1000*random.Float64(), secondsBeforeWraparound))
	fault := drawElement(random, "", "", "join", "join", "cut", "loss", "noise", "outlier", "untimed")
	t.Log("fault:", fault)
	switch position := len(data) * (20 + random.IntN(60)) / 100 / (188 * 192) * (188 * 192); fault {
	case "join":
		data = append(data, generate(drawElement(random, 0, 5000.123))...)
	case "cut":
		data = data[position/2:]
	case "loss":
		intact = slices.Clone(data)
		data = slices.Delete(data, position, position+drawElement(random, 188, 192, 1880, 77))
	case "noise":
		intact = slices.Clone(data)
		for range 4 {
			data[position+random.IntN(len(data)-position)] ^= 0x10
		}
	case "outlier", "untimed":
		edited := 20 + random.IntN(100)
		t.Log("edited packet:", edited)
		editVideoPackets(data, func(number int, _, header []byte) {
			if number == edited && fault == "outlier" && source.extension == "ts" {
				header[10] ^= 0x20
			} else if number == edited && source.extension == "ts" {
				removeTimestamps(header)
			}
		})
	}
	return data, intact
}

func TestRandomAccessByPacketIndexMatchesSeeks(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*differentialSeedCount/2; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 5))
			data, intact := drawMPEGSource(t, random)
			newTestTitle(t, data).indexSource(t).requireSameOutput(t, random, intact)
		})
	}
}

func generateFieldSource(t *testing.T, isSecondFieldTimed bool) []byte {
	data := generateFile(t, "ts", "-i %s -c copy -bsf:v setts=ts=N*1800",
		writeTemporaryFile(t, "fields.h264", generateFieldStream(150)))
	return editVideoPackets(data, func(number int, _, header []byte) {
		if number%2 == 1 && !isSecondFieldTimed {
			removeTimestamps(header)
		}
	})
}

func TestRandomAccessToFieldsByPacketIndexMatchesSeeks(t *testing.T) {
	t.Parallel()
	film := signal{extension: "m2v", frameRate: 24, options: mpeg2Options + "-an"}.generateSource(t)
	film = mergeMatroska(t, "%s", writeTemporaryFile(t, "film.m2v", addPulldownFlags(film, 50)))
	for name, data := range map[string][]byte{
		"timed fields": generateFieldSource(t, true), "untimed second fields": generateFieldSource(t, false),
		"pulldown": generateFile(t, "ts", "-i %s -c copy", writeTemporaryFile(t, "film.mkv", film)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := newTestTitle(t, data).indexSource(t)
			title.requireIndexedJobs(t)
			title.requireSameOutput(t, rand.New(rand.NewPCG(0, 0)), nil)
		})
	}
}

func TestRandomAccessToMXFByPacketIndexMatchesSeeks(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*differentialSeedCount/4; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 6))
			source := signal{extension: "mxf", frameRate: drawElement(random, broadcastFrameRates...), options: fmt.Sprint(
				"-c:v mpeg2video -q:v 3 ", drawElement(random, videoCodecs[4].variants...), " -g ", drawElement(random, 1, 12, 15, 70),
				drawElement(random, "", " -pix_fmt yuv422p -colorspace bt709 -aspect 16:9", " -flags +cgop -sc_threshold 1000000000"),
				" -c:a ", drawElement(random, "pcm_s16le", "pcm_s24le"), drawElement(random, "", " -ac 6", " -ac 1 -map 0 -map 1 -map 1"))}
			t.Logf("%+v", source)
			title := newTestTitle(t, source.generateSource(t)).indexSource(t)
			data, err := reader.DecodeTitleData(title.Manifest)
			require.NoError(t, err)
			require.Len(t, data.MXF, len(data.Description.ListMediaStreams()))
			title.requireSameOutput(t, random, nil)
			require.Empty(t, title.warnings.String())
		})
	}
}

// requireIndexedJobs requires that the packet index covers every job, and yields its frames.
func (title *testTitle) requireIndexedJobs(t *testing.T) {
	t.Helper()
	data, err := reader.DecodeTitleData(title.Manifest)
	require.NoError(t, err)
	for _, stream := range data.Description.ListMediaStreams() {
		excerpt, err := data.MPEG.FindExcerpt((*container.Pages)(&title.IndexPages).LoadPage,
			media.TimeRange{Stream: stream, Start: stream.Start, End: stream.End})
		require.NoError(t, err)
		require.NotNil(t, excerpt, stream.Codec)
	}
	for _, track := range title.Manifest.Tracks {
		title.encodeTrack(t, track.Track, 1)
	}
	require.Empty(t, title.warnings.String())
}

func TestIndexedTitlePlaysPastAMissingChunk(t *testing.T) {
	t.Parallel()
	for extension, options := range map[string]string{
		"ts": x264Options + " -c:a aac", "m2ts": x265Options + " -c:a pcm_bluray", "vob": "-c:v mpeg2video -bf 2 -c:a ac3",
		"mxf": "-c:v mpeg2video -bf 2 -c:a pcm_s24le",
	} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			title := newTestTitle(t, generateFile(t, extension,
				"-f lavfi -i testsrc2=s=96x64:d=24,noise=alls=60:allf=t -f lavfi -i sine=d=24:r=48000 %s -g 25 -b:v 2M",
				options)).indexSource(t)
			title.threadCount = 1
			tracks, expected := []segment.Track{segment.Track360p, firstAudioTrack}, map[segment.Track][]byte{}
			for _, track := range tracks {
				expected[track] = title.encodeWithInit(t, track, 9)
			}
			title.loseMiddleChunk()
			for _, track := range tracks {
				require.True(t, bytes.Equal(expected[track], title.encodeWithInit(t, track, 9)), track)
				_, err := title.encodeRun(t, track, 5, 7)
				require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
			}
		})
	}
}

func TestIndexPassResumesAnMPEGStreamAfterAMissingChunk(t *testing.T) {
	t.Parallel()
	const input = "-f lavfi -i color=gray:s=128x96:r=25,noise=alls=40:allf=t " +
		"-f lavfi -i aevalsrc=sin(2*PI*(200+t)*t)/2:s=48000 -g 25 -c:a ac3 "
	const mpeg2Options = "-c:v mpeg2video -bf 2 -q:v 4"
	for name, data := range map[string][]byte{
		"MPEG-TS": generateFile(t, "ts", input+"-t 60 "+x264Options),
		"MPEG-PS": generateFile(t, "vob", input+"-t 60 "+mpeg2Options),
		"a jump in the chunk": append(generateFile(t, "ts", input+"-t 30 "+mpeg2Options),
			generateFile(t, "ts", input+"-t 30 -output_ts_offset 500 "+mpeg2Options)...),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			intact, title, size := newTestTitle(t, data).indexSource(t), newTestTitle(t, data), int64(len(data))
			file := gappedFile{title.file, []source.Range{{Start: size * 35 / 100, End: size * 6 / 10}}}
			title.Probe, title.threadCount, intact.threadCount = title.runIndexPass(t.Context(), t, file).Probe, 1, 1
			for _, track := range []segment.Track{segment.Track360p, firstAudioTrack} {
				actual, job := title.Manifest.FindTrack(track).InitSegment, title.newJob(track, 22, 23)
				job.File = file
				err := title.encoder.Encode(t.Context(), job, func(_ uint32, data []byte) error {
					actual = slices.Concat(actual, data)
					return nil
				})
				if name == "a jump in the chunk" {
					require.Equal(t, problem.SourceDamaged, problem.GetCode(err), err)
					continue
				}
				require.NoError(t, err)
				if expected := intact.encodeWithInit(t, track, 22); track == segment.Track360p {
					require.True(t, bytes.Equal(expected, actual), "the video differs from that of the intact source")
				} else {
					require.InDeltaSlice(t, decodeSamples(t, expected), decodeSamples(t, actual), 0.02)
				}
			}
		})
	}
}

// No keyframe after the first has parameter sets, so the missing chunk could hold other ones.
func TestPacketIndexAssumesNoParameterSetsOfAMissingChunk(t *testing.T) {
	t.Parallel()
	data := generateFile(t, "mp4", "-f lavfi -i color=gray:s=128x96:r=25:d=80,noise=alls=40:allf=t -c:v libx264 -preset superfast "+
		"-g 25 -sc_threshold 0 -b_strategy 0 -x264opts open-gop=1 -qp 10")
	data = generateFile(t, "ts", "-i %s -c copy", writeTemporaryFile(t, "open.mp4", data))
	intact, title := newTestTitle(t, data).indexSource(t), newTestTitle(t, data)
	intact.encodeWithInit(t, segment.Track360p, 30)
	require.Empty(t, intact.warnings.String())
	title.loseMiddleChunk().indexSource(t)
	_, err := title.encodeRun(t, segment.Track360p, 30, 31)
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err), err)
}

func TestHEVCSeekOmitsAnEarlierPictureWithoutATimestamp(t *testing.T) {
	t.Parallel()
	options := videoCodecs[3].options + " log-level=none:pools=1:open-gop=1 -g 11 -an"
	source := signal{extension: "ts", frameRate: 24, options: options}
	data := editVideoPackets(source.generateSource(t), func(number int, _, header []byte) {
		if number == 103 {
			removeTimestamps(header)
		}
	})
	require.Equal(t, listNumbers(144, 156), probeTitle(t, data).decodeSegment(t, 3))
}

// A job whose indexed packets do not decode logs a warning and seeks, so a comparison of the output cannot detect it.
func TestIndexedAudioNeedsNoSecondAttempt(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{"aac", "aac -mpegts_flags latm", "ac3", "eac3", "mp2", "libmp3lame", "dca -strict -2"} {
		t.Run(codec, func(t *testing.T) {
			t.Parallel()
			title := newTestTitle(t, generateFile(t, "ts", "-f lavfi -i sine=d=6:r=48000 -c:a %s", codec)).indexSource(t)
			title.encodeWithInit(t, firstAudioTrack, 1)
			require.Empty(t, title.warnings.String())
		})
	}
}
