package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
)

// The benchmarks in this file compare a cluster with one bare ffmpeg process. docs/media.md gives their commands.

const (
	clipSeconds      = 20
	benchmarkSession = "benchmark"
	// referenceOptions are the output options of the bare process.
	referenceOptions = "-vf scale=1280:720 -c:v libx264 -preset veryfast"
)

func runFFmpeg(b *testing.B, format string, values ...any) string {
	return runProgram(b, "ffmpeg", strings.Fields("-nostdin -y -v error "+fmt.Sprintf(format, values...))...)
}

// writeNoisyVideo writes 1080p30 H.264 with stereo AAC, as repetitions of one clip of motion and noise.
func writeNoisyVideo(b *testing.B, path, bitrate string, gopSeconds, seconds int) {
	clip := filepath.Join(b.TempDir(), "clip.mp4")
	runFFmpeg(b, "-f lavfi -i testsrc2=s=1920x1080:r=30,noise=alls=12:allf=t -f lavfi -i sine=r=48000 -t %d -ac 2 "+
		"-c:v libx264 -preset veryfast -b:v %s -g %d -sc_threshold 0 %s", clipSeconds, bitrate, 30*gopSeconds, clip)
	runFFmpeg(b, "-stream_loop -1 -an -i %[1]s -stream_loop -1 -vn -i %[1]s -t %d -c copy %s", clip, seconds, path)
}

// viewer watches the 720p rendition of a title.
type viewer struct {
	gateway *client.Client
	title   *client.Title
	// sessionID is empty for a viewer that states no demand.
	sessionID string
}

func newViewer(b *testing.B, gatewayURL, titleID, sessionID string) viewer {
	gateway := &client.Client{BaseURL: gatewayURL}
	title, err := gateway.GetTitle(b.Context(), titleID)
	require.NoError(b, err)
	return viewer{gateway: gateway, title: title, sessionID: sessionID}
}

func (v viewer) putDemand(b *testing.B, index int, windows []client.Window) *client.DemandResult {
	result, err := v.gateway.PutDemand(b.Context(), v.sessionID,
		client.Demand{Title: v.title.ID, Rendition: "720p", PositionSeconds: float64(2 * index), Rate: 1, Windows: windows})
	require.NoError(b, err)
	return result
}

// fetchSegments returns the video segment at index once it and the audio segment have arrived.
func (v viewer) fetchSegments(b *testing.B, index int) client.Segment {
	var group errgroup.Group
	var segments [2]client.Segment
	for offset, track := range []client.Track{v.title.Renditions[1], v.title.AudioTracks[0]} {
		group.Go(func() (err error) {
			request := client.SegmentRequest{URL: track.FormatSegmentURL(index), SessionID: v.sessionID}
			segments[offset], err = v.gateway.GetSegment(b.Context(), request)
			return err
		})
	}
	require.NoError(b, group.Wait())
	return segments[0]
}

// measureSeek returns the milliseconds of a seek to index and the video segment, once the cluster is idle again.
func (v viewer) measureSeek(b *testing.B, index int) (float64, []byte) {
	start := time.Now()
	if v.sessionID != "" {
		v.putDemand(b, index, nil)
	}
	video := v.fetchSegments(b, index)
	milliseconds := measureMilliseconds(start)
	require.True(b, video.WasCold, "segment %d", index)
	if v.sessionID != "" {
		require.NoError(b, v.gateway.DeleteSession(b.Context(), v.sessionID))
	}
	require.Eventually(b, func() bool {
		status, err := v.gateway.GetStatus(b.Context())
		return err == nil && status.BusySlots == 0
	}, time.Minute, 1500*time.Millisecond)
	return milliseconds, video.Data
}

// listColdIndexes returns segment indexes at every phase of a 10 s GOP. They descend, so no look-ahead reaches a later one.
func (v viewer) listColdIndexes(count int) (indexes []int) {
	stride := v.title.Renditions[1].SegmentCount / count / 5 * 5
	for position := count - 1; position >= 0; position-- {
		indexes = append(indexes, position*stride+5+position%5)
	}
	return indexes
}

func measureMilliseconds(start time.Time) float64 { return time.Since(start).Seconds() * 1000 }

// measureSSIM compares encoded with the source frames of the segment at index, at the size of the source.
func measureSSIM(b *testing.B, encoded, source string, index int) (mean float64) {
	output := runFFmpeg(b, "-i %s -ss %d -t 2 -i %s -an -lavfi "+
		"[0]scale=1920:1080,settb=1,setpts=N[a];[1]settb=1,setpts=N[b];[a][b]ssim=- -f null /dev/null", encoded, 2*index, source)
	matches := regexp.MustCompile(`All:(\S+)`).FindAllStringSubmatch(output, -1)
	require.Len(b, matches, 60)
	for _, match := range matches {
		value, err := strconv.ParseFloat(match[1], 64)
		require.NoError(b, err)
		mean += value / float64(len(matches))
	}
	return mean
}

// measurements maps units to their values.
type measurements map[string][]float64

func (m measurements) addValue(unit string, value float64) { m[unit] = append(m[unit], value) }

func (m measurements) computeMedian(unit string) float64 {
	return slices.Sorted(slices.Values(m[unit]))[len(m[unit])/2]
}

