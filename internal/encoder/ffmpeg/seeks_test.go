package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

func TestSeekInADPCMPlaysItsOwnTime(t *testing.T) {
	t.Parallel()
	for _, source := range []signal{
		{extension: "wav", options: "-c:a adpcm_ima_wav"}, {extension: "wav", options: "-c:a adpcm_ms", sampleRate: 44100},
		{extension: "w64", options: "-c:a adpcm_ms"}, {extension: "wav", options: "-c:a adpcm_yamaha"},
		{extension: "aiff", options: "-c:a adpcm_ima_qt"}, {extension: "caf", options: "-c:a adpcm_ima_qt"},
	} {
		t.Run(source.extension+" "+source.options, func(t *testing.T) {
			t.Parallel()
			source.options += " -vn"
			title := probeTitle(t, source.generateSource(t))
			require.InDelta(t, signalSeconds, title.Manifest.Duration.Seconds(), 0.1)
			require.NoError(t, sweepExpectation{}.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))))
		})
	}
}

func TestSeekKeepsThePalette(t *testing.T) {
	t.Parallel()
	const ownPalette = "split[a][b];[a]palettegen=stats_mode=single[p];[b][p]paletteuse=new=1"
	for name, source := range map[string]signal{
		"fixed":    {extension: "avi", options: "-c:v rawvideo -pix_fmt pal8 -an"},
		"changing": {extension: "avi", options: "-c:v rawvideo -c:a pcm_s16le", videoFilter: ownPalette},
		"BMP":      {extension: "avi", options: "-c:v bmp -pix_fmt pal8 -an"},
		"NUT":      {extension: "nut", options: "-c:v rawvideo -pix_fmt pal8 -an"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := source.generateSource(t)
			require.Equal(t, decodeFrameNumbers(t, data), decodeFrameNumbers(t, probeTitle(t, data).encodeTrack(t, segment.Track360p, 1)))
		})
	}
}

func TestInterruptedMXFPlaysToItsLastPacket(t *testing.T) {
	t.Parallel()
	footerKey := []byte{0x06, 0x0E, 0x2B, 0x34, 0x02, 0x05, 0x01, 0x01, 0x0D, 0x01, 0x02, 0x01, 0x01, 0x04}
	for _, options := range []string{"-c:v mpeg2video -q:v 3 -g 12 -bf 2", h264Options, h264Options + "-bf 0", "-c:v prores"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			whole := signal{extension: "mxf", options: options + " -c:a pcm_s16le"}.generateSource(t)
			for _, size := range []int{bytes.LastIndex(whole, footerKey), len(whole) * 8 / 10} {
				title := probeTitle(t, whole[:size])
				require.InDelta(t, signalSeconds*float64(size)/float64(len(whole)), title.Manifest.Duration.Seconds(), 0.3)
				// The frames around an incomplete packet can be missing.
				const checkedFrameCount, checkedSampleCount = 120, 4.8 * 48000
				require.Equal(t, decodeFrameNumbers(t, whole)[:checkedFrameCount],
					decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))[:checkedFrameCount])
				samples := decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))
				require.NoError(t, sweepExpectation{}.checkSamples(samples[:checkedSampleCount]))
			}
		})
	}
}

// The decoder's state depends on all earlier packets.
func TestADPCMWithoutBlockHeadersMatchesASequentialDecode(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"avi", "mkv"} {
		title := probeTitle(t, signal{extension: extension, options: "-c:v mpeg4 -c:a adpcm_yamaha"}.generateSource(t))
		require.NoError(t, sweepExpectation{}.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))), extension)
	}
}

func TestSeeksInADTSWithInnerTags(t *testing.T) {
	t.Parallel()
	for _, sampleRate := range []int{48000, 22050} {
		stream := recordingPart{0, 24, fmt.Sprint("-vn -c:a aac -ar ", sampleRate)}.generateSource(t, "aac")
		// Each tag ends with the header of a frame of 8,191 bytes.
		var tagged []byte
		for index := 0; len(stream) > 0; index++ {
			if index%50 == 0 {
				tagged = append(tagged, "ID3\x04\x00\x00\x00\x00\x00\x50"...)
				tagged = append(append(tagged, make([]byte, 0x50-7)...), 0xFF, 0xF1, stream[2], stream[3]|3, 0xFF, 0xFF, 0xFC)
			}
			size := container.ParseUint(stream[3:6]) >> 5 & 0x1FFF
			tagged, stream = append(tagged, stream[:size]...), stream[size:]
		}
		title := probeTitle(t, tagged)
		require.InDelta(t, 24, title.Manifest.Duration.Seconds(), 0.15)
		title.checkTones(t)
		sequential := decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 13))
		for index, sample := range decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1)) {
			if math.Abs(float64(sample-sequential[index])) > maxSampleError {
				require.Fail(t, "a seek yields another sound", "sample %d at %d Hz", index, sampleRate)
			}
		}
		require.Empty(t, title.warnings.String())
	}
}

