package reader

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/aac"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/joined"
	"github.com/dimora/playhead/internal/media/container/matroska"
)

// fixedFrameCodecs maps the codecs whose frames have a constant duration to their Matroska codec IDs.
var fixedFrameCodecs = map[string]string{"aac": "A_AAC", "ac3": "A_AC3", "eac3": "A_EAC3", "mp2": "A_MPEG/L2", "mp3": "A_MPEG/L3"}

// RepairAudio returns the frames of a time range of audio whose timestamps jitter, or whose AAC frames have other channels
// or another sample rate than its configuration. ffmpeg would drop or misread those. The result is nil for any other time range.
func (r *Reader) RepairAudio(timeRange media.TimeRange) (*AudioRepair, error) {
	index, streams := r.Data.GetIndex(), r.Data.Description.Audio
	ordinal := slices.IndexFunc(streams, func(audio *media.Audio) bool { return &audio.Stream == timeRange.Stream })
	switch {
	case ordinal < 0 || fixedFrameCodecs[timeRange.Stream.Codec] == "" || streams[ordinal].FrameStep == 0:
		return nil, nil
	case r.flvFile != nil:
		return r.repairFLVAudio(streams[ordinal], timeRange)
	case !index.HasStream(timeRange.Stream.Index):
		return nil, nil
	}
	record, err := index.ReadCodecConfiguration(r.LoadPage, timeRange.Stream.Index)
	if err != nil && (r.Data.Matroska != nil || timeRange.Stream.Codec == "aac") {
		return nil, IgnoreUnsupported(err)
	}
	repair := AudioRepair{audio: streams[ordinal], record: record}
	err = repair.readFrames(audioframes.Stream{Content: r.Source, Index: index, LoadPage: r.LoadPage}, timeRange)
	isMoved := func(frame audioframes.Frame) bool { return frame.IsMoved }
	if err != nil || !repair.addADTSHeaders() && !slices.ContainsFunc(repair.Frames, isMoved) {
		return nil, IgnoreUnsupported(err)
	}
	return &repair, nil
}

// repairFLVAudio repairs only a change of the format. It leaves damage to ffmpeg, which can read past that.
func (r *Reader) repairFLVAudio(audio *media.Audio, timeRange media.TimeRange) (*AudioRepair, error) {
	if audio.Codec != "aac" || audio.HasUnreliableSeeks {
		return nil, nil
	}
	content, repair := r.openUnrecordedFLV(), AudioRepair{audio: audio}
	record, err := joined.ReadFLVAudioConfiguration(container.NewReader(content), audio.StartOffset+flvConfigurationBytes)
	if repair.record = record; err == nil {
		err = repair.readFrames(audioframes.Stream{Content: content, Index: joined.FLVAudio{}}, timeRange)
	}
	if err != nil || !repair.addADTSHeaders() {
		return nil, IgnoreDamage(err)
	}
	return &repair, nil
}

// IgnoreUnsupported returns err, or nil if that is container.ErrUnsupported.
func IgnoreUnsupported(err error) error {
	if errors.Is(err, container.ErrUnsupported) {
		return nil
	}
	return err
}

// AudioRepair holds the frames of one time range.
type AudioRepair struct {
	audio  *media.Audio
	record []byte
	Frames []audioframes.Frame
}

// readFrames completes stream with r.audio, and sets r.Frames.
func (r *AudioRepair) readFrames(stream audioframes.Stream, timeRange media.TimeRange) (err error) {
	timescale := container.Timescale(r.audio.SampleRate)
	findFrame := func(instant time.Duration) int64 {
		return int64(math.Floor(float64(timescale.ConvertToTicks(instant)-r.audio.FramePhase) / float64(r.audio.FrameStep)))
	}
	stream.Audio, stream.GridOrigin = r.audio, timescale.ConvertToDuration(r.audio.FramePhase)+r.audio.CodecDelay
	r.Frames, err = stream.ReadFrames(findFrame(timeRange.Start), findFrame(timeRange.End))
	return err
}

// addADTSHeaders makes each AAC frame state its format, if one has another than r.record. It reports whether it has done so.
func (r *AudioRepair) addADTSHeaders() bool {
	declared, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(r.record))
	// HE-AAC has the frames of AAC-LC at half its sample rate.
	if r.audio.Codec != "aac" || err != nil || declared.ObjectType != aac.AAClc && !declared.SBRPresentFlag || r.audio.Gains != nil {
		return false
	}
	sampleRate, layouts := int64(declared.SamplingFrequency), make([]audioframes.Layout, len(r.Frames))
	for index, frame := range r.Frames {
		layouts[index] = audioframes.ParseLayout(frame.Data, cmp.Or(frame.SampleRate, sampleRate))
	}
	hasChange := slices.ContainsFunc(layouts, func(layout audioframes.Layout) bool {
		if code := declared.ChannelConfiguration; code == 0 || code > audioframes.MaxChannelConfiguration {
			return layout != "" && layout.CountChannels() != declared.NrChannels()
		}
		return layout != "" && layout.FindChannelConfiguration() != declared.ChannelConfiguration
	})
	if !hasChange && !slices.ContainsFunc(r.Frames, func(frame audioframes.Frame) bool { return frame.SampleRate != 0 }) {
		return false
	}
	layout := cmp.Or(layouts...)
	for index, frame := range r.Frames {
		layout = cmp.Or(layouts[index], layout) // A damaged frame has none.
		r.Frames[index].Data = layout.BuildADTSFrame(frame.Data, cmp.Or(frame.SampleRate, sampleRate))
	}
	return true
}

func (r *AudioRepair) buildInput() input.Input {
	var packets []byte
	samples, timescale := make([]container.Sample, len(r.Frames)), container.Timescale(r.audio.SampleRate)
	for index, frame := range r.Frames {
		offset := len(packets)
		packets = append(packets, frame.Data...)
		samples[index] = container.Sample{
			Offset: int64(offset), Size: int64(len(packets) - offset), IsKeyframe: true,
			PTS: timescale.ConvertToDuration(r.audio.FramePhase + frame.Start).Microseconds(),
		}
	}
	reader := container.NewReader(io.NewSectionReader(bytes.NewReader(packets), 0, int64(len(packets))))
	excerpt := matroska.NewAudioExcerpt(fixedFrameCodecs[r.audio.Codec], r.record, r.audio.SampleRate, samples)
	return input.NewExcerptInput(excerpt, reader, media.TimeRange{Stream: &r.audio.Stream}, KeepEveryPacket)
}
