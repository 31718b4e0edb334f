package remux

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
	mp4index "github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/segment"
)

// planAudio returns the copied form of the encoded track, or the reason that it cannot be copied.
// With skipsChecks, that reason is never a frame that an encode can replace.
func planAudio(
	source *Source, track segment.TrackInfo, titleDuration time.Duration, skipsChecks bool,
) (segment.TrackInfo, audioPlan, error) {
	streams := source.Description.ListAudioTracks()[track.Track.Ordinal()]
	audio := streams[0]
	if len(streams) > 1 {
		return track, audioPlan{}, newRefusal("the track is mixed from %d streams", len(streams))
	}
	plan := audioPlan{Codec: omitDefaultCodec(audio.Codec), CodecDelay: audio.CodecDelay}
	codec := plan.newCodec(audio)
	if codec == nil {
		return track, plan, newRefusal("the codec is %.40s, expected aac or opus", audio.Codec)
	}
	record, err := source.readCodecConfiguration(&audio.Stream)
	if err != nil {
		return track, plan, err
	}
	format, err := codec.configure(record)
	if err != nil {
		return track, plan, err
	}
	start, end := audio.Start-source.Description.Origin, audio.End-source.Description.Origin
	if start > maxAudioShortfall || end < titleDuration-maxAudioShortfall {
		return track, audioPlan{}, newRefusal("the audio covers only %s to %s of %s", start, end, titleDuration)
	}
	// A frame that starts before time 0 only by a rounding error is kept.
	tolerance := convertToTicks(timestampTolerance, audio.SampleRate)
	phase := (audio.FramePhase - convertToTicks(source.Description.Origin, audio.SampleRate) + tolerance) % audio.FrameStep
	plan.Phase = max((phase+audio.FrameStep)%audio.FrameStep-tolerance, 0)
	track.PeakBitsPerSecond, err = plan.inspectFrames(source, audio, titleDuration)
	if err != nil && (!skipsChecks || !errors.Is(err, media.ErrNeedsEncode)) {
		return track, plan, err
	}
	track.Codec, track.BitsPerSecond, track.IsMono = format.codec, track.PeakBitsPerSecond, format.channelCount == 1
	if format.channelCount > 2 {
		track.SurroundChannelCount = format.channelCount
	}
	if source.Description.Format != media.FormatMP4 {
		track.PeakBitsPerSecond = 0 // Only an MP4 index states the size of every frame.
	}
	init := mp4.CreateEmptyInit()
	if err := format.addTo(init.AddEmptyTrack(uint32(audio.SampleRate), "audio", "und")); err != nil {
		return track, plan, newRefusal("the audio configuration is invalid: %w", err)
	}
	var encoded bytes.Buffer
	err = init.Encode(&encoded)
	track.Track, track.FrameRate, track.InitSegment = track.Track.ToCopied(), getAudioFrameRate(audio), encoded.Bytes()
	return track, plan, err
}

// inspectFrames estimates the bit rate, or returns the reason that the first frames cannot be copied.
func (p audioPlan) inspectFrames(source *Source, audio *media.Audio, titleDuration time.Duration) (bitsPerSecond int, _ error) {
	end, minBitsPerSecond := titleDuration, 0
	var laterErr error
	if source.Content.Size() > MaxFullyInspectedBytes {
		end, minBitsPerSecond = inspectedAudioDuration, usualAudioBitsPerSecond // A title can start with silence.
		if source.IsCached {
			frames, err := p.newStream(source, audio).ReadUncorrected(0, getAudioFrameRate(audio).FindFrameFrom(titleDuration))
			if p.Codec == "" {
				// To parse every frame would delay the first play by 10 ms for each MB. Each remux checks its own.
				frames = slices.DeleteFunc(frames, func(frame audioframes.Frame) bool {
					return frame.GetNumber(audio.FrameStep)%inspectedAACFrameDistance != 0
				})
			}
			laterErr = cmp.Or(err, p.newCodec(audio).checkFrames(frames))
		}
	}
	frames, err := p.readFrames(source, audio, 0, getAudioFrameRate(audio).FindFrameFrom(end)+1, maxDiscontinuityCount, false)
	var frameBytes int64
	for _, frame := range frames {
		frameBytes += int64(len(frame.Data))
	}
	frameBytes /= int64(max(len(frames), 1))
	if index, isMP4 := source.Index.(mp4index.Index); isMP4 {
		frameBytes, minBitsPerSecond = max(frameBytes, index[audio.Index].PeakSampleBytes), 0
	}
	return max(int(8*(frameBytes+sampleOverheadBytes)*audio.SampleRate/audio.FrameStep), minBitsPerSecond), cmp.Or(laterErr, err)
}
