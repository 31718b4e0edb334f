package ffmpeg

import (
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"math/rand/v2"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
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

func TestScansOfRangesFindWhatTheIndexPassFinds(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"h264.mp4", "hevc.mkv", "h264.ts", "hevc.ts", "h264.avi", "h264.flv"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, newSplice(name, 2, overBudgetBytes).Generate(t, name))
			complete, err := reader.DecodeTitleData(title.runIndexPass(t.Context(), t, title.file).Probe.Manifest)
			require.NoError(t, err)
			expected := complete.Description.Video
			require.True(t, len(expected.InheritedSets) > 0 || expected.HasUnindexedInheritedSets)
			random := rand.New(rand.NewPCG(1, 2))
			for range 3 {
				var records []encoder.ScanRecord
				for start := time.Duration(0); start < title.Manifest.Duration; {
					end := start + time.Duration(random.Int64N(int64(title.Manifest.Duration/2)))
					records, start = append(records, title.scanRange(t, encoder.ScanKind(random.IntN(2)), start, end)...), end
				}
				random.Shuffle(len(records), reflect.Swapper(records))
				video := title.applyRecords(t, records).Description.Video
				require.Equal(t, expected.InheritedSets, video.InheritedSets)
				require.Equal(t, expected.HasUnindexedInheritedSets, video.HasUnindexedInheritedSets)
			}
		})
	}
}

// FuzzScan requires that no source makes a scan panic or fail.
func FuzzScan(f *testing.F) {
	formats := []string{"mpegts", "mpeg", "avi", "mxf", "matroska"}
	for index, format := range formats {
		for codecIndex, options := range []string{"-c:v libx264", "-c:v mpeg2video"} {
			f.Add(uint8(index+len(formats)*codecIndex),
				generateFile(f, "bin", "-f lavfi -i color=s=16x16:d=0.2 %s -f %s", options, format))
		}
	}
	f.Fuzz(func(t *testing.T, selector uint8, content []byte) {
		format, codecs := formats[int(selector)%len(formats)], []string{"h264", "mpeg2video", "hevc", "mpeg4", "vp9", "mjpeg"}
		video := &media.Video{Stream: media.Stream{ID: 0x100, Codec: codecs[int(selector)/len(formats)%len(codecs)]}}
		if format == media.FormatMPEGPS {
			video.ID = 0x1E0
		} else if video.Codec == "hevc" && (format == "avi" || format == "mxf") {
			return // ffmpeg reads those packets.
		}
		description := &media.Description{Format: format, Video: video, Listed: []media.ListedStream{{Type: "video"}}}
		data, file := &reader.TitleData{Description: description}, &memoryFile{data: content}
		var pages container.Pages
		var search *matroska.PassageSearch
		if packets := container.NewReader(source.NewReader(t.Context(), file)); format == media.FormatMatroska {
			metadata, err := matroska.ReadMetadata(packets)
			if err != nil {
				return
			}
			data.Matroska, search = metadata.BuildScanIndex(description, &pages), metadata.NewPassageSearch(packets)
		}
		facts, err := scan.Title{Data: data, LoadPage: pages.LoadPage}.ScanAll(t.Context(), scan.OpenContent(t.Context(), file), search)
		require.True(t, err == nil || reader.IsDamage(err), "%v", err)
		if err == nil && facts.Survey != nil {
			facts.Survey.ListFrameTimes(mpeg.Layout{})
		}
	})
}

func TestDemuxerFindsThePicturesThatFFprobeLists(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"h264.ts": h264Options + "-x264opts slices=3:open-gop=1", "h264.m2ts": h264Options + "-flags +ildct", "hevc.ts": hevcOptions,
		"mpeg2video.ts": "-c:v mpeg2video -bf 2", "mpeg4.ts": "-c:v mpeg4 -bf 1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := generateFile(t, filepath.Ext(name)[1:], "-f lavfi -i testsrc2=s=320x240:d=4 -f lavfi -i sine=d=4 %s -c:a mp2", options)
			// A recording can start and end within a packet.
			data = slices.Concat(data[len(data)-100:], data, data[:100])
			arguments := strings.Fields("-v quiet -select_streams v -of compact -show_entries packet=pts,dts,flags")
			listing, err := exec.Command("ffprobe", append(arguments, writeTemporaryFile(t, name, data))...).Output()
			require.NoError(t, err)
			title, err := reader.DecodeTitleData(probeTitle(t, data).Manifest)
			require.NoError(t, err)
			var actual []string
			demuxer := mpeg.Demuxer{Description: title.Description, Visit: func(packet *container.Packet) error {
				if packet.StreamID == title.Description.Video.ID {
					flag := map[bool]string{false: "_", true: "K"}[packet.IsKeyframe]
					actual = append(actual, fmt.Sprintf("pts=%d|dts=%d|flags=%s", packet.PTS, packet.DTS, flag))
					require.EqualValues(t, 0x47, data[packet.Offset])
				}
				return nil
			}}
			require.NoError(t, demuxer.Scan(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), 0))
			require.Equal(t, regexp.MustCompile(`pts=\d+\|dts=\d+\|flags=.`).FindAllString(string(listing), -1), actual)
		})
	}
}

func TestScanTimesTheFramesOfAProgramStreamAsJobsDo(t *testing.T) {
	t.Parallel()
	// Several frames share each timestamp, and there are more than the scan keeps at a time.
	generatePart := func(frameCount, startSeconds int) []byte {
		return generateFile(t, "vob", "-f lavfi -i testsrc2=s=64x48:r=30000/1001 -frames %d "+
			"-c:v mpeg2video -bf 2 -q:v 30 -output_ts_offset %d", frameCount, startSeconds)
	}
	long := generatePart(9000, 0)
	joined := slices.Concat(long, generatePart(300, 0), generatePart(300, 90_000))
	for frameCount, data := range map[int][]byte{9000: long, 9600: joined} {
		title, err := reader.DecodeTitleData(probeTitle(t, data).Manifest)
		require.NoError(t, err)
		file, video := &memoryFile{data: data}, title.Description.Video
		facts, err := scan.Title{Data: &title}.ScanAll(t.Context(), scan.OpenContent(t.Context(), file), nil)
		require.NoError(t, err)
		excerpt, _, err := mpeg.FindVideoExcerpt(mpeg.ApplySpans(source.NewReader(t.Context(), file), title.Spans), title.Description,
			media.TimeRange{Stream: &video.Stream, Start: video.Start, End: video.End})
		require.NoError(t, err)
		times := facts.Survey.ListFrameTimes(title.Layout)
		require.Len(t, times, frameCount)
		for index, sample := range excerpt.Samples {
			expected := excerpt.Timescale.ConvertToDuration(sample.PTS)
			require.InDelta(t, expected, times[index], float64(time.Second/90_000), "frame %d", index)
		}
	}
}
