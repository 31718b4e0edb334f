package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
)

// openArchivedFile returns a title of an archive with empty caches, and a function that counts the bytes read from that.
func openArchivedFile(t testing.TB, config archive.Config, name string) (source.File, func() float64) {
	registry := prometheus.NewRegistry()
	config.Metrics = registry
	catalog, err := archive.Open(config)
	require.NoError(t, err)
	if _, isBenchmark := t.(*testing.B); isBenchmark {
		go memory.PaceCollector(t.Context(), catalog.CountCacheBytes) // As in a worker.
	}
	revision, err := catalog.GetRevision(t.Context(), name)
	require.NoError(t, err)
	file, err := catalog.Open(t.Context(), name, revision)
	require.NoError(t, err)
	return file, func() (readBytes float64) {
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "playhead_source_read_bytes_total" {
				readBytes += family.GetMetric()[0].GetCounter().GetValue()
			}
		}
		return readBytes
	}
}

func (title *testTitle) runIndexPass(ctx context.Context, t testing.TB, file source.File) encoder.IndexResult {
	var offsets []int64
	result, err := title.encoder.IndexSource(ctx, segment.TitleRef{}, file, func(offset int64) error {
		offsets = append(offsets, offset)
		return nil
	})
	require.NoError(t, err)
	require.True(t, slices.IsSorted(offsets))
	require.Equal(t, file.Size(), offsets[len(offsets)-1])
	return result
}

// compareOutput compares the sampled probe of file with complete.
func (title *testTitle) compareOutput(t testing.TB, file source.File, complete encoder.Probe) error {
	sampled, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, file)
	require.NoError(t, err)
	job := encoder.Job{Manifest: sampled.Manifest, File: file, LoadIndexPage: sampled.LoadIndexPage}
	return title.encoder.CompareOutput(t.Context(), job, &complete)
}

func TestIndexPassReadsEachByteOnceAndKeepsTheOutput(t *testing.T) {
	t.Parallel()
	const input = "-f lavfi -i color=gray:s=192x144:r=25:d=2,noise=alls=60:allf=t "
	clips := map[string]string{
		"h264":  writeTemporaryFile(t, "h264.mp4", generateFile(t, "mp4", input+"-c:v libx264 -preset superfast -qp 4 -bf 2 -g 25")),
		"mpeg2": writeTemporaryFile(t, "mpeg2.mkv", generateFile(t, "mkv", input+"-c:v mpeg2video -qmin 1 -q:v 1 -bf 2")),
	}
	for name, options := range map[string]string{
		"h264.mp4": "-c:a aac", "h264.start.mp4": "-c:a ac3 -movflags faststart", "h264.mkv": "-c:a ac3",
		"h264.fragmented.mp4": "-c:a ac3 -movflags frag_keyframe+delay_moov", "h264.live.mkv": "-c:a ac3 -live 1",
		"h264.ts": "-c:a mp2", "h264.m2ts": "-c:a ac3", "h264.avi": "-c:a mp2",
		"mpeg2.vob": "-c:a mp2 -muxrate 80M", "mpeg2.mxf": "-c:a pcm_s16le",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, codec := filepath.Join(t.TempDir(), name), strings.Split(name, ".")[0]
			runFFmpeg(t, nil, "-stream_loop -1 -i %s -f lavfi -i sine=r=48000 -fs 80M -c:v copy %s %s", clips[codec], options, path)
			title := newTestTitle(t, nil)
			title.encoder.copyLimits.VideoBitsPerSecond = 1e9
			file, countReadBytes := openArchivedFile(t, archive.Config{Location: filepath.Dir(path)}, name)
			require.Greater(t, file.Size(), int64(container.ReadBudgetBytes))
			result := title.runIndexPass(t.Context(), t, file)
			require.Equal(t, encoder.IndexOK, result.Status, result.Detail)
			maxProbedBytes := int64(32 << 20) // The last seconds and the first keyframes.
			if slices.Contains([]string{"h264.ts", "h264.m2ts", "h264.fragmented.mp4", "mpeg2.vob"}, name) {
				maxProbedBytes = 56 << 20 // ffprobe analyses the start and the end, whatever the size.
			}
			require.InDelta(t, file.Size()+maxProbedBytes/2, countReadBytes(), float64(maxProbedBytes/2))
			data, err := reader.DecodeTitleData(result.Probe.Manifest)
			require.NoError(t, err)
			video := data.Description.Video
			require.True(t, data.IsComplete && video.HasAllSizes && !video.AwaitsAudit && !video.HasSampledTimes && data.Program == nil)
			require.NoError(t, title.compareOutput(t, file, result.Probe))
		})
	}
}

func TestIndexPassReadsLittleForJumpsAndStrayPackets(t *testing.T) {
	t.Parallel()
	require.Less(t, measureIndexReadsWithJumps(t, 3, 160), 1.75)
}

func TestIndexPassReadsLittleForManyJumps(t *testing.T) {
	t.Parallel()
	knownbug.ReportExcess(t, "the ratio of the bytes read to the size", measureIndexReadsWithJumps(t, 12, 40), 1.75, 2.25)
}

// measureIndexReadsWithJumps returns the bytes that an index pass reads over the size of joined recordings with a stray packet.
func measureIndexReadsWithJumps(t *testing.T, partCount, partSeconds int) float64 {
	const packetBytes = 188
	data := bytes.Repeat(generateLargeSource(t, "ts", "", partSeconds), partCount)
	// A transmission error has changed the PID of one packet that starts a frame.
	for packet := range slices.Chunk(data[(20<<20)/packetBytes*packetBytes:], packetBytes) {
		if string(packet[1:3]) == "\x41\x00" {
			packet[1] = 0x45
			break
		}
	}
	file, countReadBytes := openArchivedFile(t, archive.Config{Location: filepath.Dir(writeTemporaryFile(t, "a.ts", data))}, "a.ts")
	result := newTestTitle(t, nil).runIndexPass(t.Context(), t, file)
	require.InDelta(t, partCount*partSeconds, result.Probe.Manifest.Duration.Seconds(), 1)
	return countReadBytes() / float64(file.Size())
}

