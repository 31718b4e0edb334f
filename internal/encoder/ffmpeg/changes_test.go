package ffmpeg

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

// ffmpeg 7 outputs a grey frame of an unknown type in place of a missing reference.
func TestSeekInMPEG4StartsAtAKeyframe(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, recordingPart{0, 12, "-c:v mpeg4 -q:v 2 -bf 2 -g 140 -sc_threshold 1000000000 -an"}.generateSource(t, "ts"))
	require.Equal(t, listNumbers(0, 300), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
}
