package ffmpeg

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

var (
	prefersQuality  = flag.Bool("prefer-quality", false, "Config.PrefersQuality in BenchmarkClips")
	clipPattern     = flag.String("clips", "", "glob pattern of the 1080p sources of BenchmarkClips")
	outputDirectory = flag.String("output-dir", "", "directory to which BenchmarkClips writes its tracks, for quality metrics")
)

// BenchmarkClips encodes the first 10 s of real footage on one thread, as one run, as single segments and in parts.
func BenchmarkClips(b *testing.B) {
	const segmentCount = 5
	paths, err := filepath.Glob(*clipPattern)
	require.NoError(b, err)
	for _, path := range paths {
		for _, track := range []segment.Track{segment.Track360p, segment.Track720p, segment.Track1080p} {
			for _, shape := range []struct {
				name                 string
				runLength, partCount int
			}{{"run", segmentCount, 1}, {"segments", 1, 1}, {"parts", 1, 4}, {"tenths", 1, 10}} {
				b.Run(fmt.Sprintf("%s/%s/%s", track, shape.name, filepath.Base(path)), func(b *testing.B) {
					data, err := os.ReadFile(path)
					require.NoError(b, err)
					title := probeTitle(b, data)
					title.threadCount, title.encoder.prefersQuality = 1, *prefersQuality
					var output []byte
					startCPUTime := readCPUTime(b)
					for b.Loop() {
						output = title.encodeInJobs(b, track, segmentCount, uint32(shape.runLength), shape.partCount)
					}
					title.encoder.Close() // The time of a child counts once it has exited.
					b.ReportMetric(float64((readCPUTime(b)-startCPUTime).Milliseconds())/float64(b.N*segmentCount), "cpu-ms/segment")
					b.ReportMetric(float64(len(output))/segmentCount, "B/segment")
					if name := fmt.Sprintf("%s_%s_%s.mp4", track, shape.name, filepath.Base(path)); *outputDirectory != "" {
						require.NoError(b, os.WriteFile(filepath.Join(*outputDirectory, name), output, 0o600))
					}
				})
			}
		}
	}
}

// BenchmarkFilms measures the jobs that segment.SourceFormat predicts, at 720p: a run from the start, and the first
// tenth of the segment with the longest pre-roll. "threads" is that whole segment on four threads.
func BenchmarkFilms(b *testing.B) {
	paths, err := filepath.Glob(*clipPattern)
	require.NoError(b, err)
	for _, path := range paths {
		b.Run(filepath.Base(path), func(b *testing.B) {
			data, err := os.ReadFile(path)
			require.NoError(b, err)
			title := newTestTitle(b, data).indexSource(b)
			costliest := title.Manifest.SourceCosts.FindCostliest(0)
			cost := title.Manifest.SourceCosts.Get(costliest)
			for _, shape := range []struct {
				name        string
				segments    segment.Range
				part        segment.Part
				threadCount int
			}{
				{"run", segment.Range{End: 5}, segment.Part{}, 1},
				{"tenth", segment.Range{Start: costliest, End: costliest + 1}, segment.NewEvenPart(0, 10), 1},
				{"threads", segment.Range{Start: costliest, End: costliest + 1}, segment.Part{}, 4},
			} {
				b.Run(shape.name, func(b *testing.B) {
					title.openEncoder(b, Config{ResidentEncoderPath: residentEncoderPath, PrefersQuality: *prefersQuality})
					job := title.newJob(segment.Track720p, shape.segments.Start, shape.segments.End)
					job.Part, job.Threads = shape.part, shape.threadCount
					var output []byte
					startCPUTime := readCPUTime(b)
					for b.Loop() {
						output = slices.Clone(title.Manifest.FindTrack(job.Track).InitSegment)
						require.NoError(b, title.encoder.Encode(b.Context(), job, func(_ uint32, data []byte) error {
							output = append(output, data...)
							return nil
						}))
					}
					title.encoder.Close() // The time of a child counts once it has exited.
					b.ReportMetric(float64((readCPUTime(b)-startCPUTime).Milliseconds())/float64(b.N), "cpu-ms")
					b.ReportMetric(float64(len(output)), "B")
					b.ReportMetric(float64(cost.Bytes), "source-B/segment")
					b.ReportMetric(cost.Preroll.Seconds(), "preroll-s")
					if name := shape.name + "_" + filepath.Base(path) + ".mp4"; *outputDirectory != "" {
						require.NoError(b, os.WriteFile(filepath.Join(*outputDirectory, name), output, 0o600))
					}
				})
			}
		})
	}
}

// encodeInJobs returns the init segment of track and the fragments of its first segmentCount segments.
func (title *testTitle) encodeInJobs(t testing.TB, track segment.Track, segmentCount, runLength uint32, partCount int) []byte {
	output := slices.Clone(title.Manifest.FindTrack(track).InitSegment)
	for start := uint32(0); start < segmentCount; start += runLength {
		job := title.newJob(track, start, start+runLength)
		for partIndex := range partCount {
			job.Part = segment.NewEvenPart(partIndex, partCount)
			require.NoError(t, title.encoder.Encode(t.Context(), job, func(_ uint32, data []byte) error {
				output = append(output, data...)
				return nil
			}))
		}
	}
	return output
}

func readCPUTime(t testing.TB) (total time.Duration) {
	for _, scope := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(scope, &usage))
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}
