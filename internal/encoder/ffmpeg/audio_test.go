package ffmpeg

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/cmplx"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

const toneCount = 16

func computeToneFrequency(tone int) float64 { return float64(300 + 130*tone) }

// formatToneInput returns an input whose channels hold the tones from firstTone on.
func formatToneInput(firstTone, channelCount int, layout string) string {
	var expressions []string
	for channel := range channelCount {
		expressions = append(expressions, fmt.Sprintf("0.9*sin(2*PI*%v*t)", computeToneFrequency(firstTone+channel)))
	}
	return fmt.Sprintf(" -f lavfi -i aevalsrc=%s:c=%s:s=48000:d=3 ", strings.Join(expressions, "|"), layout)
}

// formatMonoInputs returns the inputs and -map options of one mono stream for each layout.
func formatMonoInputs(layouts ...string) string {
	inputs, maps := "-f lavfi -i color=s=64x64:d=3", " -map 0 "
	for tone, layout := range layouts {
		inputs += formatToneInput(tone, 1, layout)
		maps += fmt.Sprintf("-map %d ", tone+1)
	}
	return inputs + maps
}

// listAudibleTones returns the tones in the left and right channel of each audio track, measured across a segment boundary.
func listAudibleTones(t *testing.T, title *testTitle) (tracks []string) {
	for _, track := range title.Manifest.Tracks {
		if track.Track.Kind() != segment.KindAudio {
			continue
		}
		encoded := title.encodeTrack(t, track.Track, 1)
		var tones [2][]int
		for side := range tones {
			samples := decodeSamples(t, runFFmpeg(t, encoded, "-i - -af pan=mono|c0=c%d -f au -", side))[72000:120000]
			for tone := range toneCount {
				var sum complex128
				for index, sample := range samples {
					sum += cmplx.Rect(float64(sample), 2*math.Pi*computeToneFrequency(tone)*float64(index)/48000)
				}
				if amplitude := 2 * cmplx.Abs(sum) / float64(len(samples)); amplitude > 0.04 {
					tones[side] = append(tones[side], tone)
				}
			}
		}
		tracks = append(tracks, fmt.Sprint(tones[0], tones[1]))
	}
	return tracks
}

func TestEveryChannelIsAudibleOnItsSide(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		extension, options string
		expected           []string
	}{
		"mono pairs": {"mxf", formatMonoInputs("mono", "mono", "mono", "mono", "mono"), []string{"[0] [1]", "[2] [3]", "[4] [4]"}},
		"mono streams with positions": {
			"mov", formatMonoInputs("FL", "FR", "FC", "BL", "BR") + "-c:a pcm_s24le", []string{"[0 2 3] [1 2 4]"},
		},
		"mono streams in two languages": {
			"mov", formatMonoInputs("mono", "mono") + "-c:a pcm_s16le -metadata:s:2 language=ita", []string{"[0] [0]", "[1] [1]"},
		},
		"3 discrete channels":  {"mkv", formatToneInput(0, 3, "3.0") + "-c:a pcm_s16le", []string{"[0 2] [1 2]"}},
		"10 discrete channels": {"mkv", formatToneInput(0, 10, "0x3ff") + "-c:a pcm_s16le", []string{"[0 2 3 4 6 8] [1 2 3 5 7 9]"}},
		"asymmetric layout":    {"wav", formatToneInput(0, 3, "FL+FC+TFR"), []string{"[0 1] [1 2]"}},
		"audio that ends early": {
			"mov", formatToneInput(0, 2, "BL+BR") + "-f lavfi -i color=s=64x64:d=7 -c:a pcm_s16le", []string{"[0] [1]"},
		},
		"5.0": {"wav", formatToneInput(0, 5, "5.0"), []string{"[0 2 3] [1 2 4]"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, test.expected, listAudibleTones(t, probeTitle(t, generateFile(t, test.extension, "%s", test.options))))
		})
	}
}

func TestLacedMatroskaAudioIsCompleteAndContinuous(t *testing.T) {
	t.Parallel()
	const sweepInput = "-f lavfi -i aevalsrc=0.4*sin(2*PI*t*(200+30*t)):c=stereo:s=44100:d=6.5"
	t.Run("declared duration ends before the last block", func(t *testing.T) {
		data := mergeMatroska(t, "%s", writeTemporaryFile(t, "a.caf", generateFile(t, "caf", "%s -c:a alac", sweepInput)))
		title := probeTitle(t, scaleMatroskaDuration(t, data, 0.9))
		require.InDelta(t, signalSeconds+0.04, title.Manifest.Duration.Seconds(), 0.06)
		require.NoError(t, sweepExpectation{}.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))))
	})
	t.Run("PCM with irregular packet sizes", func(t *testing.T) {
		title := probeTitle(t, buildLacedPCM())
		require.NoError(t, sweepExpectation{}.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))))
	})
}

// scaleMatroskaDuration multiplies the Duration element by factor.
func scaleMatroskaDuration(t *testing.T, data []byte, factor float64) []byte {
	_, value, isFound := bytes.Cut(data, []byte{0x44, 0x89, 0x88})
	require.True(t, isFound)
	binary.BigEndian.PutUint64(value, math.Float64bits(factor*math.Float64frombits(binary.BigEndian.Uint64(value))))
	return data
}

