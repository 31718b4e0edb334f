package transcode

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/framegrid"
)

const (
	// timestampReportFilter logs the timestamp of each frame as a warning. Its suffix distinguishes it from other numbers.
	timestampReportFilter = "select='1+0*print(pts+0.5,24)'"
	timestampLineSuffix   = ".500000"
)

// buildQueueExpression returns an expression for setpts that applies the frame queue of package framegrid to timestamp.
// Variable 0 is the output frame in which a frame is due, and 1 the one that it gets. An input that lacks a part of the
// lookback would give other results, so variable 2 then delays all frames, and the job lacks its first ones.
func buildQueueExpression(video *media.Video, in input.Input, timestamp string) string {
	frameDuration := fmt.Sprintf("(%d/%d)", video.FrameRate.Seconds*time.Second.Microseconds(), video.FrameRate.Frames)
	lateness := "0"
	if lookback := framegrid.CountLookbackFrames(video); in.MayStartLate {
		lateness = fmt.Sprintf("gt(ld(0),-%d)*%[1]d", lookback)
	}
	return fmt.Sprintf("st(0,floor((%s)/%s));if(N,st(1,clip(ld(1)+1,ld(0),ld(0)+%d)),st(1,ld(0));st(2,%s));(ld(1)+ld(2)+0.5)*%[2]s",
		timestamp, frameDuration, video.MaxDelayFrameCount, lateness)
}

// dropMonitor finds source frames that the output does not show, in Input.FrameTimes or else in the log of timestampReportFilter.
type dropMonitor struct {
	video *media.Video
	// offset converts the logged timestamps to media times. Only frames between the media times start and end count.
	offset, start, end time.Duration
	// ignoresRepeats is for a stream in which frames can repeat an earlier timestamp after an error or a splice.
	ignoresRepeats bool
	readsLog       bool
	// frameCount is that of the track.
	frameCount int64

	mutex sync.Mutex
	times []time.Duration
}

func (r *videoRun) newDropMonitor(in input.Input, timeRange media.TimeRange) *dropMonitor {
	isEnabled := r.video.HasSampledTimes && !r.Track.IsCopied() // The grid is not that of an original.
	monitor := &dropMonitor{
		video: r.video, offset: in.TimestampOffset - r.Origin, ignoresRepeats: in.MayLosePackets,
		start: timeRange.Start - r.Origin - ComputeFrameTime(r.video.FrameRate, 1), readsLog: isEnabled && in.FrameTimes == nil,
		end:        r.video.End - r.Origin - media.TimestampPrecision,
		frameCount: r.computeFirstFrame(r.Manifest.GetTimeline(r.getTrackInfo()).CountSegments()),
	}
	for _, instant := range in.FrameTimes {
		if isEnabled {
			monitor.addFrame(instant - r.Origin)
		}
	}
	return monitor
}

func (m *dropMonitor) visitLine(line string) {
	digits, isTimestamp := strings.CutSuffix(line, timestampLineSuffix)
	if microseconds, err := strconv.ParseInt(digits, 10, 64); m.readsLog && isTimestamp && err == nil {
		m.addFrame(time.Duration(microseconds)*time.Microsecond + m.offset)
	}
}

func (m *dropMonitor) addFrame(instant time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if count := len(m.times); instant > m.start && instant < m.end &&
		(count == 0 || !m.ignoresRepeats || instant > m.times[count-1]) {
		m.times = append(m.times, instant)
	}
}

// checkFrames fails with encoder.ErrNeedsFullProbe if a source frame that is due up to the output frame endFrame is dropped.
// It includes endFrame because the job of that frame can start at a keyframe after the dropped one.
func (m *dropMonitor) checkFrames(endFrame int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slices.Sort(m.times)
	count, _ := slices.BinarySearch(m.times, computeSamplingTime(m.video, endFrame))
	if framegrid.ShowsAllFrames(m.video, m.times[:count], m.frameCount) {
		return nil
	}
	return fmt.Errorf("%w: %d/%d fps drop a source frame between %s and %s",
		encoder.ErrNeedsFullProbe, m.video.FrameRate.Frames, m.video.FrameRate.Seconds, m.times[0], m.times[count-1])
}
