package h264

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"
)

// bitCopier writes the syntax elements that it reads.
type bitCopier struct {
	reader *bits.EBSPReader
	writer *bits.EBSPWriter
}

func (c bitCopier) copyBits(count int) uint {
	value := c.reader.Read(count)
	c.writer.Write(value, count)
	return value
}

// copyCodes copies count Exp-Golomb codes, and returns the last.
func (c bitCopier) copyCodes(count uint) (value uint) {
	for ; count > 0 && c.reader.AccError() == nil; count-- {
		value = c.reader.ReadExpGolomb()
		c.writer.WriteExpGolomb(value)
	}
	return value
}

// copyUpToVUI copies what precedes vui_parameters_present_flag in an SPS of progressive 4:2:0 video.
func (c bitCopier) copyUpToVUI() {
	const profileHigh, scalingListCount = 100, 8
	profile := c.copyBits(32) >> 16 & 0xff
	if c.copyCodes(1); profile >= profileHigh {
		c.copyCodes(3)
		for list := range scalingListCount * (c.copyBits(2) & 1) {
			// A list of 16 or 64 differences ends early at a scale of 0.
			for count, scale := c.copyBits(1)*16<<(list/6*2), uint8(8); count > 0 && scale != 0; count-- {
				if code := c.copyCodes(1); code%2 == 1 {
					scale += uint8(code/2 + 1)
				} else {
					scale -= uint8(code / 2)
				}
			}
		}
	}
	switch orderType := c.copyCodes(2); orderType {
	case 0:
		c.copyCodes(1)
	case 1:
		c.copyBits(1)
		c.copyCodes(c.copyCodes(3))
	}
	c.copyCodes(1)
	c.copyBits(1)
	c.copyCodes(2)                       // The size.
	c.copyCodes(4 * (c.copyBits(3) & 1)) // The crop.
}

// SetDisplayProperties returns an SPS of progressive 4:2:0 video whose VUI states the values of those boxes that are not nil.
func SetDisplayProperties(sps []byte, aspect *mp4.PaspBox, color *mp4.ColrBox) ([]byte, error) {
	emptyVUI := []byte{0, 0x40} // Nine flags that are not set, and the stop bit.
	return rewriteVUI(sps, bitCopier.copyUpToVUI, emptyVUI, aspect, color)
}

// rewriteVUI changes the first fields of the VUI, which H.264 and HEVC share. emptyVUI is the rest of an SPS without fields.
func rewriteVUI(
	sps []byte, copyUpToVUI func(bitCopier), emptyVUI []byte, aspect *mp4.PaspBox, color *mp4.ColrBox,
) ([]byte, error) {
	const extendedAspectRatio, unspecifiedFormat = 255, 5
	var output bytes.Buffer
	copier := bitCopier{bits.NewEBSPReader(bytes.NewReader(TrimPadding(sps))), bits.NewEBSPWriter(&output)}
	copyUpToVUI(copier)
	if hasVUI := copier.reader.ReadFlag(); !hasVUI && copier.reader.AccError() == nil {
		copier.reader = bits.NewEBSPReader(bytes.NewReader(emptyVUI))
	}
	writer, discarder := copier.writer, bitCopier{copier.reader, bits.NewEBSPWriter(io.Discard)}
	writer.Write(1, 1)
	field := copier
	if aspect != nil {
		writer.Write(1<<8|extendedAspectRatio, 9)
		writer.Write(uint(aspect.HSpacing<<16|aspect.VSpacing), 32)
		field = discarder
	}
	if field.copyBits(1) == 1 && field.copyBits(8) == extendedAspectRatio {
		field.copyBits(32)
	}
	copier.copyBits(int(copier.copyBits(1))) // The overscan information.
	if field = copier; color != nil {
		writer.Write(1<<5|unspecifiedFormat<<2|map[bool]uint{true: 2}[color.FullRangeFlag]|1, 6)
		writer.Write(uint(color.ColorPrimaries)<<16|uint(color.TransferCharacteristics)<<8|uint(color.MatrixCoefficients), 24)
		field = discarder
	}
	if field.copyBits(1) == 1 && field.copyBits(5)&1 == 1 {
		field.copyBits(24)
	}
	for {
		if hasMore, err := copier.reader.MoreRbspData(); cmp.Or(err, copier.reader.AccError()) != nil {
			return nil, fmt.Errorf("copy the SPS: %w", cmp.Or(err, copier.reader.AccError()))
		} else if !hasMore {
			writer.WriteRbspTrailingBits()
			return output.Bytes(), nil
		}
		copier.copyBits(1)
	}
}
