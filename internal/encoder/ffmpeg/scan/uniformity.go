package scan

import (
	"bytes"
	"fmt"
	"time"

	"github.com/Eyevinn/mp4ff/av1"
	"github.com/Eyevinn/mp4ff/hevc"
	"github.com/Eyevinn/mp4ff/vp9"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
)

// uniformity tells whether a stream of MP4 or Matroska keeps one format. An index pass then needs no second read to
// learn that a remux accepts all its segments. Package remux decides about any other stream.
type uniformity struct {
	// format is that of the first packet that states one.
	format    []byte
	hasChange bool
}

func (u *uniformity) addFormat(format []byte) {
	if u.format == nil {
		u.format = bytes.Clone(format)
	}
	u.hasChange = u.hasChange || !bytes.Equal(u.format, format)
}

// IsUniform reports whether an index pass has compared all packets of a stream of description, and found no change. f can be nil.
func (f *Facts) IsUniform(description *media.Description, stream *media.Stream) bool {
	if f == nil {
		return false
	}
	found := f.audioFormats[stream.Index]
	if stream == &description.Video.Stream {
		found = f.videoFormat
	}
	return found != nil && !found.hasChange
}

// addUniformityVisitors watches the streams whose copied segments no encode can replace.
func (s *scanner) addUniformityVisitors(facts *Facts) {
	if s.content.pass == nil || !s.isIndexed() {
		return
	}
	adders := map[string]func(*uniformity, *packet){"hevc": addHEVCPacket, "vp9": addVP9Packet, "av1": addAV1Packet}
	if addPacket := adders[s.video.Codec]; addPacket != nil && !s.isOpaque {
		facts.videoFormat = &uniformity{}
		s.addVideoVisitor(func(current *packet) { addPacket(facts.videoFormat, current) })
	}
	facts.audioFormats = map[int]*uniformity{}
	for _, audio := range s.Data.Description.Audio {
		if audio.FrameStep > 0 && (audio.Codec == "opus" || audio.Codec == "aac" && audio.ChannelCount > 2) {
			facts.audioFormats[audio.Index] = s.addAudioVisitor(audio)
		}
	}
}

func addHEVCPacket(u *uniformity, current *packet) {
	var sets []byte
	for unit := range h264.ListUnits(current.Headers, h264.LengthSize) {
		switch unitType := hevc.GetNaluType(unit[0]); {
		case unitType >= hevc.NALU_VPS && unitType <= hevc.NALU_PPS:
			sets, u.hasChange = append(sets, unit...), u.hasChange || !current.IsKeyframe
		case unitType <= hevc.NALU_CRA && current.IsKeyframe:
			u.hasChange = u.hasChange || unitType != hevc.NALU_IDR_W_RADL && unitType != hevc.NALU_IDR_N_LP
		}
	}
	if u.hasChange = u.hasChange || !container.IsOnePicture("hevc", current.Headers); current.IsKeyframe {
		u.addFormat(append(sets, 0)) // The first keyframe can have none.
	}
}

func addVP9Packet(u *uniformity, current *packet) {
	if current.IsKeyframe {
		header, err := vp9.ParseFrameHeader(current.Headers)
		u.hasChange = u.hasChange || err != nil
		u.addFormat(fmt.Append(nil, header))
	} else if width, _ := container.ParseVP9InterFrameSize(current.Headers); width > 0 {
		u.hasChange = true
	}
}

func addAV1Packet(u *uniformity, current *packet) {
	for rest := current.Headers; current.IsKeyframe; {
		header, err := av1.ParseOBUHeader(rest)
		size, sizeBytes, sizeErr := av1.ReadLEB128(rest[min(header.HeaderSize, len(rest)):])
		if err != nil || sizeErr != nil || !header.HasSizeField || size > uint64(len(rest)-header.HeaderSize-sizeBytes) {
			u.hasChange = true
			return
		} else if rest = rest[header.HeaderSize+sizeBytes:]; header.Type == av1.OBUSequenceHeader {
			u.addFormat(rest[:size])
			return
		}
		rest = rest[size:]
	}
}

// addAudioVisitor requires that each frame follows the one before it, and that AAC keeps its channels.
func (s *scanner) addAudioVisitor(audio *media.Audio) *uniformity {
	u, frameDuration := &uniformity{}, container.Timescale(audio.SampleRate).ConvertToDuration(audio.FrameStep)
	var end time.Duration
	s.visitors = append(s.visitors, func(current *packet) error {
		if current.IsVideo || current.StreamID != int64(audio.Index) || u.hasChange {
			return nil
		}
		sample, err := s.reader.ReadRange(current.Offset, current.Size)
		if err != nil {
			u.hasChange = true
			return reader.IgnoreDamage(err)
		}
		frames, err := s.index.SplitFrames(sample)
		u.hasChange = err != nil || u.format != nil && (current.Time-end).Abs() > 2*media.TimestampPrecision
		end = current.Time + time.Duration(len(frames))*frameDuration
		for _, frame := range frames {
			format := []byte{0}
			if audio.Codec == "aac" {
				format[0] = audioframes.ParseLayout(frame, audio.SampleRate).FindChannelConfiguration()
			}
			u.addFormat(format)
		}
		return nil
	})
	return u
}