// buildLacedPCM returns the sweep in Matroska, in Xiph-laced blocks of two frames with millisecond timestamps.
func buildLacedPCM() []byte {
	const sampleRate = 44100
	buildElement := func(id string, children ...string) string {
		payload := strings.Join(children, "")
		return id + string(binary.BigEndian.AppendUint32(nil, uint32(1<<28|len(payload)))) + payload
	}
	elements := []string{
		buildElement("\x15\x49\xa9\x66", buildElement("\x2a\xd7\xb1", "\x0f\x42\x40")),
		buildElement("\x16\x54\xae\x6b", buildElement("\xae",
			buildElement("\xd7", "\x01"), buildElement("\x83", "\x02"), buildElement("\x86", "A_PCM/INT/LIT"),
			buildElement("\xe1", buildElement("\x9f", "\x02"), buildElement("\x62\x64", "\x10"),
				buildElement("\xb5", string(binary.BigEndian.AppendUint32(nil, math.Float32bits(sampleRate))))))),
	}
	for position := 0; position < signalSeconds*sampleRate; {
		timestamp := binary.BigEndian.AppendUint32(nil, uint32(math.Round(float64(position)*1000/sampleRate)))
		block := []byte{0x81, 0, 0, 0x82, 1, 4 * 61}
		for end := position + 700 + len(elements)*131%600; position < end; position++ {
			sample := int16(computeSweep(float64(position)/sampleRate) * math.MaxInt16)
			block, _ = binary.Append(block, binary.LittleEndian, []int16{sample, sample})
		}
		elements = append(elements,
			buildElement("\x1f\x43\xb6\x75", buildElement("\xe7", string(timestamp)), buildElement("\xa3", string(block))))
	}
	header := buildElement("\x1a\x45\xdf\xa3", buildElement("\x42\x82", "matroska"))
	return []byte(header + buildElement("\x18\x53\x80\x67", elements...))
}

func TestAudioRunEmitsSegmentsWhileItEncodes(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"m4a", "mka"} {
		title := probeTitle(t, generateFile(t, extension, "-f lavfi -i anoisesrc=d=20 -ac 2 %s", aacOptions))
		ctx, cancel := context.WithCancel(t.Context())
		segmentCount := 0
		err := title.encoder.Encode(ctx, title.newJob(firstAudioTrack, 0, 10), func(uint32, []byte) error {
			cancel()
			segmentCount++
			return nil
		})
		require.ErrorIs(t, err, context.Canceled, extension)
		require.Equal(t, 1, segmentCount, extension)
	}
}

func TestAudioRunAcrossAChangeOfFormat(t *testing.T) {
	t.Parallel()
	testCase := commonTimingCases["ts_splice_with_new_formats"]
	track := probeTitle(t, testCase.generateRewrittenSource(t)).encodeTrack(t, firstAudioTrack, 4)
	requireContiguousTimestamps(t, track)
	require.NoError(t, testCase.audio.checkSamples(decodeSamples(t, track)[:5*48000]), "the format changes at 3.2 s")
}

func TestMasterKeepsItsLevelAndDoesNotClip(t *testing.T) {
	t.Parallel()
	// The other channels are silent, except from 1.9 s to 2.4 s, which includes a segment boundary.
	const programme, burst = "0.5*sin(2*PI*400*t)", "0.9*sin(2*PI*400*t)*gt(t\\,1.9)*lt(t\\,2.4)"
	for _, test := range []struct {
		extension, layout, codec string
		channelCount             int
	}{{"mkv", "7.1", "flac", 8}, {"mov", "7.1", "pcm_s24le", 8}, {"mkv", "hexadecagonal", "pcm_s16le", 16}} {
		t.Run(test.extension+test.layout, func(t *testing.T) {
			t.Parallel()
			channels := programme + "|" + programme + strings.Repeat("|"+burst, test.channelCount-2)
			title := probeTitle(t, generateFile(t, test.extension,
				"-f lavfi -i aevalsrc=%s:c=%s:s=48000:d=4 -c:a %s", channels, test.layout, test.codec))
			decodeLeft := func(runLength uint32) []float32 {
				return decodeSamples(t, title.encodeTrack(t, firstAudioTrack, runLength))
			}
			separate, continuous := decodeLeft(1), decodeLeft(2)
			require.Less(t, slices.Max(separate), float32(1))
			for start := 4800; start < 180_000; start += 1200 {
				require.InDelta(t, slices.Max(continuous[start:start+1200]), slices.Max(separate[start:start+1200]), 0.04, "sample %d", start)
			}
			for _, start := range []int{48_000, 144_000} {
				require.InDelta(t, 0.5, slices.Max(separate[start:start+4800]), 0.03)
			}
			// A clipped sine has a higher mean square than half that of its peak.
			var sumOfSquares float32
			for _, sample := range separate[93_600:108_000] {
				sumOfSquares += sample * sample
			}
			require.InDelta(t, 0.89*0.89/2, sumOfSquares/14_400, 0.02)
		})
	}
}

func TestProgramStreamAudioIsOrderedByStreamID(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{"ac3", "mp2"} {
		// The second stream starts earlier, so its packet comes first.
		data := generateFile(t, "vob", "-f lavfi -i color=s=64x64:d=3 -itsoffset 0.3 %s %s -map 0 -map 1 -map 2 -c:a %s",
			formatToneInput(0, 1, "mono"), formatToneInput(1, 1, "mono"), codec)
		title := probeTitle(t, data)
		require.Equal(t, []string{"[0] [0]", "[1] [1]"}, listAudibleTones(t, title))
		require.True(t, title.Manifest.FindTrack(firstAudioTrack).IsDefault)
	}
}
