package transcode

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media"
)

// sizeConfirmationMargin is the time on each side of a job in which a second keyframe can confirm a size.
const sizeConfirmationMargin = 11 * time.Second

// largerFrameError means that a decoded frame exceeds Job.LadderVideo.
type largerFrameError struct {
	media.FrameFormat
	// mayBeDamaged means that a transmission error can have changed the size in one header.
	mayBeDamaged bool
}

func (e *largerFrameError) Error() string {
	return fmt.Sprintf("a frame has %dx%d pixels", e.Width, e.Height)
}

// checkSize must follow damageMonitor.checkSegment for the input in.
func (m *formatMonitor) checkSize(in input.Input) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.largerFrame == nil {
		return nil
	}
	return &largerFrameError{FrameFormat: *m.largerFrame, mayBeDamaged: in.MayLosePackets}
}

// confirmLargerFrame fails with encoder.ErrNeedsFullProbe, unless frame may be damaged and only one keyframe has its size.
func (j *Job) confirmLargerFrame(ctx context.Context, frame *largerFrameError, timeRange media.TimeRange) error {
	isConfirmed := !frame.mayBeDamaged
	if !isConfirmed {
		timeRange.Start, timeRange.SamplingTimes = max(timeRange.Start-sizeConfirmationMargin, timeRange.Stream.Start), nil
		timeRange.End += sizeConfirmationMargin
		hasOtherSize := func(other probe.Keyframe) bool { return other.Width != frame.Width || other.Height != frame.Height }
		err := j.TryInputs(ctx, timeRange, func(in input.Input) error {
			keyframes, err := probe.ListKeyframes(ctx, j.Runner, in.BuildProbeCommand(timeRange.End-in.TimestampOffset))
			isConfirmed = len(slices.DeleteFunc(keyframes, hasOtherSize)) > 1
			return err
		})
		if err != nil || !isConfirmed {
			return err
		}
	}
	return fmt.Errorf("%w: %w", encoder.ErrNeedsFullProbe, frame)
}
