package ffmpeg

import (
	"context"
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// checkFrameRate fails with encoder.ErrNeedsFullProbe if frames with the timestamps in times need a higher output rate.
func (r *titleReader) checkFrameRate(times []time.Duration) error {
	if video := r.data.Description.Video; !video.HasAllSizes && probe.ExceedsFrameRate(*video, times) {
		return fmt.Errorf("%w: the frames after timestamp %s exceed the sampled frame rate", encoder.ErrNeedsFullProbe, times[0])
	}
	return nil
}

// checkExcerptFrameRate is checkFrameRate for indexed video. The probe of an MP4 file has read every timestamp.
func (r *titleReader) checkExcerptFrameRate(excerpt *container.Excerpt) error {
	if r.data.Matroska == nil || excerpt.HasOutlier {
		return nil
	}
	times := make([]time.Duration, len(excerpt.Samples))
	for index := range times {
		times[index] = getSampleTime(excerpt, index)
	}
	return r.checkFrameRate(times)
}

// checkInputFrameRate is checkFrameRate for an input that ffmpeg demultiplexes. It costs a process, so it trusts a usual rate.
func (r *titleReader) checkInputFrameRate(ctx context.Context, in input.Input, timeRange media.TimeRange) error {
	scanner := probe.Scanner{Runner: r.runner, Source: r.source, Description: r.data.Description}
	if timeRange.Kind != segment.KindVideo || r.data.Description.Video.HasAllSizes ||
		r.data.getIndex().HasStream(timeRange.Stream.Index) || !scanner.HasLowSampledFrameRate() {
		return nil
	}
	times, err := probe.ListPacketTimes(ctx, r.runner, in.BuildProbeCommand(timeRange.End-in.TimestampOffset))
	if err != nil {
		return ignoreDamage(err) // The encode reports it, if it affects its packets.
	}
	return r.checkFrameRate(times)
}