func TestAVIWithDroppedFramesKeepsItsTimesAfterASeek(t *testing.T) {
	t.Parallel()
	const slideFrameCount = 77
	data := generateFile(t, "avi", "-f lavfi -i color=s=%dx2:d=20,format=gray,geq='255*not(Y)*mod(floor(N/pow(2,X)),2)',"+
		"select='not(mod(n,%d))',scale=160:96:flags=neighbor,setsar=1 -f lavfi -i sine=r=48000:d=20 "+
		"-fps_mode vfr -c:v msmpeg4 -g 1 -c:a pcm_s16le", barCount, slideFrameCount)
	indexOffset := bytes.LastIndex(data, []byte("idx1"))
	partial := slices.Clone(data[:indexOffset+8+(len(data)-indexOffset)/48*32])
	binary.LittleEndian.PutUint32(partial[indexOffset+4:], uint32(len(partial)-indexOffset-8))
	for name, data := range map[string][]byte{"complete index": data, "partial index": partial, "no index": data[:indexOffset]} {
		title := probeTitle(t, data)
		for _, index := range []int{3, 6, 9} {
			for offset, number := range decodeFrameNumbers(t, title.encodeWithInit(t, segment.Track360p, uint32(index))) {
				require.Equal(t, (50*index+offset)/slideFrameCount*slideFrameCount, number, "segment %d, %s", index, name)
			}
		}
	}
}

func TestRawAC3At44100HzDoesNotDrift(t *testing.T) {
	t.Parallel()
	// The tone starts with segment 149, where the timestamps are 66 ms too low.
	title := probeTitle(t, generateFile(t, "ac3", "-f lavfi -i sine=d=2:r=44100,adelay=298s -b:a 32k"))
	require.InDelta(t, 300, title.Manifest.Duration.Seconds(), 0.04)
	samples := decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 148))
	require.Less(t, slices.Max(samples[:len(samples)-1024]), float32(0.01))
	require.Greater(t, slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 149))[:4096]), float32(0.05))
}

// ffmpeg gives the PID of TrueHD a second stream, for the AC-3 substream of a Blu-ray disc.
func TestTrueHDInATransportStreamPlays(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "m2ts",
		"-f lavfi -i testsrc2=s=64x48:d=10 -f lavfi -i sine=d=2:r=48000,adelay=8s -ac 2 -c:a truehd -strict -2"))
	_, err := title.encodeRun(t, firstAudioTrack, 2, 3)
	title.expectDamageWithFFmpeg7(t, err)
	require.Less(t, slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 2))), float32(0.01))
	require.Greater(t, slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 4))[:4096]), float32(0.05))
}

func TestOggThatWasCutWithinAGOPPlaysItsAudio(t *testing.T) {
	t.Parallel()
	whole := generateFile(t, "ogv", "-f lavfi -i testsrc2=s=64x48:d=16 -f lavfi -i sine=d=16 -g 64")
	title := probeCutOgg(t, generateFile(t, "ogv", "-ss 4.3 -i %s -c copy", writeTemporaryFile(t, "whole.ogv", whole)))
	require.Greater(t, slices.Max(decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 4))), float32(0.05))
}

func TestRawAC3ThatOnlyStartsAt44100HzIsNotScaled(t *testing.T) {
	t.Parallel()
	const options = "-f lavfi -i sine=d=%d:r=%d -b:a 32k"
	data := slices.Concat(generateFile(t, "ac3", options, 4, 44100), bytes.Repeat(generateFile(t, "ac3", options, 8, 48000), 100))
	require.InDelta(t, 804, probeTitle(t, data).Manifest.Duration.Seconds(), 0.06)
}

