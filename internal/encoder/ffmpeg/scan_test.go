package ffmpeg

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// scanRange returns the records of a scan.
func (title *testTitle) scanRange(
	t *testing.T, kind encoder.ScanKind, start, end time.Duration,
) (records []encoder.ScanRecord) {
	job := title.newJob(segment.TrackManifest, 0, 1)
	require.NoError(t, title.encoder.Scan(t.Context(), job, kind, start, end, func(record encoder.ScanRecord) error {
		require.Equal(t, start, record.Start, "the records are consecutive")
		records, start = append(records, record), record.End
		return nil
	}))
	require.GreaterOrEqual(t, start, min(end, title.Manifest.Duration))
	return records
}

// applyRecords returns the data of the probe with the findings of records.
func (title *testTitle) applyRecords(t *testing.T, records []encoder.ScanRecord) reader.TitleData {
	data, err := reader.DecodeTitleData(title.Manifest)
	require.NoError(t, err)
	pages := container.Pages(title.IndexPages)
	_, err = scan.ApplyRecords(&data, records, pages.LoadPage)
	require.NoError(t, err)
	hasChanged, err := scan.ApplyRecords(&data, records, pages.LoadPage)
	require.NoError(t, err)
	require.False(t, hasChanged)
	return data
}

func TestScanTrustsNoUnreadChunkAndNoHint(t *testing.T) {
	t.Parallel()
	const gopCount = 12
	splice := mediatest.Splice{
		Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: gopCount, Start: 6, End: gopCount, FillerBytes: overBudgetBytes,
	}
	data := splice.Generate(t, "film.mp4")
	title := probeTitle(t, data)
	scanHeads := func(hints []byte) []encoder.ScanRecord {
		title.file.isEncrypted, title.file.sparseReader = true, io.NewSectionReader(bytes.NewReader(hints), 0, title.file.Size())
		return title.scanRange(t, encoder.ScanKeyframes, 0, title.Manifest.Duration)
	}
	// The hints of a foreign chunk are noise. It holds the change.
	foreign, middle := slices.Clone(data), len(data)/2
	copy(foreign[middle-100<<10:], bytes.Repeat([]byte{0x65}, 200<<10))
	require.Len(t, title.applyRecords(t, scanHeads(foreign)).Description.Video.InheritedSets, 1, "a malformed hint is authenticated")

	title.file.faultMargin = 100 << 10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is foreign")))
	for _, hints := range [][]byte{foreign, data} {
		records := scanHeads(hints)
		require.Empty(t, title.applyRecords(t, records).Description.Video.InheritedSets)
		require.Equal(t, []encoder.ScanRecord{{Start: 6 * segment.Duration, End: 7 * segment.Duration, Damage: "chunk 1 is foreign"}},
			slices.DeleteFunc(records, func(record encoder.ScanRecord) bool { return record.Damage == "" }))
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
