package ffmpeg

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"
)

// The test signal shows the frame number as vertical bars, least significant
// bit on the left, above a black half. Its audio is a sweep, which matches no
// shifted copy of itself.
const (
	barCount      = 10
	signalSeconds = 6.5
	// maxSampleError is a quarter of the sweep's amplitude, which is the effect of a shift by three samples.
	maxSampleError = 0.1

	h264Options = " -c:v libx264 -preset veryfast -g 37 -x264-params b-adapt=0:scenecut=0 "
	aacOptions  = " -c:a aac -aac_coder fast -b:a 192k "
	mainOptions = h264Options + aacOptions
)

func computeSweep(seconds float64) float64 { return 0.4 * math.Sin(2*math.Pi*seconds*(200+30*seconds)) }

// signal configures a source with the test signal. Zero values select the defaults.
type signal struct {
	extension, options       string
	frameRate                float64
	sampleRate               int
	videoFilter, audioFilter string
}

func (s signal) getFrameRate() float64 { return cmp.Or(s.frameRate, 25) }

func (s signal) generateSource(t testing.TB) []byte {
	return generateFile(t, s.extension,
		"-f lavfi -i color=s=%dx2:r=%v:d=%v -f lavfi -i aevalsrc=0.4*sin(2*PI*t*(200+30*t)):c=stereo:s=%d:d=%[3]v "+
			"-vf format=gray,geq='255*not(Y)*mod(floor(N/pow(2,X)),2)',scale=160:96:flags=neighbor,setsar=1,format=yuv420p,%[5]s "+
			"-af %s -fps_mode vfr %s",
		barCount, s.getFrameRate(), signalSeconds, cmp.Or(s.sampleRate, 48000),
		cmp.Or(s.videoFilter, "null"), cmp.Or(s.audioFilter, "anull"), cmp.Or(s.options, mainOptions))
}

// decodeFrameNumbers returns the number in each frame of a video track. Bars in the lower half add higher bits.
func decodeFrameNumbers(t *testing.T, track []byte) (numbers []int) {
	pixels := runFFmpeg(t, nil,
		"-xerror -analyzeduration 10M -i %s -vf scale=%d:2:flags=area,format=gray,setpts=N/TB -fps_mode passthrough -f rawvideo -",
		writeTemporaryFile(t, "track", track), barCount)
	for frame := range slices.Chunk(pixels, 2*barCount) {
		number := 0
		for bit, pixel := range frame {
			number |= int(pixel>>7) << bit
		}
		numbers = append(numbers, number)
	}
	return numbers
}

// decodeSamples returns the left channel of an audio track.
func decodeSamples(t *testing.T, track []byte) []float32 {
	data := runFFmpeg(t, track, "-xerror -i - -af pan=mono|c0=c0 -f f32le -")
	samples := make([]float32, len(data)/4)
	_, err := binary.Decode(data, binary.LittleEndian, samples)
	require.NoError(t, err)
	return samples
}

// interval is a range of seconds.
type interval struct{ start, end float64 }

func (i interval) contains(seconds float64) bool { return i.start <= seconds && seconds < i.end }

// sweepExpectation describes the audio of a title.
type sweepExpectation struct {
	// skippedSeconds of the signal precede media time 0.
	skippedSeconds float64
	silence        interval
	// maxDelaySeconds allows for a constant delay, such as codec priming that the container does not declare.
	maxDelaySeconds float64
}

// checkSamples compares every sample with the sweep, except near the ends of the audio and of the silence.
func (e sweepExpectation) checkSamples(samples []float32) error {
	const sampleRate, edgeSeconds = 48000, 0.15
	measureError := func(delay, stride int) (worstError, worstSeconds float64) {
		for index := 0; index < len(samples); index += stride {
			seconds := float64(index-delay)/sampleRate + e.skippedSeconds
			if min(seconds-e.skippedSeconds, signalSeconds-seconds,
				math.Abs(seconds-e.silence.start), math.Abs(seconds-e.silence.end)) < edgeSeconds {
				continue
			}
			difference := float64(samples[index])
			if !e.silence.contains(seconds) {
				difference -= computeSweep(seconds)
			}
			if math.Abs(difference) > worstError {
				worstError, worstSeconds = math.Abs(difference), seconds
			}
		}
		return worstError, worstSeconds
	}
	bestDelay, bestError, maxDelay := 0, math.Inf(1), int(max(e.maxDelaySeconds, 0.001)*sampleRate)
	for delay := -maxDelay; delay <= maxDelay; delay++ {
		if coarseError, _ := measureError(delay, 2003); coarseError < bestError {
			bestDelay, bestError = delay, coarseError
		}
	}
	if worstError, seconds := measureError(bestDelay, 1); worstError > maxSampleError {
		return fmt.Errorf("sample error is %.3f at %.3f s with a delay of %d samples", worstError, seconds, bestDelay)
	}
	return nil
}

// requireContiguousTimestamps checks that decode times and presentation times both count frames from 0.
func requireContiguousTimestamps(t *testing.T, track []byte) {
	file, err := mp4.DecodeFileSR(bits.NewFixedSliceReader(track))
	require.NoError(t, err)
	var editOffset int64
	if edits := file.Init.Moov.Trak.Edts; edits != nil {
		editOffset = edits.Elst[0].Entries[0].MediaTime
	}
	var expected, decodeTimes, presentationTimes []int64
	for _, fragment := range file.Segments[0].Fragments {
		samples, err := fragment.GetFullSamples(nil)
		require.NoError(t, err)
		require.True(t, samples[0].IsSync())
		for _, sample := range samples {
			expected = append(expected, int64(len(expected))*int64(sample.Dur))
			decodeTimes = append(decodeTimes, int64(sample.DecodeTime))
			presentationTimes = append(presentationTimes, int64(sample.DecodeTime)+int64(sample.CompositionTimeOffset)-editOffset)
		}
	}
	require.Equal(t, expected, decodeTimes)
	require.Equal(t, expected, slices.Sorted(slices.Values(presentationTimes)))
}

func TestSweepCheckDetectsFaults(t *testing.T) {
	samples := make([]float32, signalSeconds*48000)
	for index := range samples {
		samples[index] = float32(computeSweep(float64(index) / 48000))
	}
	require.NoError(t, sweepExpectation{}.checkSamples(samples))
	require.Error(t, sweepExpectation{}.checkSamples(samples[100:]), "constant shift")
	require.Error(t, sweepExpectation{}.checkSamples(slices.Concat(samples[:192000], samples[192012:])), "dropped samples")
	require.Error(t, sweepExpectation{silence: interval{1, 2}}.checkSamples(samples), "missing silence")
	clear(samples[96000:96064])
	require.Error(t, sweepExpectation{}.checkSamples(samples), "dropout")
}
