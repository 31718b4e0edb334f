package ffmpeg

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
)

// hasSourceFrames reports whether the segment at index is encoded, and looks like that part of a sequential decode.
func (title *testTitle) hasSourceFrames(t *testing.T, splice *mediatest.Splice, index int) bool {
	segments, err := title.encodeRun(t, segment.Track360p, uint32(index), uint32(index+1))
	return err == nil && splice.MatchesGOP(t, index, slices.Concat(title.Manifest.Tracks[0].InitSegment, segments[0]))
}

func TestProbeFindsInheritedSets(t *testing.T) {
	t.Parallel()
	const large, medium = overBudgetBytes, 2 * remux.MaxFullyInspectedBytes
	for name, testCase := range map[string]struct {
		splice   mediatest.Splice
		isSparse bool
	}{
		"whole.mkv":        {mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", Start: 5, FillerBytes: medium}, true},
		"small.mp4":        {mediatest.Splice{Codec: "hevc", OtherParameters: "cbqpoffs=12", Start: 5}, false},
		"small.flv":        {mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", Start: 5}, false},
		"first_packet.mp4": {mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", FillerBytes: large}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice := &testCase.splice
			splice.GOPCount, splice.End = 12, 12
			title := newTestTitle(t, splice.Generate(t, name))
			if title.encoder.copyLimits.VideoBitsPerSecond = 1e9; testCase.isSparse {
				title.file.sparseReader = io.NewSectionReader(bytes.NewReader(title.file.data), 0, title.file.Size())
			}
			var err error
			title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
			require.NoError(t, err)
			require.Nil(t, title.Manifest.FindTrack(segment.TrackOriginal))
			for _, index := range []int{11, splice.Start, 2} {
				require.True(t, title.hasSourceFrames(t, splice, index), "segment %d", index)
			}
		})
	}
}
