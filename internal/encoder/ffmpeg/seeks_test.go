package ffmpeg

import (
	"bytes"
	"fmt"
	"math"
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
		title.editTitleData(t, func(data *titleData) { data.Description.Audio[0].HasUnreliableSeeks = false })
		require.ErrorContains(t, title.reviewProbeOfRevision2(t), "seeks in stream")
	}
}
