package ffmpeg

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
)

// slowReader makes a scan of several batches exceed headScanTimeout.
type slowReader struct{ io.ReaderAt }

func (r slowReader) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(headScanTimeout)
	return r.ReaderAt.ReadAt(buffer, offset)
}

// hasSourceFrames reports whether the segment at index is encoded, and looks like that part of a sequential decode.
func (title *testTitle) hasSourceFrames(t *testing.T, splice *mediatest.Splice, index int) bool {
	segments, err := title.encodeRun(t, segment.Track360p, uint32(index), uint32(index+1))
	return err == nil && splice.MatchesGOP(t, index, slices.Concat(title.Manifest.Tracks[0].InitSegment, segments[0]))
}

func TestInheritedSetsThatStillParse(t *testing.T) {
	t.Parallel()
	const gopCount, start, end = 2*headBatchSize + 2, 70, 100
	for name, splice := range map[string]*mediatest.Splice{
		"cavlc_quantizer.mp4": {Codec: "h264", Parameters: "cabac=0", OtherParameters: "crf=35"},
		"scaling_matrix.mkv":  {Codec: "h264", OtherParameters: "cqm=jvt"},
		"hevc_chroma.mkv":     {Codec: "hevc", OtherParameters: "cbqpoffs=12"},
		"hevc_blocks.mp4":     {Codec: "hevc", OtherParameters: "ctu=16:min-cu-size=8"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice.GOPCount, splice.Start, splice.End, splice.FillerBytes = gopCount, start, end, maxCheapScanBytes+1<<20
			title := probeTitle(t, splice.Generate(t, name))
			requireSourceFrames := func(result encoder.Probe, err error) {
				require.NoError(t, err)
				title.Probe = result
				for _, index := range []int{end + 1, end, end - 1, start + 1, start} {
					require.True(t, title.hasSourceFrames(t, splice, index), "segment %d", index)
				}
			}

			require.False(t, title.hasSourceFrames(t, splice, end-1), "without a sparse reader, nothing reveals the change")
			_, err := title.encodeRun(t, segment.Track360p, start, start+1)
			require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
			requireSourceFrames(title.encoder.ProbeFully(t.Context(), segment.TitleRef{}, title.file))

			title.file.sparseReader = io.NewSectionReader(slowReader{bytes.NewReader(title.file.data)}, 0, title.file.Size())
			result, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
			require.NoError(t, err)
			require.True(t, result.NeedsAudit)
			title.Probe, title.file.sparseReader = result, io.NewSectionReader(bytes.NewReader(title.file.data), 0, title.file.Size())
			require.ErrorIs(t, title.runAudit(t.Context(), func(time.Duration) error { return nil }), encoder.ErrNeedsFullProbe)
		})
	}
}

func TestProbeFindsInheritedSets(t *testing.T) {
	t.Parallel()
	const large, medium = maxCheapScanBytes + 8<<20, 2 * remux.MaxFullyInspectedBytes
	for name, testCase := range map[string]struct {
		splice   mediatest.Splice
		isSparse bool
	}{
		"heads.mp4":        {mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", Start: 5, FillerBytes: large}, true},
		"heads.mkv":        {mediatest.Splice{Codec: "hevc", OtherParameters: "cbqpoffs=12", Start: 5, FillerBytes: large}, true},
		"whole.mkv":        {mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", Start: 5, FillerBytes: medium}, true},
		"small.mp4":        {mediatest.Splice{Codec: "hevc", OtherParameters: "cbqpoffs=12", Start: 5}, false},
		"small.flv":        {mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", Start: 5}, false},
		"first_packet.mp4": {mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", FillerBytes: medium}, false},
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
