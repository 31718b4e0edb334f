package reader

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/Eyevinn/mp4ff/aac"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/matroska"
)

// fixedFrameCodecs maps the codecs whose frames have a constant duration to their Matroska codec IDs.
var fixedFrameCodecs = map[string]string{"aac": "A_AAC", "ac3": "A_AC3", "eac3": "A_EAC3", "mp2": "A_MPEG/L2", "mp3": "A_MPEG/L3"}

// RepairAudio returns the frames of a time range of audio whose timestamps jitter, or whose AAC frames have other
// channels than its configuration. ffmpeg would drop those frames. The result is nil for any other time range.
func (r *Reader) RepairAudio(timeRange media.TimeRange) (*AudioRepair, error) {
	index, streams := r.Data.GetIndex(), r.Data.Description.Audio
	ordinal := slices.IndexFunc(streams, func(audio *media.Audio) bool { return &audio.Stream == timeRange.Stream })
	if ordinal < 0 || fixedFrameCodecs[timeRange.Stream.Codec] == "" || streams[ordinal].FrameStep == 0 ||
		!index.HasStream(timeRange.Stream.Index) {
		return nil, nil
	}
	record, err := index.ReadCodecConfiguration(r.LoadPage, timeRange.Stream.Index)
	if err != nil && (r.Data.Matroska != nil || timeRange.Stream.Codec == "aac") {
		return nil, IgnoreUnsupported(err)
	}
	audio, timescale := streams[ordinal], container.Timescale(streams[ordinal].SampleRate)
	repair := AudioRepair{audio: audio, record: record}
	findFrame := func(ticks int64) int64 {
		return int64(math.Floor(float64(ticks-audio.FramePhase) / float64(audio.FrameStep)))
	}
	repair.Frames, err = audioframes.Stream{
		Audio: audio, Content: r.Source, Index: index, LoadPage: r.LoadPage,
		GridOrigin: timescale.ConvertToDuration(audio.FramePhase) + audio.CodecDelay,
	}.ReadFrames(findFrame(timescale.ConvertToTicks(timeRange.Start)), findFrame(timescale.ConvertToTicks(timeRange.End)))
	isMoved := func(frame audioframes.Frame) bool { return frame.IsMoved }
	if err != nil || !repair.addADTSHeaders() && !slices.ContainsFunc(repair.Frames, isMoved) {
		return nil, IgnoreUnsupported(err)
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

// addADTSHeaders makes each AAC frame state its channels, if one has others than r.record. It reports whether it has done so.
func (r *AudioRepair) addADTSHeaders() bool {
	declared, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(r.record))
	// HE-AAC has the frames of AAC-LC at half its sample rate.
	if r.audio.Codec != "aac" || err != nil || declared.ObjectType != aac.AAClc && !declared.SBRPresentFlag || r.audio.Gains != nil {
		return false
	}
	sampleRate, layouts := int64(declared.SamplingFrequency), make([]audioframes.Layout, len(r.Frames))
	for index, frame := range r.Frames {
		layouts[index] = audioframes.ParseLayout(frame.Data, sampleRate)
	}
	hasChange := slices.ContainsFunc(layouts, func(layout audioframes.Layout) bool {
		if code := declared.ChannelConfiguration; code == 0 || code > audioframes.MaxChannelConfiguration {
			return layout != "" && layout.CountChannels() != declared.NrChannels()
		}
		return layout != "" && layout.FindChannelConfiguration() != declared.ChannelConfiguration
	})
	if !hasChange {
		return false
	}
	layout := cmp.Or(layouts...)
	for index, frame := range r.Frames {
		layout = cmp.Or(layouts[index], layout) // A damaged frame has none.
		r.Frames[index].Data = layout.BuildADTSFrame(frame.Data, sampleRate)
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
