package ffmpeg

import (
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
)

// maxInterleavingDelay bounds the difference between the timestamps of audio and video at one offset of a source.
const maxInterleavingDelay = 2 * time.Second

// completeLastGOP gives current the video that precedes the next keyframe, if only the audio changes until then.
// following has the later passages, with nil for each that is not played.
func (p *titleProbe) completeLastGOP(ctx context.Context, current *passageProbe, following []*passageProbe) error {
	own := current.data.Description
	if own.Format != media.FormatMPEGTS && own.Format != media.FormatFLV || own.Video == nil {
		return nil
	}
	previous := current
	for _, next := range following {
		if next == nil {
			return nil
		} else if video := next.data.Description.Video; video != nil && (video.Codec != own.Video.Codec || video.ID != own.Video.ID) {
			return nil
		}
		if isExtended, err := p.extendVideoOverPassage(ctx, current, previous, next); err != nil {
			return err
		} else if !isExtended {
			return p.extendVideoToKeyframe(ctx, current, previous, next)
		}
		previous = next
	}
	return nil
}

// extendVideoOverPassage gives current all video of next, if that has no keyframe and continues the timestamps.
// It reports whether it did, and next then has only audio. previous is the passage before next.
func (p *titleProbe) extendVideoOverPassage(ctx context.Context, current, previous, next *passageProbe) (bool, error) {
	own, earlier, later := current.data.Description, previous.data.Description, next.data.Description
	if len(later.Audio) == 0 || (later.Origin-own.Video.End).Abs() > maxInterleavingDelay {
		return false, nil
	} else if later.Video != nil {
		scanner := probe.Scanner{Runner: p.runner, Source: next.source, Description: later}
		if lacksKeyframe, err := scanner.LacksKeyframe(ctx); !lacksKeyframe || err != nil {
			return false, err
		}
	}
	extended, err := p.probeExtendedPassage(ctx, current, next.ranges[len(next.ranges)-1].End)
	if extended == nil || err != nil {
		return false, err
	}
	video, audioEnd := extended.data.Description.Video, findAudioEnd(later)
	if video.Codec != own.Video.Codec || (video.End-audioEnd).Abs() > maxInterleavingDelay {
		return false, nil
	}
	current.adoptVideo(extended)
	later.Video, later.Origin = nil, earlier.Origin+previous.duration
	next.duration, next.audioLead = max(video.End, audioEnd, later.Origin)-later.Origin, max(later.Origin-findAudioEnd(earlier), 0)
	return true, nil
}

// extendVideoToKeyframe gives current the video that precedes the first keyframe of next.
// next then starts with that keyframe, and its audio earlier. previous is the passage before next.
func (p *titleProbe) extendVideoToKeyframe(ctx context.Context, current, previous, next *passageProbe) error {
	later := next.data.Description
	if later.Video == nil {
		return nil
	}
	keyframe, err := probe.Scanner{Runner: p.runner, Source: next.source, Description: later}.FindLateKeyframe(ctx)
	if keyframe == nil || err != nil {
		return err
	}
	extended, err := p.probeExtendedPassage(ctx, current, next.ranges.FindSourceOffset(keyframe.Offset))
	skipped := keyframe.Time - later.Origin
	if extended == nil || err != nil || skipped >= next.duration {
		return err
	}
	current.adoptVideo(extended)
	videoEnd := current.data.Description.Video.End
	previous.duration = max(videoEnd-previous.data.Description.Origin, 0)
	later.Video.Start, later.Origin = keyframe.Time, keyframe.Time
	next.duration, next.audioLead = next.duration-skipped, max(videoEnd-findAudioEnd(previous.data.Description), 0)
	return nil
}

// probeExtendedPassage probes current up to endOffset of the source. It returns nil unless the video then ends later,
// which it does not if the timestamps restart.
func (p *titleProbe) probeExtendedPassage(ctx context.Context, current *passageProbe, endOffset int64) (*passageProbe, error) {
	ranges := slices.Clone(current.ranges)
	ranges[len(ranges)-1].End = endOffset
	extended, err := p.probePassage(ctx, ranges)
	if problem.GetCode(err) == problem.UnsupportedMedia {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if video := extended.data.Description.Video; video == nil || video.End <= current.data.Description.Video.End {
		return nil, nil
	}
	return extended, nil
}

// adoptVideo gives p the ranges and the end of the video of extended.
func (p *passageProbe) adoptVideo(extended *passageProbe) {
	if program := p.data.Program; program != nil && program.EndOffset == 0 {
		program.EndOffset = p.ranges.CountBytes()
	}
	if p.data.Description.Format == media.FormatFLV && p.audioRanges == nil {
		p.audioRanges = p.ranges
	}
	p.data.Description.Video.End = extended.data.Description.Video.End
	p.data.Layout, p.ranges = extended.data.Layout, extended.ranges
}

// findAudioEnd returns the latest end of the audio streams, and at least the origin.
func findAudioEnd(description *media.Description) time.Duration {
	end := description.Origin
	for _, audio := range description.Audio {
		end = max(end, audio.End)
	}
	return end
}
