package ffmpeg

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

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
