package ffmpeg

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
)

func probeWithSparseReader(t *testing.T, data []byte) *testTitle {
	title := newTestTitle(t, data)
	title.encoder.copyLimits.VideoBitsPerSecond = remux.DefaultMaxBitsPerSecond
	title.file.sparseReader = io.NewSectionReader(bytes.NewReader(title.file.data), 0, title.file.Size())
	var err error
	title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	return title
}

func TestOriginalWithInheritedSetsThatTheProbeFinds(t *testing.T) {
	t.Parallel()
	const start = 3
	for name, testCase := range map[string]struct {
		extension, change, expectedRefusal string
		changedGOPCount                    int
	}{
		"short_mp4": {"mp4", "inherited_quantization", "", 2},
		"short_mkv": {"mkv", "inherited_entropy", "", 3},
		"long":      {"mp4", "inherited_quantization", "expected at most 12s", 7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clip := mediatest.Clip{FrameRate: "12", GOPFrames: 24, IsLarge: true}.Encode(t)
			mediatest.UncopyableChanges[testCase.change](t, clip, start, start+testCase.changedGOPCount)
			title := probeWithSparseReader(t, readClip(t, clip, testCase.extension, ""))
			refusal := title.Manifest.Original.Refusals[segment.TrackOriginal]
			if testCase.expectedRefusal != "" {
				require.Contains(t, refusal, testCase.expectedRefusal)
				return
			}
			require.Empty(t, refusal)
			expectedNumbers := make([]int, mediatest.GOPCount*clip.GOPFrames)
			for number := range expectedNumbers {
				expectedNumbers[number] = number
			}
			require.Equal(t, testCase.changedGOPCount, title.requireOriginalFrames(t, expectedNumbers))
		})
	}
}

func TestNoOriginalIfARemuxWouldMissInheritedSets(t *testing.T) {
	t.Parallel()
	splice := mediatest.Splice{
		Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 24, Start: 10, End: 12, FillerBytes: 2 * remux.MaxFullyInspectedBytes,
	}
	title := probeWithSparseReader(t, splice.Generate(t, "film.mp4"))
	require.Contains(t, title.Manifest.Original.Refusals[segment.TrackOriginal], "the segment at 22s inherits other H.264")
}
