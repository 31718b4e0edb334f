package ffmpeg

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const normalRateField = 1 << 16

func setRateField(entry *mp4.ElstEntry, field uint32) {
	entry.MediaRateInteger, entry.MediaRateFraction = int16(field>>16), int16(field)
}

// setRate returns a rewrite after which the edits at indexes present the same media at rate.
func setRate(rate float64, indexes ...int) func(*mp4.TrakBox) {
	return func(track *mp4.TrakBox) {
		for _, index := range indexes {
			entry := &track.Edts.Elst[0].Entries[index]
			entry.SegmentDuration = uint64(math.Round(float64(entry.SegmentDuration) / rate))
			setRateField(entry, uint32(math.Round(rate*normalRateField)))
		}
	}
}

func TestEditPlaysAtItsRate(t *testing.T) {
	t.Parallel()
	for index, options := range []string{mainOptions, x265Options + aacOptions, "-c:v mpeg4 -q:v 3 -bf 2" + aacOptions} {
		for _, rate := range []float64{2, 0.5} {
			t.Run(fmt.Sprint(options, rate), func(t *testing.T) {
				t.Parallel()
				title := probeWithOriginal(t, rewriteTrack(t, signal{extension: "mp4", options: options}.generateSource(t), 0,
					func(track *mp4.TrakBox) {
						setRate(rate, 0)(track)
						track.Edts.Elst[0].Version, track.Mdia.Mdhd.Version = byte(index%2), byte(index%2)
					}))
				require.InDelta(t, max(signalSeconds, signalSeconds/rate), title.Manifest.Duration.Seconds(), 0.1)
				frameRate := title.Manifest.FindTrack(segment.Track360p).FrameRate
				step := 25 * rate * float64(frameRate.Seconds) / float64(frameRate.Frames)
				for index, number := range decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)) {
					require.Equal(t, min(int(float64(index)*step), 162), number, "frame %d", index)
				}
				if options == mainOptions && rate < 1 {
					segments, _ := title.buildOriginal(t)
					pixels := runFFmpeg(t, slices.Concat(segments...), "-i - -vf fps=25,scale=1:1,format=gray -f rawvideo -")
					require.InDelta(t, 163/rate, len(pixels), 2, "frames of the original at 25 fps")
				}
				samples := decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))
				require.NoError(t, sweepExpectation{}.checkSamples(samples))
			})
		}
	}
}

func TestSeveralEditsPlayAtTheirCommonRate(t *testing.T) {
	t.Parallel()
	data := signal{extension: "mov", options: h264Options + "-an"}.generateSource(t)
	data = rewriteTrack(t, data, 0, setEdits([]frameRun{{70, 20}, {10, 40}}))
	title := probeTitle(t, rewriteTrack(t, data, 0, setRate(0.5, 0, 1)))
	require.InDelta(t, 4.8, title.Manifest.Duration.Seconds(), 0.01)
	numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))
	require.Equal(t, slices.Concat(listNumbers(70, 90), listNumbers(10, 50)), slices.Compact(numbers))
}

func TestUnsupportedEditRateIsRefused(t *testing.T) {
	t.Parallel()
	data := signal{extension: "mov"}.generateSource(t)
	edited := rewriteTrack(t, data, 0, setEdits([]frameRun{{0, 50}, {50, 25}, {75, 50}}))
	for name, data := range map[string][]byte{
		"audio":         rewriteTrack(t, data, 1, setRate(0.25, 0)),
		"both tracks":   rewriteTrack(t, rewriteTrack(t, data, 0, setRate(0.25, 0)), 1, setRate(0.25, 0)),
		"several rates": rewriteTrack(t, edited, 0, setRate(0.25, 1)),
	} {
		title := newTestTitle(t, data)
		_, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
		require.Equal(t, problem.UnsupportedMedia, problem.GetCode(err), name)
		require.ErrorContains(t, err, "at rate 0.25", name)
	}
}

func TestPulldownOfAllTracksIsIgnored(t *testing.T) {
	t.Parallel()
	data := generateFile(t, "mov", "-f lavfi -i color=s=32x32:r=1:d=300 -f lavfi -i sine=r=8000:d=300 -c:v mpeg4 -c:a alac")
	data = rewriteTrack(t, data, 1, setRate(1.001, 0))
	title := newTestTitle(t, data)
	_, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
	require.ErrorContains(t, err, "at rate 1.001")
	require.InDelta(t, 300, probeTitle(t, rewriteTrack(t, data, 0, setRate(1.001, 0))).Manifest.Duration.Seconds(), 0.5)
}