// reportMedians reports all medians, and the worst value of unit and the ratio of its median to that of baselineUnit.
func (m measurements) reportMedians(b *testing.B, unit, baselineUnit string) {
	for name := range m {
		b.ReportMetric(m.computeMedian(name), name)
	}
	b.ReportMetric(slices.Max(m[unit]), "max-"+unit)
	b.ReportMetric(m.computeMedian(unit)/m.computeMedian(baselineUnit), "ratio")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkColdSeek alternates 15 cold seeks in a 1.2 GB title with bare encodes of the same 2 s of video.
func BenchmarkColdSeek(b *testing.B) {
	for _, gopSeconds := range []int{2, 10} {
		b.Run(fmt.Sprintf("gop=%ds", gopSeconds), func(b *testing.B) {
			source := filepath.Join(b.TempDir(), "title.mp4")
			writeNoisyVideo(b, source, "8M", gopSeconds, 1200)
			b.Run("request", func(b *testing.B) { measureColdSeeks(b, source, "") })
			b.Run("demand", func(b *testing.B) { measureColdSeeks(b, source, benchmarkSession) })
		})
	}
}

func measureColdSeeks(b *testing.B, source, sessionID string) {
	v := newViewer(b, startCluster(b, filepath.Dir(source)).Gateways[0], filepath.Base(source), sessionID)
	initSegment, err := v.gateway.GetSegment(b.Context(), client.SegmentRequest{URL: v.title.Renditions[1].InitURL})
	require.NoError(b, err)
	results, output := measurements{}, filepath.Join(b.TempDir(), "output.mp4")
	addResult := func(prefix string, index int, milliseconds float64) {
		info, err := os.Stat(output)
		require.NoError(b, err)
		results.addValue(prefix+"-ms", milliseconds)
		results.addValue(prefix+"-kbit/s", float64(info.Size())*8/2/1000)
		results.addValue(prefix+"-ssim", measureSSIM(b, output, source, index))
	}
	for _, index := range v.listColdIndexes(15) {
		start := time.Now()
		runFFmpeg(b, "-ss %d -i %s -t 2 -an %s %s", 2*index, source, referenceOptions, output)
		addResult("bare", index, measureMilliseconds(start))
		milliseconds, video := v.measureSeek(b, index)
		require.NoError(b, os.WriteFile(output, slices.Concat(initSegment.Data, video), 0o600))
		addResult("seek", index, milliseconds)
	}
	results.reportMedians(b, "seek-ms", "bare-ms")
}

// measureChildCPU returns the CPU seconds of the child processes, and their descendants, that end during run.
func measureChildCPU(b *testing.B, run func()) float64 {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_CHILDREN, &before))
	run()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_CHILDREN, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()).Seconds()
}

// BenchmarkSteadyPlayback plays a cold 160 s title in real time until all of it
// is ready, with and without a background window. It compares the CPU time of
// all nodes and their processes with one single-threaded encode of the whole file.
func BenchmarkSteadyPlayback(b *testing.B) {
	for _, gopSeconds := range []int{2, 10} {
		for _, hasBackground := range []bool{true, false} {
			b.Run(fmt.Sprintf("gop=%ds/background=%t", gopSeconds, hasBackground), func(b *testing.B) {
				source, results := filepath.Join(b.TempDir(), "title.mp4"), measurements{}
				writeNoisyVideo(b, source, "8M", gopSeconds, 160)
				results.addValue("bare-cpu-s", measureChildCPU(b, func() {
					runFFmpeg(b, "-filter_threads 1 -threads 1 -i %s %s -threads 1 -bf 0 -maxrate 3M -bufsize 6M -c:a aac -f null -",
						source, referenceOptions)
				}))
				results.addValue("cluster-cpu-s", measureChildCPU(b, func() {
					results.addValue("of-which-nodes-cpu-s", playTitle(b, source, hasBackground))
				}))
				results.reportMedians(b, "cluster-cpu-s", "bare-cpu-s")
			})
		}
	}
}

// playTitle returns the CPU seconds of the nodes themselves, without their ffmpeg processes.
func playTitle(b *testing.B, source string, hasBackground bool) (nodeSeconds float64) {
	cluster := startCluster(b, filepath.Dir(source))
	v := newViewer(b, cluster.Gateways[0], filepath.Base(source), benchmarkSession)
	for index, isReady := 0, false; !isReady; index++ {
		var windows []client.Window
		if position := float64(2 * index); !hasBackground {
			windows = []client.Window{
				{Tier: "must", StartSeconds: position, EndSeconds: position + 4},
				{Tier: "soon", StartSeconds: position + 4, EndSeconds: position + 60},
			}
		}
		isReady = v.putDemand(b, index, windows).ReadyUntilSeconds >= v.title.DurationSeconds
		v.fetchSegments(b, index)
		time.Sleep(2 * time.Second)
	}
	for _, role := range launcher.Roles {
		seconds, err := cluster.SumMetric(b.Context(), role, "process_cpu_seconds_total")
		require.NoError(b, err)
		nodeSeconds += seconds
	}
	require.NoError(b, cluster.Stop())
	return nodeSeconds
}
