package remux

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// planAudio returns the copied form of the encoded track, or the reason that it cannot be copied.
func planAudio(source *Source, track segment.TrackInfo, titleDuration time.Duration) (segment.TrackInfo, audioPlan, error) {
	streams := source.Description.ListAudioTracks()[track.Track.Ordinal()]
	audio := streams[0]
	if len(streams) > 1 {
		return track, audioPlan{}, newRefusal("the track is mixed from %d streams", len(streams))
	}
	configuration, err := readAudioConfiguration(source, audio)
	if err != nil {
		return track, audioPlan{}, err
	}
	start, end := audio.Start-source.Description.Origin, audio.End-source.Description.Origin
	if start > maxAudioShortfall || end < titleDuration-maxAudioShortfall {
		return track, audioPlan{}, newRefusal("the audio covers only %s to %s of %s", start, end, titleDuration)
	}
	// A frame that starts before time 0 only by a rounding error is kept.
	tolerance := convertToTicks(timestampTolerance, audio.SampleRate)
	phase := (audio.FramePhase - convertToTicks(source.Description.Origin, audio.SampleRate) + tolerance) & (samplesPerFrame - 1)
	plan := audioPlan{Phase: max(phase-tolerance, 0), ChannelCount: configuration.ChannelConfiguration, CodecDelay: audio.CodecDelay}
	if track.PeakBitsPerSecond, err = plan.inspectFrames(source, audio, titleDuration); err != nil {
		return track, plan, err
	}
	track.BitsPerSecond, track.IsMono = track.PeakBitsPerSecond, plan.ChannelCount == 1
	init := mp4.CreateEmptyInit()
	if err := init.AddEmptyTrack(uint32(audio.SampleRate), "audio", "und").SetAACDescriptorFromConfig(configuration); err != nil {
		return track, plan, newRefusal("the AAC configuration is invalid: %w", err)
	}
	var encoded bytes.Buffer
	err = init.Encode(&encoded)
	track.Track, track.FrameRate, track.InitSegment = track.Track.ToCopied(), getAudioFrameRate(audio), encoded.Bytes()
	return track, plan, err
}

// AdoptAudioPlan replaces the plan of the audio track at ordinal by that
// of stored, and reports whether the two differ at most by the rounding of timestamps.
func (p *Plan) AdoptAudioPlan(stored *Plan, ordinal int) bool {
	current := p.Audio[ordinal]
	p.Audio[ordinal] = stored.Audio[ordinal]
	distance := math.Abs(math.Remainder(float64(current.Phase-p.Audio[ordinal].Phase), samplesPerFrame))
	current.Phase = p.Audio[ordinal].Phase
	return current == p.Audio[ordinal] && distance <= maxSampledJitter.Seconds()*maxSampleRate
}

func readAudioConfiguration(source *Source, audio *probe.Audio) (*aac.AudioSpecificConfig, error) {
	record, err := source.readCodecConfiguration(&audio.Stream, "aac")
	if err != nil {
		return nil, err
	}
	configuration, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(record))
	switch {
	case err != nil:
		return nil, newRefusal("the AAC configuration is invalid: %w", err)
	// HE-AAC need not be declared, but then the decoder yields more samples than the configuration says.
	case configuration.ObjectType != aac.AAClc || configuration.SBRPresentFlag || audio.FrameStep != samplesPerFrame ||
		int64(configuration.SamplingFrequency) != audio.SampleRate:
		return nil, newRefusal("the audio is not AAC-LC with %d samples in each frame", samplesPerFrame)
	case silentFrames[configuration.ChannelConfiguration] == nil:
		return nil, newRefusal("the AAC channel configuration is %d, expected mono or stereo", configuration.ChannelConfiguration)
	case audio.SampleRate > maxSampleRate:
		return nil, newRefusal("the sample rate is %d Hz, expected at most %d", audio.SampleRate, maxSampleRate)
	}
	return configuration, nil
}

// inspectFrames returns the peak bit rate, and fails if it finds a gap. It examines
// all frames if the index lists them, and otherwise those in the inspected windows.
func (p audioPlan) inspectFrames(source *Source, audio *probe.Audio, titleDuration time.Duration) (bitsPerSecond int, err error) {
	if source.Description.Format == probe.FormatMP4 {
		scanner := audioScanner{sampleRate: audio.SampleRate, maxJitter: maxJitterSamples}
		origin := p.getGridOrigin(source, audio)
		for packet := range source.Index.ListExtents(source.Pages, &audio.Stream, source.Content.Size()) {
			scanner.addFrame(convertToTicks(packet.Start-origin, audio.SampleRate), int(packet.Bytes))
		}
		if source.Content.Size() <= MaxFullyInspectedBytes {
			_, err = p.readFrames(source, audio, 0, getAudioFrameRate(audio).FindFrameFrom(titleDuration))
		}
		return scanner.getPeakBitRate(), cmp.Or(scanner.refusal, err)
	}
	windows := source.listInspectedWindows(titleDuration - maxAudioShortfall)
	bitRates := make([]int, len(windows))
	err = inspectConcurrently(len(windows), func(index int) error {
		rate := getAudioFrameRate(audio)
		frames, err := p.readFrames(source, audio, rate.FindFrameFrom(windows[index].start), rate.FindFrameFrom(windows[index].end))
		scanner := audioScanner{sampleRate: audio.SampleRate, maxJitter: convertToTicks(maxSampledJitter, audio.SampleRate)}
		for _, frame := range frames {
			scanner.addFrame(frame.Start, len(frame.Data))
		}
		if err == nil && p.Phase+scanner.nextStart < convertToTicks(windows[index].end-maxSampledJitter, audio.SampleRate) {
			err = newRefusal("the audio has a gap at %s", windows[index].end)
		}
		bitRates[index] = scanner.getPeakBitRate()
		return cmp.Or(err, scanner.refusal)
	})
	return slices.Max(bitRates), err
}

// audioScanner follows consecutive frames.
type audioScanner struct {
	sampleRate, frameCount int64
	// maxJitter and nextStart count samples.
	maxJitter, nextStart int64
	// The bytes are counted in windows of one second.
	windowBytes, peakBytes int
	refusal                error
}

func (s *audioScanner) getWindowFrameCount() int64 { return max(s.sampleRate/samplesPerFrame, 1) }

func (s *audioScanner) addFrame(start int64, size int) {
	if s.frameCount == 0 {
		s.nextStart = divideRounding(start, samplesPerFrame) * samplesPerFrame
	}
	timescale := container.Timescale(s.sampleRate)
	if gap := start - s.nextStart; max(gap, -gap) > s.maxJitter && s.refusal == nil {
		s.refusal = newRefusal("the audio has a gap of %s before %s",
			timescale.ConvertToDuration(gap), timescale.ConvertToDuration(start))
	}
	if s.frameCount%s.getWindowFrameCount() == 0 {
		s.windowBytes = 0
	}
	s.frameCount, s.nextStart, s.windowBytes = s.frameCount+1, s.nextStart+samplesPerFrame, s.windowBytes+size+sampleOverheadBytes
	s.peakBytes = max(s.peakBytes, s.windowBytes)
}

func (s *audioScanner) getPeakBitRate() int {
	return int(8 * int64(s.peakBytes) * s.sampleRate / (samplesPerFrame * min(max(s.frameCount, 1), s.getWindowFrameCount())))
}
