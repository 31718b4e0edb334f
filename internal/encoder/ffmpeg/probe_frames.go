package ffmpeg

import (
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/framegrid"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// frameSampleCount is the number of evenly spaced positions at which the timestamps of a large source are read.
	frameSampleCount = 16
	// maxFrameSampleDuration bounds the reads at each of them, and frameBatchDuration the memory of a complete read.
	maxFrameSampleDuration, frameBatchDuration = 2 * time.Second, time.Minute
)

// fitFrameGrid chooses the output rate of the video, and the source frame that each output frame shows.
func (p *titleProbe) fitFrameGrid(ctx context.Context) (err error) {
	description, video := p.data.Description, p.data.Description.Video
	if slices.Contains(probe.ConstantRateFormats, description.Format) || video.HasUnorderedTimestamps ||
		video.UntimedFrameCount > 0 || description.Format == media.FormatMPEGPS && !mpeg.CanDemultiplexVideo(description) {
		return nil
	}
	// A complete probe of such a source follows the rules of a sampled one, so that both tend to give the same output.
	isLarge := p.source.Size() > container.ReadBudgetBytes && !p.data.MP4.HasStream(video.Index) && p.data.EditedVideo == nil
	video.HasSampledTimes = isLarge && p.facts == nil
	if video.FrameTimes == nil && (!video.HasSampledTimes || video.MayExceedFrameRate || description.Format == media.FormatMPEGPS) {
		if video.FrameTimes, err = p.readFrameTimes(ctx); err != nil {
			return err
		}
	} else if video.FrameTimes == nil && description.Format == media.FormatMPEGTS && video.Codec == "mpeg2video" {
		video.FrameTimes = video.LastPacketTimes // With pulldown, the last frame can be due after the end.
	}
	video.FrameTimes = framegrid.SelectFrameTimes(description, video.FrameTimes)
	if err := p.omitSlicelessTimes(); err != nil {
		return err
	} else if isLarge && description.Format != media.FormatMPEGPS {
		probe.MultiplyFrameRate(video)
	}
	framegrid.Fit(video, description.Origin, isLarge)
	return nil
}

// readFrameTimes returns the timestamps of all video packets, or of samples if the video has HasSampledTimes.
func (p *titleProbe) readFrameTimes(ctx context.Context) (times []time.Duration, _ error) {
	video := p.data.Description.Video
	var starts []time.Duration
	// A program stream states its cadence in its pictures, so only the time of its last frame is in doubt.
	if video.HasSampledTimes && p.data.Description.Format != media.FormatMPEGPS {
		starts = video.ListSampleTimes(frameSampleCount)
	}
	switch {
	case p.data.MP4.HasStream(video.Index):
		frameCount := 0 // With append alone, the garbage is four times the size of the result.
		for range p.data.MP4[video.Index].ListSamples(p.pages) {
			frameCount++
		}
		times = slices.Grow(times, frameCount)
		for extent := range p.data.MP4.ListExtents(p.pages, &video.Stream, 0) {
			times = append(times, extent.Start)
		}
		return times, nil
	case p.data.EditedVideo != nil:
		return p.readEditedFrameTimes()
	case video.DecoderDelay > 0 || !p.data.GetIndex().HasStream(video.Index) && !mpeg.CanDemultiplexVideo(p.data.Description):
		return p.newScanner().ListPacketTimes(ctx, starts, p.recordSmallTag)
	}
	duration := min(probe.RateSampleFrameCount*video.SourceFrameDuration, maxFrameSampleDuration)
	if starts = slices.Insert(starts, 0, video.Start); video.HasSampledTimes {
		starts = append(starts, max(video.End-duration, starts[len(starts)-1]))
	} else {
		for duration = frameBatchDuration; starts[len(starts)-1]+duration < video.End; {
			starts = append(starts, starts[len(starts)-1]+duration)
		}
	}
	previousEnd := video.Start - media.TimestampPrecision
	for _, start := range starts {
		batch, err := p.listExcerptTimes(p.data.GetIndex(), video, start, start+duration)
		if err != nil {
			return nil, err
		}
		times = append(times, slices.DeleteFunc(batch, func(instant time.Duration) bool { return instant < previousEnd })...)
		previousEnd = start + duration
	}
	return times, nil
}

// readEditedFrameTimes returns the timestamps of the frames that no edit cuts.
func (p *titleProbe) readEditedFrameTimes() (times []time.Duration, _ error) {
	for number, edit := range p.data.EditedVideo.Edits {
		video, index := p.data.EditedVideo.SelectEdit(*p.data.Description.Video, number)
		batch, err := p.listExcerptTimes(index, video, edit.Start, video.End-video.SourceFrameDuration)
		if err != nil {
			return nil, err
		}
		times = append(times, slices.DeleteFunc(batch, func(instant time.Duration) bool { return instant < edit.Start })...)
	}
	return times, nil
}

// listExcerptTimes returns the timestamps of the packets from the keyframe before start up to end, or none if those are damaged.
func (p *titleProbe) listExcerptTimes(
	index container.Index, video *media.Video, start, end time.Duration,
) (times []time.Duration, err error) {
	var excerpt *container.Excerpt
	timeRange := media.TimeRange{Stream: &video.Stream, Kind: segment.KindVideo, Start: start, End: end}
	if index.HasStream(video.Index) {
		excerpt, err = index.FindExcerpt(container.NewReader(p.source), p.pages.LoadPage, timeRange)
	} else {
		excerpt, _, err = mpeg.FindVideoExcerpt(p.source, p.data.Description, timeRange)
	}
	if err != nil {
		return nil, reader.IgnoreDamage(err)
	}
	for _, sample := range excerpt.Samples {
		if instant := excerpt.Timescale.ConvertToDuration(sample.PTS); instant < end {
			times = append(times, instant)
		}
	}
	return times, nil
}

// fitCommonFrameGrid gives videos, which are those of passages, the lowest rate at which each shows all its frames.
func fitCommonFrameGrid(passages []reader.Passage, videos []*media.Video) {
	compareRates := func(a, b *media.Video) int { return framegrid.CompareRates(a.FrameRate, b.FrameRate) }
	for hasRisen := true; hasRisen; {
		rate := slices.MaxFunc(videos, compareRates).FrameRate
		hasRisen = false
		for _, passage := range passages {
			if description := passage.Data.Description; description.Video != nil {
				description.Video.FrameRate = rate
				framegrid.Fit(description.Video, description.Origin, false)
				hasRisen = hasRisen || framegrid.CompareRates(description.Video.FrameRate, rate) > 0
				description.Video.MinFrameCount = 0 // The duration of the passage includes it.
			}
		}
	}
}
