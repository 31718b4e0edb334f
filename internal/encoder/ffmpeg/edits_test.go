package ffmpeg

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// rewriteTrack changes the track at ordinal of an MP4 file whose moov box is its last.
func rewriteTrack(t *testing.T, data []byte, ordinal int, rewrite func(*mp4.TrakBox)) []byte {
	offset := bytes.LastIndex(data, []byte("moov")) - 4
	movie, err := mp4.DecodeBox(0, bytes.NewReader(data[offset:]))
	require.NoError(t, err)
	rewrite(movie.(*mp4.MoovBox).Traks[ordinal])
	output := bytes.NewBuffer(slices.Clone(data[:offset]))
	require.NoError(t, movie.Encode(output))
	return output.Bytes()
}

// hideSeconds returns a rewrite that hides the media during hidden, which starts or ends with the signal.
func hideSeconds(hidden interval) func(*mp4.TrakBox) {
	return func(track *mp4.TrakBox) {
		const movieTimescale = 1000
		edits := track.Edts.Elst[0]
		shown := edits.Entries[0]
		if hidden.start > 0 {
			edits.Entries[0].SegmentDuration = uint64(hidden.start * movieTimescale)
			return
		}
		empty := mp4.ElstEntry{SegmentDuration: uint64(hidden.end * movieTimescale), MediaTime: -1, MediaRateInteger: 1}
		shown.SegmentDuration -= empty.SegmentDuration
		shown.MediaTime += int64(hidden.end * float64(track.Mdia.Mdhd.Timescale))
		edits.Entries = []mp4.ElstEntry{empty, shown}
	}
}

func TestEditListHidesFrames(t *testing.T) {
	t.Parallel()
	for _, options := range []string{h264Options, h264Options + "-bf 0", "-c:v mpeg4 -q:v 3 -bf 2", x265Options} {
		for _, hidden := range []interval{{2.4, signalSeconds}, {0, 5.2}} {
			t.Run(fmt.Sprint(options, hidden), func(t *testing.T) {
				t.Parallel()
				data := rewriteTrack(t, signal{extension: "mp4", options: options + aacOptions}.generateSource(t), 0, hideSeconds(hidden))
				title, shown := probeTitle(t, data), decodeFrameNumbers(t, data)
				require.InDelta(t, signalSeconds, title.Manifest.Duration.Seconds(), 0.1)
				require.Empty(t, title.Manifest.Original.Tracks)
				for index, number := range decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)) {
					require.Equal(t, min(max(index, shown[0]), shown[len(shown)-1]), number, "frame %d", index)
				}
			})
		}
	}
}

func TestEditListHidesAudio(t *testing.T) {
	t.Parallel()
	for _, options := range []string{mainOptions, h264Options + "-c:a alac", h264Options + "-c:a pcm_s16le"} {
		for _, hidden := range []interval{{2.5, signalSeconds}, {0, 3}} {
			t.Run(fmt.Sprint(options, hidden), func(t *testing.T) {
				t.Parallel()
				title := probeTitle(t, rewriteTrack(t, signal{extension: "mov", options: options}.generateSource(t), 1, hideSeconds(hidden)))
				require.InDelta(t, signalSeconds, title.Manifest.Duration.Seconds(), 0.1)
				samples := decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))
				require.NoError(t, sweepExpectation{silence: hidden}.checkSamples(samples))
			})
		}
	}
}

func TestFinalEmptyEditHidesTheRest(t *testing.T) {
	t.Parallel()
	const shownSeconds = 2.4
	endWithEmptyEdit := func(track *mp4.TrakBox) {
		hideSeconds(interval{shownSeconds, signalSeconds})(track)
		edits := track.Edts.Elst[0]
		edits.Entries = append(edits.Entries, mp4.ElstEntry{SegmentDuration: 4100, MediaTime: -1, MediaRateInteger: 1})
	}
	data := signal{extension: "mp4"}.generateSource(t)
	title := probeTitle(t, rewriteTrack(t, data, 0, endWithEmptyEdit))
	numbers := decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1))
	require.Equal(t, listNumbers(0, 25*shownSeconds), slices.Compact(numbers))
	samples := decodeSamples(t, probeTitle(t, rewriteTrack(t, data, 1, endWithEmptyEdit)).encodeTrack(t, firstAudioTrack, 1))
	require.NoError(t, sweepExpectation{silence: interval{shownSeconds, signalSeconds}}.checkSamples(samples))
}

