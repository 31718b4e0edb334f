package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media"
)

// checkVideoFrames finds the frames that the source lacks the pixels or the times for. It must follow fitFrameGrid.
func (p *titleProbe) checkVideoFrames(ctx context.Context) error {
	description := p.data.Description
	if description.Video == nil {
		return nil
	}
	hasUntimedFrames := p.facts != nil && p.facts.Survey.HasUntimedFrames()
	description.Warnings = append(description.Warnings, listTimingWarnings(description, hasUntimedFrames)...)
	return probe.Scanner{Runner: p.runner, Source: p.source, Description: description}.FindIntactStart(ctx)
}

// listTimingWarnings names the frames of variable-rate video whose times the container does not store.
func listTimingWarnings(description *media.Description, hasUntimedFrames bool) []string {
	const pauseFactor = 4
	video := description.Video
	switch description.Format {
	case "avi", "asf":
		if video.ReorderDepth > 0 && (video.HasSparseEnd || 2*video.FlushedFrameDuration > 3*video.SourceFrameDuration) {
			return []string{fmt.Sprintf("the container does not store the times of the last %d video frames, "+
				"which follow at intervals of %s",
				video.ReorderDepth, cmp.Or(video.FlushedFrameDuration, video.SourceFrameDuration).Round(time.Millisecond))}
		}
	case media.FormatMPEGPS:
		hasPause := false
		for index := 1; index < len(video.FrameTimes) && hasUntimedFrames && video.UntimedFrameCount == 0; index++ {
			hasPause = hasPause || video.FrameTimes[index]-video.FrameTimes[index-1] > pauseFactor*video.SourceFrameDuration
		}
		if hasPause || video.UntimedFrameCount > 0 && description.FindEnd() > video.End+time.Second {
			return []string{"the container stores one timestamp for each packet, so further video frames in it follow at the nominal rate"}
		}
	}
	return nil
}
