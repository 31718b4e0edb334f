package ffmpeg

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func (title *testTitle) runAudit(ctx context.Context, reportProgress func(time.Duration) error) error {
	return title.encoder.Audit(ctx, title.newJob(segment.TrackManifest, 0, 1), reportProgress)
}

func TestAuditTrustsNoUnreadChunkAndNoHint(t *testing.T) {
	t.Parallel()
	const gopCount = 12
	splice := mediatest.Splice{
		Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: gopCount, Start: 6, End: gopCount, FillerBytes: overBudgetBytes,
	}
	data := splice.Generate(t, "film.mp4")
	title := probeTitle(t, data)
	runAudit := func(hints []byte) (auditedUntil time.Duration, err error) {
		title.file.isEncrypted, title.file.sparseReader = true, io.NewSectionReader(bytes.NewReader(hints), 0, title.file.Size())
		err = title.runAudit(t.Context(), func(instant time.Duration) error {
			auditedUntil = instant
			return nil
		})
		return auditedUntil, err
	}
	// The hints of a foreign chunk are noise. It holds the change.
	foreign, middle := slices.Clone(data), len(data)/2
	copy(foreign[middle-100<<10:], bytes.Repeat([]byte{0x65}, 200<<10))
	_, err := runAudit(foreign)
	require.ErrorIs(t, err, encoder.ErrNeedsFullProbe, "a malformed hint is authenticated")

	title.file.faultMargin = 100 << 10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is foreign")))
	for _, hints := range [][]byte{foreign, data} {
		auditedUntil, err := runAudit(hints)
		require.ErrorContains(t, err, "chunk 1 is foreign")
		require.NotErrorIs(t, err, encoder.ErrNeedsFullProbe)
		require.InDelta(t, 5*segment.Duration, auditedUntil, float64(10*time.Millisecond))
	}
}

func TestProbeFindsAChangeAfterAMissingChunk(t *testing.T) {
	t.Parallel()
	splice := mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 120, Start: 80, End: 120, FillerBytes: 7 << 20}
	title := newTestTitle(t, splice.Generate(t, "film.mp4"))
	title.file.faultMargin = 100 << 10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is missing")))
	data, err := reader.DecodeTitleData(probeWithCopies(t, title).Manifest)
	require.NoError(t, err)
	require.Len(t, data.Description.Video.InheritedSets, 1)
}

func TestPacketScanFindsSetsBetweenKeyframesAfterADamagedChunk(t *testing.T) {
	t.Parallel()
	splice := mediatest.Splice{
		Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 120, Start: 80, End: 120,
		RepeatCount: 1, HasEarlySets: true, FillerBytes: 7 << 20,
	}
	title := newTestTitle(t, splice.Generate(t, "film.mp4"))
	title.file.faultMargin = 100 << 10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is damaged")))
	data, err := reader.DecodeTitleData(probeWithCopies(t, title).Manifest)
	require.NoError(t, err)
	require.Len(t, data.Description.Video.InheritedSets, 1)
}