func TestEditOfDurationZeroPresentsTheRest(t *testing.T) {
	t.Parallel()
	for index, options := range []string{mainOptions, x265Options + aacOptions, "-c:v mpeg4 -q:v 3 -c:a pcm_s16le"} {
		data := signal{extension: "mov", options: options}.generateSource(t)
		for ordinal := range 2 {
			data = rewriteTrack(t, data, ordinal, func(track *mp4.TrakBox) {
				track.Edts.Elst[0].Version, track.Edts.Elst[0].Entries[0].SegmentDuration = byte(index%2), 0
			})
		}
		title := probeTitle(t, data)
		require.Equal(t, listNumbers(0, 163), decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, 1)), options)
		require.NoError(t, sweepExpectation{}.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))), options)
	}
}

func TestAudioLastsAsLongAsItsSampleTable(t *testing.T) {
	t.Parallel()
	for _, options := range []string{mainOptions, h264Options + "-c:a pcm_s16le", "-vn" + aacOptions} {
		for _, declaredTicks := range []uint64{0, signalSeconds * 1000, 120_000} {
			t.Run(fmt.Sprint(options, declaredTicks), func(t *testing.T) {
				t.Parallel()
				data := signal{extension: "mov", options: options}.generateSource(t)
				title := probeTitle(t, rewriteTrack(t, data, bytes.Count(data, []byte("tkhd"))-1, func(track *mp4.TrakBox) {
					track.Mdia.Mdhd.Duration = declaredTicks
				}))
				require.InDelta(t, signalSeconds, title.Manifest.Duration.Seconds(), 0.1)
				require.NoError(t, sweepExpectation{}.checkSamples(decodeSamples(t, title.encodeTrack(t, firstAudioTrack, 1))))
			})
		}
	}
}

func TestSubtitleFileFollowsTheClockOfItsSource(t *testing.T) {
	t.Parallel()
	sidecar := source.Sidecar{Suffix: ".srt", Data: []byte("1\n00:00:03,000 --> 00:00:03,500\nmarker\n")}
	for extension, audioOptions := range map[string]string{"mkv": "flac", "mp4": "aac", "ts": "s302m -ac 2 -strict -2"} {
		for videoStart, expected := range map[int]string{0: "00:00:03.000 --> 00:00:03.500", 2: "00:00:01.000 --> 00:00:01.500"} {
			title := probeTitle(t, generateFile(t, extension,
				"-itsoffset %d -f lavfi -i color=s=64x64:d=4 -f lavfi -i sine=d=6:r=48000 -fps_mode passthrough -c:v libx264 -c:a %s",
				videoStart, audioOptions), sidecar)
			require.Contains(t, title.encodeCues(t, 0)+title.encodeCues(t, 1), expected, extension)
		}
	}
}

// frameRun is an edit in frames of 40 ms. A negative start makes it empty.
type frameRun struct{ start, count int }

// setEdits returns a rewrite that presents runs of a track.
func setEdits(runs []frameRun) func(*mp4.TrakBox) {
	return func(track *mp4.TrakBox) {
		edits := track.Edts.Elst[0]
		delay := edits.Entries[0].MediaTime
		edits.Entries = nil
		for _, run := range runs {
			entry := mp4.ElstEntry{SegmentDuration: uint64(40 * run.count), MediaTime: -1, MediaRateInteger: 1}
			if run.start >= 0 {
				entry.MediaTime = delay + int64(run.start)*int64(track.Mdia.Mdhd.Timescale)/25
			}
			edits.Entries = append(edits.Entries, entry)
		}
	}
}

func TestSeveralEditsShowTheirFrames(t *testing.T) {
	t.Parallel()
	for _, options := range []string{h264Options, x265Options, "-c:v mpeg4 -q:v 3 -bf 2"} {
		for _, runs := range [][]frameRun{{{0, 23}, {23, 10}, {48, 30}, {99, 41}}, {{73, 20}, {-1, 40}, {11, 36}, {150, 13}}} {
			t.Run(fmt.Sprint(options, runs), func(t *testing.T) {
				t.Parallel()
				data := signal{extension: "mov", options: options + aacOptions}.generateSource(t)
				title := probeTitle(t, rewriteTrack(t, rewriteTrack(t, data, 0, setEdits(runs)), 1, setEdits(runs)))
				var expected []int
				for _, run := range runs {
					if run.start < 0 {
						expected = append(expected, slices.Repeat(expected[len(expected)-1:], run.count)...)
					} else {
						expected = append(expected, listNumbers(run.start, run.start+run.count)...)
					}
				}
				for _, runLength := range []uint32{1, 4} {
					require.Equal(t, expected, decodeFrameNumbers(t, title.encodeTrack(t, segment.Track360p, runLength)))
				}
			})
		}
	}
}
