package remux

import (
	"bytes"
	"cmp"
	"time"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	mp4index "github.com/dimora/playhead/internal/media/container/mp4"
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
	if source.Description.Format != media.FormatMP4 {
		track.PeakBitsPerSecond = 0 // Only an MP4 index states the size of every frame.
	}
	init := mp4.CreateEmptyInit()
	if err := init.AddEmptyTrack(uint32(audio.SampleRate), "audio", "und").SetAACDescriptorFromConfig(configuration); err != nil {
		return track, plan, newRefusal("the AAC configuration is invalid: %w", err)
	}
	var encoded bytes.Buffer
	err = init.Encode(&encoded)
	track.Track, track.FrameRate, track.InitSegment = track.Track.ToCopied(), getAudioFrameRate(audio), encoded.Bytes()
	return track, plan, err
}

func readAudioConfiguration(source *Source, audio *media.Audio) (*aac.AudioSpecificConfig, error) {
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

// inspectFrames estimates the bit rate, or returns the reason that the first frames cannot be copied.
func (p audioPlan) inspectFrames(source *Source, audio *media.Audio, titleDuration time.Duration) (bitsPerSecond int, _ error) {
	end, minBitsPerSecond := titleDuration, 0
	if source.Content.Size() > MaxFullyInspectedBytes {
		end, minBitsPerSecond = inspectedAudioDuration, usualAudioBitsPerSecond // A title can start with silence.
		if source.IsCached {
			frames, err := p.newStream(source, audio).ReadUncorrected(0, getAudioFrameRate(audio).FindFrameFrom(titleDuration))
			if err := cmp.Or(err, p.checkChannels(frames)); err != nil {
				return 0, err
			}
		}
	}
	frames, err := p.readFrames(source, audio, 0, getAudioFrameRate(audio).FindFrameFrom(end)+1)
	var frameBytes int64
	for _, frame := range frames {
		frameBytes += int64(len(frame.Data))
	}
	frameBytes /= int64(max(len(frames), 1))
	if index, isMP4 := source.Index.(mp4index.Index); isMP4 {
		frameBytes, minBitsPerSecond = max(frameBytes, index[audio.Index].PeakSampleBytes), 0
	}
	return max(int(8*(frameBytes+sampleOverheadBytes)*audio.SampleRate/samplesPerFrame), minBitsPerSecond), err
}
