package remux

import (
	"bytes"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

const (
	samplesPerFrame = 1024
	maxSampleRate   = 48_000
	// maxAudioShortfall is the longest time at either end of a title that is filled with silence.
	maxAudioShortfall = 250 * time.Millisecond
	// maxJitterSamples is the largest distance of a frame's timestamp from its position in gapless audio.
	maxJitterSamples = samplesPerFrame/2 - 1
	// maxSampledJitter applies instead where only some frames are seen, because a shift can reveal a gap before them.
	maxSampledJitter = 4 * time.Millisecond
)

// silentFrames holds, by channel count, an AAC frame without scale factor bands.
var silentFrames = map[byte][]byte{1: {0, 0, 0, 0x07}, 2: {0x20, 0, 0, 0, 0, 0, 0x0e}}

// audioPlan describes copied audio. Frame n starts at sample Phase + n*samplesPerFrame
// of the media time, and the segments hold the same frame numbers as those of an encoded track.
type audioPlan struct {
	Phase        int64
	ChannelCount byte
}

// audioFrame is one AAC frame of the source.
type audioFrame struct {
	// start is the media time in samples, less the phase.
	start int64
	data  []byte
}

func getAudioFrameRate(audio *probe.Audio) segment.FrameRate {
	return segment.FrameRate{Frames: audio.SampleRate, Seconds: samplesPerFrame}
}

// convertTime returns audioFrame.start for a source timestamp.
func (p audioPlan) convertTime(source *Source, audio *probe.Audio, timestamp time.Duration) int64 {
	return convertToTicks(timestamp-source.Description.Origin, audio.SampleRate) - p.Phase
}

// readFrames returns at least the frames that start from media time start to end.
func (p audioPlan) readFrames(source *Source, audio *probe.Audio, start, end time.Duration) (frames []audioFrame, err error) {
	excerpt, err := source.findExcerpt(&audio.Stream, segment.KindAudio, start, end)
	if err != nil {
		return nil, err
	}
	packets, err := source.readFrames(excerpt.Samples)
	for index, packet := range packets {
		packetStart := p.convertTime(source, audio, excerpt.Timescale.ConvertToDuration(excerpt.Samples[index].PTS))
		for offset, data := range packet {
			frames = append(frames, audioFrame{start: packetStart + int64(offset)*samplesPerFrame, data: data})
		}
	}
	return frames, err
}

// readSegment returns the samples of the segment at index. A gap that the probe did not see becomes silence.
func (p audioPlan) readSegment(
	source *Source, audio *probe.Audio, titleDuration time.Duration, index uint32,
) ([]mp4.FullSample, error) {
	rate, timescale := getAudioFrameRate(audio), container.Timescale(audio.SampleRate)
	first, end := rate.FirstFrame(index), rate.FirstFrame(index+1)
	end = max(min(end, rate.FindFrameFrom(titleDuration-timescale.ConvertToDuration(p.Phase))), first+1)
	frames, err := p.readFrames(source, audio,
		timescale.ConvertToDuration(p.Phase+(first-1)*samplesPerFrame), timescale.ConvertToDuration(p.Phase+end*samplesPerFrame))
	if err != nil {
		return nil, err
	}
	samples := make([]mp4.FullSample, end-first)
	for _, frame := range frames {
		if number := divideRounding(frame.start, samplesPerFrame); first <= number && number < end {
			samples[number-first].Data = frame.data
		}
	}
	for offset := range samples {
		sample := &samples[offset]
		// Every frame ends with a nonzero terminator, so one of only zeros was lost.
		if len(bytes.TrimRight(sample.Data, "\x00")) == 0 {
			sample.Data = silentFrames[p.ChannelCount]
		}
		sample.Sample = mp4.NewSample(mp4.SyncSampleFlags, samplesPerFrame, uint32(len(sample.Data)), 0)
	}
	samples[0].DecodeTime = uint64(p.Phase + first*samplesPerFrame)
	return samples, nil
}
