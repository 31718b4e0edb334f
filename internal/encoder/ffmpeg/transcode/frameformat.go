package transcode

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
)

const (
	// reportFilter logs the format of each frame, without its side data.
	reportFilter = "sidedata=mode=delete,showinfo=checksum=0"
	// matrixReportFilter logs a line with matrixMessage for a frame that has a display matrix.
	matrixReportFilter = "sidedata=mode=delete:type=SEI_UNREGISTERED," + process.TaggedShowinfo + "=checksum=0"
	matrixMessage      = "displaymatrix: "
)

// The lines of reportFilter: two for each frame, and one for each configuration of the filter graph.
var (
	frameLine = regexp.MustCompile(`^n: *\d+ pts: *(\d+) .* sar:(\d+)/(\d+) s:(\d+)x(\d+) `)
	colorLine = regexp.MustCompile(`^color_range:\w+ color_space:([\w-]+) color_primaries:([\w-]+) color_trc:([\w-]+)$`)
)

const graphLinePrefix = "config in time_base"

// frameFormat holds the properties of source frames that one filter graph cannot follow.
type frameFormat struct {
	conversion ColorConversion
	// pixelAspectRatio is 0 if the filters take it from each frame.
	pixelAspectRatio float64
	orientation      media.Orientation
}

// formatChangeError means that the output frames from frameNumber on need the filters for format.
type formatChangeError struct {
	frameNumber int64
	format      frameFormat
}

func (e *formatChangeError) Error() string {
	return fmt.Sprintf("the source has the format %+v from frame %d on", e.format, e.frameNumber)
}

// formatMonitor finds, in the log of reportFilter, the first frame that needs another conversion than that of format.
type formatMonitor struct {
	video  *media.Video
	format frameFormat
	// ladderVideo is Job.LadderVideo.
	ladderVideo *media.Video
	// firstFrame is the output frame with timestamp 0.
	firstFrame int64
	// hasOrientation is nil if the job already follows orientation messages, or ignores them. Otherwise a message sets it.
	hasOrientation *atomic.Bool

	mutex sync.Mutex
	// frameNumber, width and height belong to the frame whose colours the next line states.
	frameNumber   int64
	width, height int
	graphCount    int
	change        *formatChangeError
	// largerFrame is the first frame that exceeds the ladder, or nil.
	largerFrame *media.FrameFormat
}

func (m *formatMonitor) visitLine(line string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if strings.HasPrefix(line, graphLinePrefix) {
		m.graphCount++
	} else if m.hasOrientation != nil && strings.Contains(line, matrixMessage) {
		m.hasOrientation.Store(true)
	} else if match := frameLine.FindStringSubmatch(line); match != nil {
		timestamp, _ := strconv.ParseInt(match[1], 10, 64)
		m.frameNumber = m.firstFrame + timestamp
		pixelWidth, _ := strconv.ParseFloat(match[2], 64)
		pixelHeight, _ := strconv.ParseFloat(match[3], 64)
		m.width, _ = strconv.Atoi(match[4])
		m.height, _ = strconv.Atoi(match[5])
		frame := media.FrameFormat{Width: m.width, Height: m.height, PixelAspectRatio: pixelWidth / max(pixelHeight, 1)}
		if m.ladderVideo != nil && m.largerFrame == nil && ExceedsLadder(m.ladderVideo, frame) {
			m.largerFrame = &frame
		}
	} else if match := colorLine.FindStringSubmatch(line); match != nil && m.change == nil && m.width > 0 {
		format := m.format
		format.conversion = InferFrameConversion(m.video, media.FrameFormat{
			Width: m.width, Height: m.height, ColorSpace: match[1], ColorPrimaries: match[2], ColorTransfer: match[3],
		})
		if format != m.format {
			m.change = &formatChangeError{frameNumber: m.frameNumber, format: format}
		}
	}
}

// checkFrames fails if one of the frames so far that precede endFrame has passed the wrong filters.
func (m *formatMonitor) checkFrames(endFrame int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.graphCount > 1:
		return errGraphRestarted
	case m.hasOrientation != nil && m.hasOrientation.Load():
		return errOrientationMessage
	case m.change != nil && m.change.frameNumber < endFrame:
		return m.change
	default:
		return nil
	}
}

// InferFrameConversion is InferConversion for one decoded frame of video.
func InferFrameConversion(video *media.Video, frame media.FrameFormat) ColorConversion {
	if !video.HasFrameColors() {
		return InferConversion(video)
	}
	selectName := func(frameName, streamName string) string {
		if !slices.Contains([]string{"unknown", "reserved", "gbr"}, frameName) {
			return frameName
		} else if video.Codec == "h264" || video.Codec == "hevc" && !video.HasContainerColors {
			return "" // The probe has taken the names of the stream from these decoders too.
		}
		return streamName
	}
	return InferConversion(&media.Video{
		Width: frame.Width - video.Crop.Left - video.Crop.Right, Height: frame.Height - video.Crop.Top - video.Crop.Bottom,
		ColorSpace:     selectName(frame.ColorSpace, video.ColorSpace),
		ColorPrimaries: selectName(frame.ColorPrimaries, video.ColorPrimaries),
		ColorTransfer:  selectName(frame.ColorTransfer, video.ColorTransfer),
	})
}

// anamorphicCodecs can change the pixel aspect ratio at a keyframe.
var anamorphicCodecs = []string{"h264", "hevc", "mpeg1video", "mpeg2video", "mpeg4", "vc1", "dvvideo"}

// followAspectRatio sets format.pixelAspectRatio for ffmpeg 6 and 7, whose filters see only that of the first
// decoded frame. It fails with a formatChangeError if the frames that the job still has differ in it.
func (j *Job) followAspectRatio(ctx context.Context, video *media.Video, in input.Input, format *frameFormat) error {
	// Later versions give every frame the ratio from their stream analysis, which a piped input skips.
	isFrozen := j.Runner.IgnoresAspectChanges() || j.Runner.IsFFmpeg6OrLater() && in.Command.Source != nil
	if !isFrozen || !video.FollowsAspectChanges || !slices.Contains(anamorphicCodecs, video.Codec) {
		return nil
	}
	firstFrame, endFrame := j.computeJobFrames()
	origin := j.Origin - in.TimestampOffset
	keyframes, err := probe.ListKeyframes(ctx, j.Runner, in.BuildProbeCommand(origin+computeSamplingTime(video, endFrame)))
	if err != nil {
		return err
	}
	for number := firstFrame; number < endFrame && len(keyframes) > 0; number++ {
		for len(keyframes) > 1 && keyframes[1].Time <= origin+computeSamplingTime(video, number) {
			keyframes = keyframes[1:]
		}
		if ratio := cmp.Or(keyframes[0].PixelAspectRatio, 1); number == firstFrame {
			format.pixelAspectRatio = ratio
		} else if ratio != format.pixelAspectRatio {
			return &formatChangeError{frameNumber: number, format: *format}
		}
	}
	return nil
}
