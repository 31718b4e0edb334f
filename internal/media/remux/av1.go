package remux

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"

	"github.com/Eyevinn/mp4ff/av1"
	"github.com/Eyevinn/mp4ff/mp4"
)

// av1Codec implements videoCodec. A segment starts with a sequence header.
type av1Codec struct {
	plan   *videoPlan
	source *Source
	// sequence is the payload of the latest sequence header, for which headers parses frames. Both can be nil.
	sequence []byte
	headers  *av1.FrameHeaderDecoder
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
func (c *av1Codec) configure([]byte) (format videoFormat, _ error) {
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
	unit.Header.HasSizeField, unit.Payload = true, setSequenceColor(unit.Payload, c.plan.Color)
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

func (c *av1Codec) convertPacket(packet []byte, _ int64) (picture, error) {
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

func (c *av1Codec) checkFrame(data []byte) error {
	video := c.source.Description.Video
	units, _ := av1.SplitOBUs(data) // convertPacket has parsed it, and its sequence header.
	if header, unit, _ := findSequenceHeader(data); header != nil {
		if header.MonoChrome {
			return newRefusal("the video is monochrome")
		} else if err := checkColor(video, getAV1Color(header)); err != nil {
			return err
		} else if !bytes.Equal(unit.Payload, c.sequence) {
			c.sequence = unit.Payload
			c.headers, _ = av1.NewFrameHeaderDecoder(header)
		}
	}
	for _, unit := range units {
		if c.headers == nil || unit.Header.Type != av1.OBUFrame && unit.Header.Type != av1.OBUFrameHeader {
			continue
		}
		// An error is no evidence of damage, because the library only approximates the references of a frame.
		if frame, err := c.headers.ParseFrameHeader(unit.Header.TemporalID, unit.Header.SpatialID, unit.Payload); err == nil {
			if err := checkShape(video, int(frame.UpscaledWidth), int(frame.FrameHeight)); err != nil {
				return err
			}
		}
	}
	return nil
}

func getAV1Color(header *av1.SequenceHeader) statedColor {
	return statedColor{header.ColorPrimaries, header.TransferCharacteristics, header.MatrixCoefficients, header.ColorRange}
}

// setAV1Color returns a temporal unit with the result of setSequenceColor.
func setAV1Color(packet []byte, color *statedColor) (changed []byte) {
	if header, _, _ := findSequenceHeader(packet); header == nil || getAV1Color(header).isDescribed() {
		return packet
	}
	units, _ := av1.SplitOBUs(packet)
	for _, unit := range units {
		if unit.Header.Type == av1.OBUSequenceHeader {
			unit.Payload = setSequenceColor(unit.Payload, color)
		}
		changed = append(changed, unit.Encode()...)
	}
	return changed
}

// setSequenceColor returns the payload of a sequence header of 4:2:0 video, with color unless that is nil or it has its own.
func setSequenceColor(payload []byte, color *statedColor) []byte {
	// The description precedes the range, the chroma position, two flags and the trailing bits (section 5.5 of the specification).
	const followingBits, descriptionBits = 6, 25
	header, err := av1.ParseSequenceHeader(payload)
	if color == nil || err != nil || header.MonoChrome || getAV1Color(header).isDescribed() {
		return payload
	}
	encodeDescription := func(color statedColor) *big.Int {
		return new(big.Int).SetBytes([]byte{1, color.Primaries, color.Transfer, color.Matrix})
	}
	head := new(big.Int).SetBytes(append([]byte{1}, payload...)) // The first byte keeps leading zeros.
	splitBits := func(count uint) (low *big.Int) {
		head, low = head.DivMod(head, new(big.Int).Lsh(big.NewInt(1), count), new(big.Int))
		return low
	}
	tailBits := head.TrailingZeroBits() + followingBits
	tail, stated := splitBits(tailBits), splitBits(descriptionBits)
	if stated.Cmp(encodeDescription(getAV1Color(header))) != 0 { // Only the last bit is a part of the description.
		head.Lsh(head, descriptionBits).Or(head, stated).Rsh(head, 1)
	}
	return head.Lsh(head, descriptionBits).Or(head, encodeDescription(*color)).Lsh(head, tailBits).Or(head, tail).Bytes()[1:]
}
