package remux

import (
	"bytes"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// videoTimescale represents the frame times of all standard rates exactly.
const videoTimescale = 120_000

// zeroFill marks bytes that a copy or download lost: emulation prevention keeps runs of zeros out of H.264.
var zeroFill = make([]byte, 16)

// videoPlan has its times in ticks of videoTimescale.
type videoPlan struct {
	// FrameTicks is the nominal duration of a frame.
	FrameTicks int64
	// DelayTicks is added to each composition time. The edit list of the init segment takes it off again.
	DelayTicks int64
	// ParameterSets holds the SPS and PPS NAL units of the init segment.
	ParameterSets [][]byte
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

// findEnd returns the tick at which the video ends.
func (p *videoPlan) findEnd(source *Source) int64 {
	return p.convertTime(source.Description.Video.End - source.Description.Origin)
}

// selectSamples returns the packets from the keyframe at tick start to the last one before tick end, with their PTS in ticks.
func (p *videoPlan) selectSamples(source *Source, start, end int64) ([]container.Sample, error) {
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
	return samples, nil
}

// readSegment returns the samples of the segment at index.
func (p *videoPlan) readSegment(source *Source, starts segment.StartTimes, index int) ([]mp4.FullSample, error) {
	end := p.findEnd(source)
	if index+1 < len(starts) {
		end = convertToTicks(starts[index+1], videoTimescale)
	}
	return p.readSamples(source, convertToTicks(starts[index], videoTimescale), end)
}

// readSamples reads and checks the result of selectSamples.
func (p *videoPlan) readSamples(source *Source, start, end int64) ([]mp4.FullSample, error) {
	packets, err := p.selectSamples(source, start, end)
	if err != nil {
		return nil, err
	}
	frames, err := source.readFrames(packets)
	if err != nil {
		return nil, err
	}
	samples, decodeTimes := make([]mp4.FullSample, len(packets)), p.computeDecodeTimes(packets, end)
	for index, packet := range packets {
		isIDR, err := p.checkFrame(frames[index], convertFromVideoTicks(packet.PTS))
		flags := mp4.NonSyncSampleFlags
		switch {
		case err != nil:
			return nil, err
		case isIDR:
			flags = mp4.SyncSampleFlags
		case index == 0:
			return nil, newRefusal("the keyframe at %s is not an IDR frame", convertFromVideoTicks(start))
		}
		data, decodeTime := frames[index][0], decodeTimes[index]
		duration, compositionOffset := decodeTimes[index+1]-decodeTime, packet.PTS+p.DelayTicks-decodeTime
		samples[index] = mp4.FullSample{
			Sample:     mp4.NewSample(flags, uint32(duration), uint32(len(data)), int32(compositionOffset)),
			DecodeTime: uint64(decodeTime), Data: data,
		}
	}
	return samples, nil
}

// computeDecodeTimes returns the decode time of each packet, and then end. They are the
// presentation times in ascending order, moved earlier where a composition offset would be negative.
func (p *videoPlan) computeDecodeTimes(packets []container.Sample, end int64) []int64 {
	times := make([]int64, 0, len(packets)+1)
	for _, packet := range packets {
		times = append(times, packet.PTS)
	}
	slices.Sort(times)
	times = append(times, end)
	for index, packet := range slices.Backward(packets) {
		times[index] = max(min(times[index], packet.PTS+p.DelayTicks, times[index+1]-1), times[0])
	}
	return times
}

// checkFrame fails unless frames, the content of the packet at instant, is one picture that the init segment describes.
func (p *videoPlan) checkFrame(frames [][]byte, instant time.Duration) (isIDR bool, err error) {
	if len(frames) != 1 {
		return false, newRefusal("the packet at %s holds %d frames, expected 1", instant, len(frames))
	}
	units, err := avc.GetNalusFromSample(frames[0])
	hasSlice := false
	for _, unit := range units {
		if len(unit) == 0 {
			continue
		}
		switch unitType := avc.GetNaluType(unit[0]); unitType {
		case avc.NALU_IDR, avc.NALU_NON_IDR:
			hasSlice, isIDR = true, unitType == avc.NALU_IDR
		case avc.NALU_SPS, avc.NALU_PPS:
			unit = bytes.TrimRight(unit, "\x00")
			if !slices.ContainsFunc(p.ParameterSets, func(known []byte) bool { return bytes.Equal(known, unit) }) {
				return false, newRefusal("the H.264 parameter sets change at %s", instant)
			}
		}
	}
	if err != nil || !hasSlice || bytes.Contains(frames[0], zeroFill) {
		return false, problem.Errorf(problem.SourceDamaged, "the packet at %s is not an H.264 frame", instant)
	}
	return isIDR, nil
}