// requireRanges allows for the bytes of one packet, which a scan can skip in a file without a stored form.
func requireRanges(t *testing.T, expected []source.Range, result encoder.IndexResult) {
	require.Len(t, result.DamagedRanges, len(expected), result.Detail)
	for index, damaged := range result.DamagedRanges {
		require.InDelta(t, expected[index].Start, damaged.Start, 100<<10)
		require.GreaterOrEqual(t, damaged.End, expected[index].End-100<<10)
	}
}

func TestIndexPassReportsAllDamage(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"mp4", "mkv", "ts", "avi", "mxf", "flv"} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			data := generateLargeSource(t, extension, map[string]string{"mxf": "-c:v mpeg2video -qmin 1 -q:v 1"}[extension]+" -an", 40)
			title, size := newTestTitle(t, data), int64(len(data))
			gaps := []source.Range{{Start: size / 4, End: size/4 + 300<<10}, {Start: size * 6 / 10, End: size*6/10 + 500<<10}}
			result := title.runIndexPass(t.Context(), t, gappedFile{title.file, gaps})
			require.Equal(t, encoder.IndexDamaged, result.Status)
			requireRanges(t, gaps, result)
			require.Equal(t, "chunk 0 is missing; chunk 1 is missing", result.Detail)
			require.NotNil(t, result.Probe.Manifest)
			for _, gap := range gaps {
				clear(data[gap.Start:gap.End])
			}
			result = title.runIndexPass(t.Context(), t, title.file)
			require.Equal(t, encoder.IndexDamaged, result.Status)
			requireRanges(t, gaps, result)
		})
	}
}

func TestIndexPassTakesAJoinForNoDamage(t *testing.T) {
	t.Parallel()
	part := generateLargeSource(t, "mkv", "-live 1", 10)
	title, size := newTestTitle(t, slices.Concat(part, part)), int64(len(part))
	require.Equal(t, encoder.IndexOK, title.runIndexPass(t.Context(), t, title.file).Status)
	zeros := source.Range{Start: size * 3 / 2, End: size*3/2 + 200<<10}
	clear(title.file.data[zeros.Start:zeros.End])
	requireRanges(t, []source.Range{zeros}, title.runIndexPass(t.Context(), t, title.file))
}

func TestIndexPassOfASourceThatDoesNotPlay(t *testing.T) {
	t.Parallel()
	title := newTestTitle(t, bytes.Repeat([]byte("no media\n"), 1<<20))
	result := title.runIndexPass(t.Context(), t, title.file)
	require.Equal(t, encoder.IndexUnsupported, result.Status)
	require.Nil(t, result.Probe.Manifest)

	data := generateLargeSource(t, "mp4", "-movflags faststart", 20)
	title.file.data = data
	gaps := []source.Range{{End: 1 << 20}, {Start: 5 << 20, End: 6 << 20}}
	result = title.runIndexPass(t.Context(), t, gappedFile{title.file, gaps})
	require.Equal(t, encoder.IndexResult{
		Status: encoder.IndexDamaged, Detail: "chunk 0 is missing; chunk 1 is missing", DamagedRanges: gaps,
	}, result)

	for _, whole := range [][]byte{data, generateLargeSource(t, "mkv", "", 20)} {
		title.file.data = whole[:len(whole)*3/4]
		result = title.runIndexPass(t.Context(), t, title.file)
		require.Equal(t, encoder.IndexDamaged, result.Status)
		require.Equal(t, fmt.Sprint("the source is truncated at offset ", len(title.file.data)), result.Detail)
	}

	title.file.data = data
	_, err := title.encoder.IndexSource(t.Context(), segment.TitleRef{}, title.file, func(int64) error { return io.ErrClosedPipe })
	require.True(t, errors.Is(err, io.ErrClosedPipe), err)
}

func TestIndexedTitleHasRightFramesPastSetsBetweenKeyframes(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"h264.mp4", "hevc.mkv", "h264.ts", "h264.avi"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice := newSplice(name, map[string]int{"h264.ts": 1}[name], overBudgetBytes)
			splice.HasEarlySets = true
			title := newTestTitle(t, splice.Generate(t, name)).indexSource(t)
			file, scans, err := title.buildSegment(t, segment.Track360p, splice.End-1)
			require.NoError(t, err)
			require.True(t, splice.MatchesGOP(t, splice.End-1, file))
			require.Empty(t, scans.waits)
		})
	}
}

func TestIndexedTitleKeepsTheOrientationOfAnEarlierMessage(t *testing.T) {
	t.Parallel()
	oriented := orientedSource{"h264", "ts", "open-gop=1:bframes=2", 400, map[int]orientationMessage{40: halfTurnMessage}}
	title := newTestTitle(t, padTransportStream(oriented.generateSource(t), 0x100, 2*container.ReadBudgetBytes)).indexSource(t)
	require.True(t, title.isUpright(t, 0))
	require.False(t, title.isUpright(t, 6))

	oriented.extension = "mp4"
	title = probeTitle(t, rewriteTrack(t, oriented.generateSource(t), 0, setEdits([]frameRun{{0, 25}, {200, 300}, {0, 25}})))
	require.False(t, title.isUpright(t, 1), "the second edit starts after the message")
}
