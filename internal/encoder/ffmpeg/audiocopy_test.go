package ffmpeg

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment/fragment"
)

func probeWithAudioCopy(t testing.TB, data []byte) *testTitle {
	return probeWithLimits(t, data, remux.Limits{AudioBitsPerSecond: remux.DefaultMaxAudioBitsPerSecond})
}

// listCopiedSegments returns the indexes of the audio segments whose middle packet is one
// of the source. It requires that each segment starts with the first frame of its 2 s.
func (title *testTitle) listCopiedSegments(t *testing.T) (indexes []int) {
	segments, err := title.encodeRun(t, firstAudioTrack, 0, title.Manifest.SegmentCount())
	require.NoError(t, err)
	sampleRate, end := title.Manifest.FindTrack(firstAudioTrack).FrameRate.Frames, uint64(0)
	for index, data := range segments {
		samples, err := fragment.ParseSamples(data)
		require.NoError(t, err)
		require.InDelta(t, 2*float64(index)*float64(sampleRate)+511.5, samples[0].DecodeTime, 512)
		require.True(t, index == 0 || samples[0].DecodeTime == end, "segment %d does not follow the one before", index)
		if end = samples[0].DecodeTime + 1024*uint64(len(samples)); bytes.Contains(title.file.data, samples[len(samples)/2].Data) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// decodeFromTimeZero is decodeSamples at 48 kHz for a track whose first frame can start after time 0.
func decodeFromTimeZero(t *testing.T, track []byte) []float32 {
	const filter = "aresample=48000:async=1:min_comp=0:first_pts=0"
	return decodeSamples(t, runFFmpeg(t, track, "-xerror -copyts -i - -af %s -f au -", filter))
}

func TestAudioIsCopiedBesideEncodedVideo(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]timingCase{
		"mp4": commonTimingCases["mp4"], "edit list": commonTimingCases["mp4_edit_list"],
		"mono mkv": newCase("mkv", mpeg4Options+"-af pan=mono|c0=c0", 32000),
		"gap":      newGapCase("mkv", interval{}, interval{2.2, 2.8}),
		"mp4 gap":  newGapCase("mp4", interval{}, interval{2.2, 2.8}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeWithAudioCopy(t, testCase.generateRewrittenSource(t))
			require.Len(t, title.listCopiedSegments(t), int(title.Manifest.SegmentCount()))
			require.NoError(t, testCase.audio.checkSamples(decodeFromTimeZero(t, title.encodeTrack(t, firstAudioTrack, 1))))
		})
	}
}

func TestDamagedAudioIsEncodedBetweenCopiedSegments(t *testing.T) {
	t.Parallel()
	title := probeWithAudioCopy(t, commonTimingCases["mp4_edit_list"].generateRewrittenSource(t))
	segments, err := title.encodeRun(t, firstAudioTrack, 1, 2)
	require.NoError(t, err)
	frames, err := fragment.ParseSamples(segments[0])
	require.NoError(t, err)
	frame := frames[10].Data
	title.file.data = bytes.Replace(title.file.data, frame, slices.Concat(frame[:1], bytes.Repeat([]byte{0xff}, len(frame)-1)), 1)
	require.Equal(t, []int{0, 2}, title.listCopiedSegments(t))
	expected := sweepExpectation{skippedSeconds: 1, silence: interval{3.23, 3.23}}
	require.NoError(t, expected.checkSamples(decodeFromTimeZero(t, title.encodeTrack(t, firstAudioTrack, 1))))
}

func TestUnsuitableAudioIsEncoded(t *testing.T) {
	t.Parallel()
	for source, bitsPerSecond := range map[signal]int{
		{sampleRate: 22050}: math.MaxInt32, {options: mainOptions + "-ac 6"}: math.MaxInt32, {}: 32_000,
	} {
		source.extension = "mp4"
		title := probeWithLimits(t, source.generateSource(t), remux.Limits{AudioBitsPerSecond: bitsPerSecond})
		require.False(t, title.Manifest.FindTrack(firstAudioTrack).CopiesPackets, source)
	}
}

// BenchmarkAudioSegment times one segment of 128 kbit/s stereo AAC.
func BenchmarkAudioSegment(b *testing.B) {
	data := generateFile(b, "mp4", "-f lavfi -i color=s=64x64:d=6 -f lavfi -i anoisesrc=c=pink:d=6,haas -b:a 128k")
	for name, title := range map[string]*testTitle{"encoded": probeTitle(b, data), "copied": probeWithAudioCopy(b, data)} {
		b.Run(name, func(b *testing.B) {
			for title.threadCount = 1; b.Loop(); {
				_, err := title.encodeRun(b, firstAudioTrack, 1, 2)
				require.NoError(b, err)
			}
		})
	}
}