func TestInvalidEditRateIsIgnored(t *testing.T) {
	t.Parallel()
	original := signal{extension: "mp4"}.generateSource(t)
	// The last two are valid rates, but the duration of the edit is that of its media.
	fields := []uint32{0, 1, 1 << 8, 1 << 24, math.Float32bits(1), math.MaxUint32, 2 * normalRateField, normalRateField / 2}
	for _, field := range fields {
		data := original
		for ordinal := range 2 {
			data = rewriteTrack(t, data, ordinal, func(track *mp4.TrakBox) { setRateField(&track.Edts.Elst[0].Entries[0], field) })
		}
		title := probeTitle(t, data)
		require.InDelta(t, signalSeconds, title.Manifest.Duration.Seconds(), 0.1, "rate field %#x", field)
		require.Equal(t, listNumbers(50, 100), title.decodeSegment(t, 1), "rate field %#x", field)
	}
}

// setDwells returns a rewrite that gives the edits at indexes the rate 0.
func setDwells(indexes ...int) func(*mp4.TrakBox) {
	return func(track *mp4.TrakBox) {
		for _, index := range indexes {
			setRateField(&track.Edts.Elst[0].Entries[index], 0)
		}
	}
}

func TestDwellEditHoldsItsFrame(t *testing.T) {
	t.Parallel()
	runs := []frameRun{{5, 10}, {5, 30}, {35, 70}, {35, 20}, {162, 60}}
	for _, options := range []string{h264Options, x265Options, "-c:v mpeg4 -q:v 3 -bf 2"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			data := rewriteTrack(t, signal{extension: "mov", options: options + " -an"}.generateSource(t), 0, setEdits(runs))
			title := probeTitle(t, rewriteTrack(t, data, 0, setDwells(0, 2, 4)))
			require.Equal(t, slices.Concat(slices.Repeat([]int{5}, 10), listNumbers(5, 35), slices.Repeat([]int{35}, 70),
				listNumbers(35, 55), slices.Repeat([]int{162}, 60)), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)))
			title = probeTitle(t, rewriteTrack(t, data, 0, setDwells(0, 1, 2, 3, 4)))
			require.Equal(t, listNumbers(45, 95), title.decodeSegment(t, 1), "a list without any rate has no dwell edit")
		})
	}
}

func TestAudioIsSilentBetweenItsEdits(t *testing.T) {
	t.Parallel()
	for _, options := range []string{mainOptions, h264Options + "-c:a alac", h264Options + "-c:a pcm_s16le"} {
		for _, gapStart := range []int{-1, 32} {
			t.Run(fmt.Sprint(options, gapStart), func(t *testing.T) {
				t.Parallel()
				data := signal{extension: "mov", options: options}.generateSource(t)
				data = rewriteTrack(t, data, 1, setEdits([]frameRun{{0, 32}, {gapStart, 64}, {96, 66}})) // Whole packets.
				if gapStart >= 0 {
					data = rewriteTrack(t, data, 1, setDwells(1))
				}
				title := probeTitle(t, data)
				samples := decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))
				require.NoError(t, sweepExpectation{silence: interval{1.28, 3.84}}.checkSamples(samples))
			})
		}
	}
}

func TestAudioGapFollowsALeadingEmptyEdit(t *testing.T) {
	t.Parallel()
	runs := []frameRun{{-1, 32}, {32, 32}, {-1, 32}, {96, 32}, {-1, 34}}
	title := probeTitle(t, rewriteTrack(t, signal{extension: "mov"}.generateSource(t), 1, setEdits(runs)))
	samples := decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))
	const samplesPerFrame, marginSamples = 48000 / 25, 2048
	for index, run := range runs {
		passage := samples[index*32*samplesPerFrame+marginSamples : (index+1)*32*samplesPerFrame-marginSamples]
		for window := range slices.Chunk(passage, len(passage)/32) {
			require.Equal(t, run.start >= 0, slices.Max(window) > 0.01, "edit %d", index)
		}
	}
}
