package remux

import (
	"fmt"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

// videoTimescale represents the frame times of all standard rates exactly.
const videoTimescale = 120_000

// videoPlan has its times in ticks of videoTimescale.
type videoPlan struct {
	// Codec is the result of omitDefaultCodec.
	Codec string `json:",omitempty"`
	// FrameTicks is the nominal duration of a frame.
	FrameTicks int64
	// DelayTicks is added to each composition time. The edit list of the init segment takes it off again.
	DelayTicks int64
	// KeepsDurations replaces DelayTicks for slow video: see keepDurations.
	KeepsDurations bool `json:",omitempty"`
	// Timescale is that of the segments. It is 0 for videoTimescale.
	Timescale int64 `json:",omitempty"`
	// ParameterSets holds the NAL units of the source's configuration record, for H.264 and HEVC.
	ParameterSets [][]byte
	// Profile describes the properties that each keyframe of VP9 or AV1 must have.
	Profile string `json:",omitempty"`
	// DisplaySPS, if set, replaces that SPS in the init segment and in packets.
	DisplaySPS []byte `json:",omitempty"`
	// Color, if set, is written into each header of HEVC, VP9 or AV1 that describes no colours.
	Color *statedColor `json:",omitempty"`
}

// convertTime returns the tick of a media time. It removes the rounding error of a time on the frame grid.
func (p *videoPlan) convertTime(instant time.Duration) int64 {
	ticks := convertToTicks(instant, videoTimescale)
	nearest := divideRounding(ticks, p.FrameTicks) * p.FrameTicks
	if convertFromVideoTicks(ticks-nearest).Abs() < timestampTolerance {
		return nearest
	}
	return ticks
}

func convertFromVideoTicks(ticks int64) time.Duration {
	return container.Timescale(videoTimescale).ConvertToDuration(ticks).Round(time.Microsecond)
}

// convertToSegmentTicks converts from videoTimescale to p.Timescale.
func (p *videoPlan) convertToSegmentTicks(ticks int64) int64 {
	if p.Timescale == 0 {
		return ticks
	}
	return convertToTicks(convertFromVideoTicks(ticks), p.Timescale)
}

// findEnd returns the tick at which the video ends.
func (p *videoPlan) findEnd(source *Source) int64 {
	return p.convertTime(source.Description.Video.End - source.Description.Origin)
}

// selectSamples returns the packets from the keyframe at tick start to the last one before tick end, with their PTS in ticks.
func (p *videoPlan) selectSamples(source *Source, start, end int64) (*container.Excerpt, error) {
	excerpt, err := source.findExcerpt(&source.Description.Video.Stream, segment.KindVideo,
		convertFromVideoTicks(start)+2*timestampTolerance, convertFromVideoTicks(end)+2*timestampTolerance)
	if err != nil {
		return nil, err
	}
	samples := excerpt.Samples
	for index, sample := range samples {
		samples[index].PTS = p.convertTime(excerpt.Timescale.ConvertToDuration(sample.PTS) - source.Description.Origin)
	}
	first := slices.IndexFunc(samples, func(sample container.Sample) bool { return sample.PTS == start })
	if first < 0 {
		return nil, newRefusal("the index lists a keyframe at %s, where there is no frame", convertFromVideoTicks(start))
	}
	for samples = samples[first:]; samples[len(samples)-1].PTS >= end; {
		samples = samples[:len(samples)-1]
	}
	if slices.ContainsFunc(samples, func(sample container.Sample) bool { return sample.PTS < start || sample.PTS >= end }) {
		return nil, newRefusal("the frames from %s to %s refer to frames outside that time",
			convertFromVideoTicks(start), convertFromVideoTicks(end))
	}
	excerpt.Samples = samples
	return excerpt, nil
}

// findBounds returns the ticks at which the segment at index starts and ends.
func (p *videoPlan) findBounds(source *Source, starts *segment.StartTimes, index int) (start, end int64) {
	if end = p.findEnd(source); index+1 < int(starts.Len()) {
		end = convertToTicks(starts.Get(uint32(index+1)), videoTimescale)
	}
	return convertToTicks(starts.Get(uint32(index)), videoTimescale), end
}

// readSegment returns the samples of the segment at index. It fails with media.ErrNeedsEncode if they would not play.
func (p *videoPlan) readSegment(source *Source, starts *segment.StartTimes, index int) ([]mp4.FullSample, error) {
	start, end := p.findBounds(source, starts, index)
	pictures, err := p.readPictures(source, start, end)
	// Damage would fail an encode too, unless only this worker's copy of the source has it.
	if isRefusal(err) && problem.GetCode(err) != problem.SourceDamaged {
		return nil, fmt.Errorf("%w: %w", media.ErrNeedsEncode, err)
	} else if err != nil {
		return nil, err
	}
	return p.buildSamples(pictures, start, end, source.mode), nil
}

// buildSamples returns the samples of a segment from tick start to tick end.
func (p *videoPlan) buildSamples(pictures []picture, start, end int64, mode copyMode) []mp4.FullSample {
	pictures[0].ticks = start
	for index := range pictures {
		pictures[index].ticks = p.convertToSegmentTicks(pictures[index].ticks)
	}
	delayTicks := p.convertToSegmentTicks(p.DelayTicks)
	samples := make([]mp4.FullSample, len(pictures))
	decodeTimes := computeDecodeTimes(pictures, p.convertToSegmentTicks(end), delayTicks, mode)
	for index, current := range pictures {
		current.data = p.applyDisplayProperties(current)
		flags, decodeTime := mp4.NonSyncSampleFlags, decodeTimes[index]
		if current.isKeyframe {
			flags = mp4.SyncSampleFlags
		}
		duration, compositionOffset := decodeTimes[index+1]-decodeTime, current.ticks+delayTicks-decodeTime
		samples[index] = mp4.FullSample{
			Sample:     mp4.NewSample(flags, uint32(duration), uint32(len(current.data)), int32(compositionOffset)),
			DecodeTime: uint64(decodeTime), Data: current.data,
		}
	}
	if p.KeepsDurations {
		keepDurations(samples, p.convertToSegmentTicks(end))
	}
	return samples
}

// keepDurations gives each of samples the duration for which it is shown, by which Chromium selects the frame after a seek.
// A decode time is the end of the previous sample, unless that would exceed a presentation time. The two then overlap.
func keepDurations(samples []mp4.FullSample, end int64) {
	times, limits := []int64{end}, make([]int64, len(samples)+1)
	limits[len(samples)] = end
	for index, sample := range slices.Backward(samples) {
		times, limits[index] = append(times, sample.PresentationTime()), min(sample.PresentationTime(), limits[index+1]-1)
	}
	slices.Sort(times)
	decodeTime := times[0]
	for index := range samples {
		sample, ticks := &samples[index], samples[index].PresentationTime()
		rank, _ := slices.BinarySearch(times, ticks)
		decodeTime = max(min(decodeTime, limits[index]), times[0])
		sample.DecodeTime, sample.CompositionTimeOffset = uint64(decodeTime), int32(ticks-decodeTime)
		sample.Dur = uint32(times[rank+1] - ticks)
		decodeTime += int64(sample.Dur)
	}
}

// buildFragment returns the segment at index, with the result of buildSamples. buffer is that of fragment.BuildInPlace.
func (p *videoPlan) buildFragment(index uint32, samples []mp4.FullSample, buffer []byte) ([]byte, error) {
	if p.KeepsDurations {
		return fragment.BuildOverlapping(index, samples)
	}
	return fragment.BuildInPlace(index, samples, buffer)
}

// computeDecodeTimes returns the decode time of each picture, and then end. They are the
// presentation times in ascending order, moved earlier where a composition offset would be negative.
func computeDecodeTimes(pictures []picture, end, delayTicks int64, mode copyMode) []int64 {
	times := make([]int64, 0, len(pictures)+1)
	for _, current := range pictures {
		times = append(times, current.ticks)
	}
	slices.Sort(times)
	lastTicks := times[len(times)-1]
	times = append(times, end)
	for index, current := range slices.Backward(pictures) {
		// Without a delay, the picture that is presented last would get one tick, and the buffered range would end early.
		if mode != modeVerbatim && delayTicks == 0 && current.ticks == lastTicks && current.ticks > pictures[len(pictures)-1].ticks {
			times[index] = max(times[index+1]-(end-lastTicks), times[0]+int64(index))
		}
		times[index] = max(min(times[index], current.ticks+delayTicks, times[index+1]-1), times[0])
	}
	return times
}
