package remux

import (
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/av1"
	"github.com/Eyevinn/mp4ff/mp4"
)

// av1Codec implements videoCodec. A segment starts with a sequence header, and players follow a change of the size.
type av1Codec struct {
	plan   *videoPlan
	source *Source
}

// findSequenceHeader returns the sequence header in a temporal unit and its OBU, or nil.
func findSequenceHeader(packet []byte) (_ *av1.SequenceHeader, unit av1.OBU, _ error) {
	units, err := av1.SplitOBUs(packet)
	index := slices.IndexFunc(units, func(unit av1.OBU) bool { return unit.Header.Type == av1.OBUSequenceHeader })
	var header *av1.SequenceHeader
	if index >= 0 {
		unit = units[index]
		header, err = av1.ParseSequenceHeader(unit.Payload)
	}
	if err != nil {
		return nil, unit, newRefusal("the AV1 packet is invalid: %w", err)
	}
	return header, unit, nil
}

// configure ignores the record, because an encoder can change the sequence header after a muxer has written that.
func (c av1Codec) configure([]byte) (format videoFormat, _ error) {
	packet, err := c.source.readFirstVideoPacket()
	if err != nil {
		return format, err
	}
	header, unit, err := findSequenceHeader(packet)
	if err != nil {
		return format, err
	} else if header == nil {
		return format, newRefusal("the first packet has no AV1 sequence header")
	}
	unit.Header.HasSizeField = true
	video, record := c.source.Description.Video, av1.CodecConfRecFromSequenceHeader(header, unit.Encode())
	c.plan.Profile = describeAV1Profile(header)
	format.codec, format.width, format.height = record.CodecString("av01"), int(header.Width()), int(header.Height())
	format.boxes = listDisplayBoxes(
		findMissingColor(video, uint(header.ColorPrimaries), uint(header.TransferCharacteristics), uint(header.MatrixCoefficients)),
		findPixelAspectRatio(video, 0, 0))
	format.addTo = func(track *mp4.TrakBox) error {
		return track.SetAV1Descriptor("av01", &mp4.Av1CBox{CodecConfRec: record}, uint16(header.Width()), uint16(header.Height()))
	}
	return format, nil
}

func describeAV1Profile(header *av1.SequenceHeader) string {
	return fmt.Sprintf("profile %d with %d bits and transfer %d", header.SeqProfile, header.BitDepth, header.TransferCharacteristics)
}

func (c av1Codec) convertPacket(packet []byte, _ int64) (picture, error) {
	header, _, err := findSequenceHeader(packet)
	if header == nil {
		return picture{data: packet}, err
	}
	// A delayed random access point has a hidden keyframe, which frames of the previous GOP follow.
	units, _ := av1.SplitOBUs(packet)
	var first av1.FrameInfo
	if index := slices.IndexFunc(units, func(unit av1.OBU) bool {
		return unit.Header.Type == av1.OBUFrame || unit.Header.Type == av1.OBUFrameHeader
	}); index >= 0 {
		first, err = av1.ParseFrameHeaderStart(units[index].Payload, header)
	}
	isKeyframe := err == nil && !first.ShowExistingFrame && first.FrameType == av1.FrameTypeKey && first.ShowFrame
	return picture{data: packet, isKeyframe: isKeyframe}, c.plan.checkProfile(describeAV1Profile(header))
}
