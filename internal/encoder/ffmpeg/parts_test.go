package ffmpeg

import (
	"bytes"
	"fmt"
	"log/slog"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// encodeParts returns what Encode emits for each of partCount parts of the 360p segment at index.
func (title *testTitle) encodeParts(t testing.TB, index uint32, partCount int) [][]byte {
	// The first job has one part, the next two, then four.
	return title.encodePartsInJobs(t, index, partCount, func(firstPart int) int { return firstPart + 1 })
}

// encodePartsInJobs is encodeParts with countParts(firstPart) parts in each job.
func (title *testTitle) encodePartsInJobs(t testing.TB, index uint32, partCount int, countParts func(int) int) (parts [][]byte) {
	job := title.newJob(segment.Track360p, index, index+1)
	for len(parts) < partCount {
		job.Part, job.NextParts = segment.NewEvenPart(len(parts), partCount), nil
		for next := len(parts) + 1; next < min(len(parts)+countParts(len(parts)), partCount); next++ {
			job.NextParts = append(job.NextParts, segment.NewEvenPart(next, partCount))
		}
		require.NoError(t, title.encoder.Encode(t.Context(), job, func(emittedIndex uint32, data []byte) error {
			require.Equal(t, index, emittedIndex)
			parts = append(parts, data)
			return nil
		}))
	}
	return parts
}

func (title *testTitle) joinParts(index uint32, parts [][]byte) ([]byte, error) {
	return title.encoder.JoinParts(title.newJob(segment.Track360p, index, index+1), parts)
}

func TestJoinedPartsAreFrameExact(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]timingCase{
		"indexed": commonTimingCases["mp4"], "b_frames": commonTimingCases["mkv_60fps_open_gop"],
		"not_indexed": commonTimingCases["ts_wraparound"], "empty_parts": rareTimingCases["mp4_1fps"],
		"rounded_frame_times": {signal: signal{extension: "mp4", frameRate: 12}}, "hevc": rareTimingCases["mp4_hevc"],
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := newTestTitle(t, testCase.generateSource(t))
			title.encoder.usesBFrames = name == "b_frames"
			var err error
			title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
			require.NoError(t, err)
			track := title.Manifest.FindTrack(segment.Track360p).InitSegment
			for index, partCount := range []int{3, 5, 1, 2} {
				joined, err := title.joinParts(uint32(index), title.encodeParts(t, uint32(index), partCount))
				require.NoError(t, err)
				track = slices.Concat(track, joined)
			}
			requireContiguousTimestamps(t, track)
			require.Equal(t, testCase.listExpectedFrames(title.Manifest.Duration.Seconds()), decodeFrameNumbers(t, track))
			require.Empty(t, title.warnings.String())
		})
	}
}

func TestConsecutiveIDRPicturesHaveDifferentIDs(t *testing.T) {
	t.Parallel()
	for rate, partCount := range map[string]int{"2": 4, "3": 4, "0.5": 1} {
		title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i testsrc2=s=64x64:d=8:r=%s", rate))
		run, err := title.encodeRun(t, segment.Track360p, 0, 2)
		require.NoError(t, err)
		track := slices.Concat(title.Manifest.FindTrack(segment.Track360p).InitSegment, run[0], run[1])
		for _, index := range []uint32{2, 3} {
			joined, err := title.joinParts(index, title.encodeParts(t, index, partCount))
			require.NoError(t, err)
			track = append(track, joined...)
		}
		runFFmpeg(t, track, "-xerror -err_detect explode -i - -f null -")
		trace, err := exec.Command("ffmpeg", "-i", writeTemporaryFile(t, "track.mp4", track),
			"-c", "copy", "-bsf", "trace_headers", "-f", "null", "-").CombinedOutput()
		require.NoError(t, err)
		pairCount, previousID := 0, ""
		for header := range strings.SplitSeq(string(trace), "Slice Header") {
			id := regexp.MustCompile(`idr_pic_id .*`).FindString(header)
			if id != "" && previousID != "" {
				require.NotEqual(t, previousID, id, "%s frames per second", rate)
				pairCount++
			}
			previousID = id
		}
		require.Positive(t, pairCount, "%s frames per second", rate)
	}
}

func TestJoinRefusesWrongParts(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i testsrc2=s=64x64:d=4"))
	parts := title.encodeParts(t, 0, 2)
	for name, wrongParts := range map[string][][]byte{
		"none": nil, "missing": parts[:1], "empty": {parts[0], nil}, "swapped": {parts[1], parts[0]},
		"repeated": {parts[0], parts[0]}, "truncated": {parts[0], parts[1][:len(parts[1])-1]},
	} {
		_, err := title.joinParts(0, wrongParts)
		require.Error(t, err, name)
	}
	_, err := title.joinParts(1, parts)
	require.Error(t, err, "parts of another segment")
}

func TestNoiseStaysUnderThePeakBitRate(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i color=gray:s=480x270:d=2,noise=alls=80:allf=t -preset ultrafast"))
	for _, path := range []string{residentEncoderPath, ""} {
		title.openEncoder(t, Config{ResidentEncoderPath: path})
		for _, shape := range []struct{ partCount, partsPerJob int }{{1, 1}, {8, 1}, {8, 3}, {4, 4}} {
			joined, err := title.joinParts(0, title.encodePartsInJobs(t, 0, shape.partCount, func(int) int { return shape.partsPerJob }))
			require.NoError(t, err)
			rate := float64(8*len(joined)) / segment.Duration.Seconds() / float64(segment.Renditions[0].BitsPerSecond)
			require.InDelta(t, 1.4, rate, 0.6, "bit rate of %+v with encoder %q, relative to that of the rendition", shape, path)
		}
	}
}

func TestSourceCostsFollowKeyframesAndSizes(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"mp4", "mkv"} {
		data := generateFile(t, extension, "-f lavfi -i color=gray:s=96x96:r=30000/1001:d=12,noise=alls=80:allf=t:enable='gte(t,6)' "+
			"-preset veryfast -g 90 -sc_threshold 0 -output_ts_offset 7.3")
		costs := probeTitle(t, data).Manifest.SourceCosts
		var prerolls []time.Duration
		for index := range costs.Len() {
			prerolls = append(prerolls, costs.Get(index).Preroll)
			require.InDelta(t, int(index/3)*len(data)/3, costs.Get(index).Bytes, float64(len(data))/20, "%s, segment %d", extension, index)
		}
		require.Equal(t, "[0s 2s 1s 0s 2s 1s]", fmt.Sprint(prerolls), extension)
	}
}

func TestBlockingRunRestartsOnlyAtAKeyframe(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mp4", "-f lavfi -i testsrc2=s=160x90:r=25:d=12 %s -g 200 -sc_threshold 0", h264Options))
	for start, expectedRunCount := range map[uint32]int{1: 1, 3: 2} {
		var log bytes.Buffer
		title.encoder.logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
		job, segmentCount := title.newJob(segment.Track360p, start, start+3), 0
		job.IsBlocking, job.Threads = true, 2
		require.NoError(t, title.encoder.Encode(t.Context(), job, func(uint32, []byte) error {
			segmentCount++
			return nil
		}))
		require.Equal(t, 3, segmentCount)
		require.Equal(t, expectedRunCount, strings.Count(log.String(), "encoding a run"), "from segment %d", start)
	}
}
