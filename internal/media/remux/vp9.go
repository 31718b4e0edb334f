package remux

import (
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/Eyevinn/mp4ff/vp9"

	"github.com/dimora/playhead/internal/media/container"
)

// vp9Codec implements videoCodec. Each keyframe states the whole format.
type vp9Codec struct {
	plan   *videoPlan
	source *Source
}

func (c vp9Codec) configure([]byte) (format videoFormat, _ error) {
	packet, err := c.source.readFirstVideoPacket()
	if err != nil {
		return format, err
	}
	header, err := vp9.ParseFrameHeader(packet)
	if err != nil || !header.KeyFrame {
		return format, newRefusal("the first packet is not a VP9 keyframe")
	}
	video := c.source.Description.Video
	color := describeColor(video)
	record := &mp4.VppCBox{
		Version: 1, Profile: header.Profile, Level: vp9.Level(header.Width, header.Height, 1/video.SourceFrameDuration.Seconds()),
		BitDepth: header.BitDepth, ChromaSubsampling: header.VpcCChromaSubsampling(), ColourPrimaries: byte(color.ColorPrimaries),
		TransferCharacteristics: byte(color.TransferCharacteristics), MatrixCoefficients: byte(color.MatrixCoefficients),
	}
	if color.FullRangeFlag {
		record.VideoFullRangeFlag = 1
	}
	c.plan.Profile = describeVP9Profile(header)
	format.codec = fmt.Sprintf("vp09.%02d.%02d.%02d", record.Profile, record.Level, record.BitDepth)
	format.width, format.height = int(header.Width), int(header.Height)
	format.boxes = listDisplayBoxes(nil, findPixelAspectRatio(video, 0, 0))
	format.addTo = func(track *mp4.TrakBox) error {
		return track.SetVPxDescriptor("vp09", record, uint16(header.Width), uint16(header.Height))
	}
	return format, nil
}

func describeVP9Profile(header *vp9.Header) string {
	return fmt.Sprintf("profile %d with %d bits", header.Profile, header.BitDepth)
}

func (c vp9Codec) convertPacket(packet []byte, _ int64) (picture, error) {
	const superframeMask, superframeMarker = 0xE0, 0xC0
	header, err := vp9.ParseFrameHeader(packet)
	switch {
	case err != nil:
		return picture{}, newRefusal("the VP9 header is invalid: %w", err)
	case !header.ShowFrame && !header.ShowExistingFrame && packet[len(packet)-1]&superframeMask != superframeMarker:
		return picture{}, newRefusal("it shows no frame, which MP4 does not allow")
	case header.KeyFrame:
		err = c.plan.checkProfile(describeVP9Profile(header))
	}
	return picture{data: packet, isKeyframe: header.KeyFrame}, err
}

func (c vp9Codec) checkFrame(data []byte) error {
	video := c.source.Description.Video
	for _, frame := range container.SplitVP9Superframe(data) {
		width, height := container.ParseVP9InterFrameSize(frame)
		if header, err := vp9.ParseFrameHeader(frame); err == nil && header.KeyFrame {
			width, height = int(header.Width), int(header.Height)
			primaries, transfer, matrix := header.CICP()
			if err := checkColor(video, statedColor{primaries, transfer, matrix, header.ColorRange}); err != nil {
				return err
			}
		}
		if err := checkShape(video, width, height); err != nil {
			return err
		}
	}
	return nil
}

// setVP9Color returns a keyframe of profile 0 or 2, with the matrix of color if it states none.
func setVP9Color(keyframe []byte, color *statedColor) []byte {
	const colorSpaceOffset, colorSpaceShift = 4, 5
	header, err := vp9.ParseFrameHeader(keyframe)
	if err != nil || header.ColorSpace != vp9.CSUnknown || color.Matrix != colorBT601 {
		return keyframe
	}
	keyframe = slices.Clone(keyframe)
	keyframe[colorSpaceOffset] |= vp9.CSSMPTE170 << (colorSpaceShift - header.Profile/2) // Profile 2 states the bit depth first.
	return keyframe
}
