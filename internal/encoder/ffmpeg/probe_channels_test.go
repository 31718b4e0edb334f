package ffmpeg

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestOnlyUnusedSurroundChannelsCostNoLevel(t *testing.T) {
	t.Parallel()
	const programme, lateSound = "0.5*sin(2*PI*400*t)", "0.1*sin(2*PI*100*t)*gt(t\\,7)"
	for _, test := range []struct {
		extension, layout, codec string
		channelCount             int
		isLarge                  bool
		scaledPeak               float64
	}{
		{"mp4", "7.1", "aac", 8, false, 0.16},
		{"vob", "5.1", "pcm_dvd -sample_fmt s16", 6, false, 0.207},
		{"mkv", "5.1", "libopus", 6, false, 0.207},
		{"ts", "5.1", "ac3", 6, true, 0.207},
	} {
		for otherChannel, expectedPeak := range map[string]float64{"0": 0.5, lateSound: test.scaledPeak} {
			t.Run(test.extension, func(t *testing.T) {
				t.Parallel()
				channels := programme + "|" + programme + strings.Repeat("|"+otherChannel, test.channelCount-2)
				data := generateFile(t, test.extension,
					"-f lavfi -i aevalsrc=%s:c=%s:s=48000:d=8 -c:a %s", channels, test.layout, test.codec)
				if test.isLarge {
					data = padTransportStream(data, 0x100, 80<<20)
				}
				samples := decodeSamples(t, probeTitle(t, data).encodeTrack(t, firstAudioTrack, 4))
				require.InEpsilon(t, expectedPeak, slices.Max(samples[48_000:52_800]), 0.1)
			})
		}
	}
}

func TestProbeOfSurroundSoundLaunchesNoFFmpeg(t *testing.T) {
	requireResidentEncoder(t)
	sources := map[string][]byte{}
	for extension, codec := range map[string]string{"mp4": "aac", "mkv": "ac3"} {
		sources[extension] = generateFile(t, extension,
			`-f lavfi -i aevalsrc=sin(2000*t)/2|0|sin(900*t)/20*gt(t\,3)|0|0|0:c=5.1:s=48000:d=6 -c:a %s`, codec)
	}
	scriptPath := wrapFFmpeg(t)
	for extension, data := range sources {
		require.NoError(t, os.WriteFile(scriptPath, nil, 0o600))
		title := newTestTitle(t, data)
		require.NoError(t, os.WriteFile(scriptPath, []byte("exit 1"), 0o600))
		_, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
		require.NoError(t, err, extension)
	}
}