func TestCutOggPlaysNoAudioFromBeforeTheCut(t *testing.T) {
	t.Parallel()
	for codec, cuts := range map[string][]float64{"libvorbis": {2.8, 4.3}, "flac": {4.3}, "libopus": {2.8, 4.3}} {
		for _, cutSeconds := range cuts {
			// The tone pauses from 0.6 s before the cut to 0.5 s after it.
			whole := generateFile(t, "ogv", "-f lavfi -i testsrc2=s=64x48:d=8 -f lavfi -i sine=d=8:r=48000 "+
				"-af volume=0:enable='between(t,%f,%f)' -g 64 -c:a %s", cutSeconds-0.6, cutSeconds+0.5, codec)
			title := probeCutOgg(t, generateFile(t, "ogv", "-ss %f -i %s -c copy", cutSeconds, writeTemporaryFile(t, "whole.ogv", whole)))
			title.encodeWithInit(t, title.Manifest.Tracks[0].Track, 0)
			samples := decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, 0))
			toneIndex := slices.IndexFunc(samples, func(sample float32) bool { return sample > 0.05 })
			// The granule positions that ffmpeg writes for FLAC are too high, which also lengthens the title.
			expected := 0.5 + max(title.Manifest.Duration.Seconds()-(8-cutSeconds), 0)
			require.InDelta(t, expected, 2*float64(toneIndex)/float64(len(samples)), 0.15, "%s cut at %v s", codec, cutSeconds)
		}
	}
}

func TestCutOggWhoseFirstOpusPagePrecedesTheCutPlays(t *testing.T) {
	t.Parallel()
	path := writeTemporaryFile(t, "whole.ogv", generateFile(t, "ogv",
		"-f lavfi -i testsrc2=s=64x48:d=8 -f lavfi -i sine=d=8:r=48000 -af volume=0:enable='between(t,4.2,4.8)' -g 64 -c:a libopus"))
	for _, selection := range []string{"-map 0", "-vn"} {
		title := probeCutOgg(t, generateFile(t, "ogg", "-ss 4.3 -i %s -c copy %s", path, selection))
		require.InDelta(t, 3.7, title.Manifest.Duration.Seconds(), 0.05, selection)
		require.InDelta(t, 0.5, title.findToneStart(t, 0), 0.05, selection)
	}
}

// findToneStart returns the media time, in seconds, of the first loud sample in an audio segment.
func (title *testTitle) findToneStart(t *testing.T, index uint32) float64 {
	samples := decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, index))
	toneIndex := slices.IndexFunc(samples, func(sample float32) bool { return sample > 0.05 })
	return 2 * (float64(index) + float64(toneIndex)/float64(len(samples)))
}

// GStreamer's asfmux writes audio that starts at 0, and then video that starts at 1,000 h.
func TestASFWhoseVideoStartsAt1000HoursPlays(t *testing.T) {
	t.Parallel()
	const options = "-f lavfi -i color=s=%dx2:d=8 -f lavfi -i sine=d=10 -af volume=0:enable='lt(t,7)' -c:a wmav2 " +
		"-vf format=gray,geq='255*not(Y)*mod(floor(N/pow(2,X)),2)',scale=160:96:flags=neighbor,setsar=1,format=yuv420p," +
		"setpts=PTS+%d/TB -c:v wmv2 -fps_mode passthrough"
	control, shifted := generateFile(t, "asf", options, barCount, 0), generateFile(t, "asf", options, barCount, 1000*3600)
	// Unlike ffmpeg, asfmux omits the offset from the play duration in the File Properties Object.
	const playDurationOffset = 94
	copy(shifted[playDurationOffset:], control[playDurationOffset:playDurationOffset+8])
	title := probeTitle(t, shifted)
	require.InDelta(t, 10, title.Manifest.Duration.Seconds(), 0.1)
	require.Equal(t, listNumbers(0, 50), title.decodeSegment(t, 0))
	require.Equal(t, listNumbers(150, 200), title.decodeSegment(t, 3))
	require.InDelta(t, 7, title.findToneStart(t, 3), 0.1)
}

func TestRawAC3WithTwoSampleRatesDoesNotDrift(t *testing.T) {
	t.Parallel()
	// Each part has 250 frames of 1,536 samples.
	const options, partCount, partSamples = "-f lavfi -i %s=r=%d -ac 1 -frames:a 250 -b:a 32k", 50, 250 * 1536.0
	for _, rates := range [][2]int{{48000, 44100}, {44100, 48000}} {
		title := probeTitle(t, slices.Concat(bytes.Repeat(generateFile(t, "ac3", options, "anullsrc", rates[0]), partCount),
			bytes.Repeat(generateFile(t, "ac3", options, "anullsrc", rates[1]), partCount),
			generateFile(t, "ac3", options, "sine", rates[1])))
		const toneStart, index = partCount * (partSamples/48000 + partSamples/44100), 417
		require.InDelta(t, toneStart+partSamples/float64(rates[1]), title.Manifest.Duration.Seconds(), 0.03)
		samples := decodeSamples(t, title.encodeWithInit(t, firstAudioTrack, index))
		toneIndex := slices.IndexFunc(samples, func(sample float32) bool { return sample > 0.05 })
		require.InDelta(t, toneStart, 2*(index+float64(toneIndex)/float64(len(samples))), 0.04, rates)
	}
}
