package remux

import (
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
)

// sampleEntry describes a stream to players.
type sampleEntry struct {
	// codec is the RFC 6381 codec string.
	codec string
	// addTo adds the sample entry to the track of an init segment.
	addTo func(*mp4.TrakBox) error
}

// videoCodec is the part of copying that depends on the codec. One value serves one probe, or the packets of one segment.
type videoCodec interface {
	// configure fails unless players decode the video with the decoder configuration record.
	// It stores in the plan what convertPacket needs.
	configure(record []byte) (videoFormat, error)
	// convertPacket takes the next packet, which ends at endOffset of the source. It fails unless the init segment describes it.
	convertPacket(packet []byte, endOffset int64) (picture, error)
	// checkFrame takes each picture of convertPacket in modeChecked. It fails unless that is one frame of the init segment's format.
	checkFrame(data []byte) error
}

// videoFormat is the result of videoCodec.configure.
type videoFormat struct {
	sampleEntry
	// width and height are those that the bitstream states.
	width, height int
	// reorderDelay is the number of frames by which decoding must precede presentation.
	reorderDelay int64
	// boxes are added to the sample entry.
	boxes []mp4.Box
}

// audioCodec is videoCodec for audio whose frames all have media.Audio.FrameStep samples.
type audioCodec interface {
	configure(record []byte) (audioFormat, error)
	// checkFrames fails unless the init segment describes frames, which are consecutive.
	checkFrames(frames []audioframes.Frame) error
	buildSilentFrame() []byte
}

// audioFormat is the result of audioCodec.configure.
type audioFormat struct {
	sampleEntry
	channelCount int
}

// newCodec returns nil if the codec cannot be copied.
func (p *videoPlan) newCodec(source *Source) videoCodec {
	switch p.Codec {
	case "":
		return &h264Codec{plan: p, source: source}
	case "hevc":
		return hevcCodec{plan: p, video: source.Description.Video}
	case "vp9":
		return vp9Codec{plan: p, source: source}
	case "av1":
		return &av1Codec{plan: p, source: source}
	default:
		return nil
	}
}

// newCodec returns nil if the codec cannot be copied.
func (p *audioPlan) newCodec(audio *media.Audio) audioCodec {
	switch p.Codec {
	case "":
		return aacCodec{plan: p, audio: audio}
	case "opus":
		return opusCodec{plan: p, audio: audio}
	default:
		return nil
	}
}

// omitDefaultCodec returns the Codec of a plan, which earlier releases lack for H.264 and AAC. name is ffmpeg's.
func omitDefaultCodec(name string) string {
	if name == "h264" || name == "aac" {
		return ""
	}
	return name
}
