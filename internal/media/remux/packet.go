package remux

import (
	"fmt"
	"slices"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/segment"
)

// picture is one sample of a video segment.
type picture struct {
	data  []byte
	ticks int64
	// isKeyframe means that no picture from this one on refers to an earlier one.
	isKeyframe bool
	// isOmitted marks a packet without a picture.
	isOmitted bool
}

// readPictures reads the result of selectSamples, and omits the packets without a picture.
// It fails unless the first picture is a keyframe, and the init segment describes all.
func (p *videoPlan) readPictures(source *Source, start, end int64) (pictures []picture, err error) {
	excerpt, err := p.selectSamples(source, start, end)
	if err != nil {
		return nil, err
	}
	packets := excerpt.Samples
	frames, err := source.readFrames(packets)
	if err != nil {
		return nil, err
	}
	codec := p.newCodec(source)
	for index, packet := range packets {
		instant := convertFromVideoTicks(packet.PTS)
		if len(frames[index]) != 1 {
			return nil, newRefusal("the packet at %s holds %d frames, expected 1", instant, len(frames[index]))
		}
		if data := frames[index][0]; source.mode == modeVerbatim {
			pictures = append(pictures, picture{data: data, ticks: packet.PTS, isKeyframe: containsIDR(data)})
			continue
		}
		if container.IsZeroFilled(p.Codec, frames[index][0]) {
			return nil, fmt.Errorf("%w: the packet at %s is zero-filled", container.ErrOverwritten, instant)
		}
		current, err := codec.convertPacket(frames[index][0], packet.Offset+packet.Size)
		if err == nil && source.mode == modeChecked {
			err = checkSample(codec, excerpt, packet.Offset, current)
		}
		if err != nil {
			return nil, fmt.Errorf("the packet at %s: %w", instant, err)
		}
		if current.ticks = packet.PTS; !current.isOmitted {
			pictures = append(pictures, current)
		}
		if source.VisitPacket != nil {
			source.VisitPacket(current.data, packet.Offset, index == 0)
		}
	}
	if len(pictures) == 0 || !pictures[0].isKeyframe {
		return nil, newRefusal("the keyframe at %s is not an IDR frame, or its GOP is open", convertFromVideoTicks(packets[0].PTS))
	} else if source.mode != modeChecked {
		return pictures, nil
	}
	return pictures, checkOrientation(source.Description, pictures)
}

// checkSample fails unless current, the sample of excerpt at offset, is whole and has the format of the init segment.
func checkSample(codec videoCodec, excerpt *container.Excerpt, offset int64, current picture) error {
	switch {
	case slices.Contains(excerpt.TruncatedOffsets, offset),
		slices.Contains(excerpt.OffsetsAfterLoss, offset) && !current.isKeyframe:
		return newRefusal("a transport packet beside it is lost")
	case current.isOmitted:
		return nil
	default:
		return codec.checkFrame(current.data)
	}
}

// checkSlices is videoCodec.checkFrame for H.264 and HEVC, whose parameter sets convertPacket compares.
func checkSlices(codec string, packet []byte) error {
	if !container.IsOnePicture(codec, packet) {
		return newRefusal("its slices are not those of one whole frame")
	}
	return nil
}

// readFirstVideoPacket returns the keyframe at media time 0.
func (s *Source) readFirstVideoPacket() ([]byte, error) {
	excerpt, err := s.findExcerpt(&s.Description.Video.Stream, segment.KindVideo, 0, 0)
	if err != nil {
		return nil, err
	} else if len(excerpt.Samples) == 0 {
		return nil, newRefusal("the video has no keyframe")
	}
	frames, err := s.readFrames(excerpt.Samples[:1])
	if err != nil {
		return nil, err
	}
	return frames[0][0], nil
}

func (p *videoPlan) checkProfile(profile string) error {
	if profile != p.Profile {
		return newRefusal("the video changes from %s to %s", p.Profile, profile)
	}
	return nil
}

// checkOrientation fails if a picture states another orientation than the init segment. Players ignore its message.
func checkOrientation(description *media.Description, pictures []picture) error {
	if !description.Video.FollowsOrientationMessages() {
		return nil
	}
	format := container.PacketFormat{Codec: description.Video.Codec, LengthSize: h264.LengthSize}
	tracker := container.OrientationTracker{Format: format, Default: description.Video.Orientation}
	for _, current := range pictures {
		tracker.AddPacket(current.data, convertFromVideoTicks(current.ticks), current.isKeyframe)
	}
	if instant, isFound := tracker.FindDeviation(); isFound {
		return newRefusal("the orientation changes at %s", instant)
	}
	return nil
}
