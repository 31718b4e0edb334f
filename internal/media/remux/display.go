package remux

import (
	"bytes"
	"math"
	"slices"

	"github.com/Eyevinn/mp4ff/hevc"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/h264"
)

// maxShapeError allows for an encoder that scales both dimensions, and rounds each.
const maxShapeError = 0.015

// statedColor is the colour description of a bitstream, in the code points of ITU-T H.273. Its JSON form is stored.
type statedColor struct {
	Primaries, Transfer, Matrix byte
	IsFullRange                 bool
}

// The code points of playablePrimaries and playableTransfers.
var (
	playablePrimaryCodes  = []byte{0, colorBT709, colorUnspecified, colorBT470BG, colorBT601}
	playableTransferCodes = append([]byte{colorBT470M, colorSRGB}, playablePrimaryCodes...)
)

func (c statedColor) isDescribed() bool {
	return isColorDescribed(uint(c.Primaries), uint(c.Transfer), uint(c.Matrix))
}

// checkColor fails unless a keyframe that states frame has the colours of the init segment, which Chromium prefers.
func checkColor(video *media.Video, frame statedColor) error {
	expected := describeColor(video)
	if frame.Matrix == colorBT470BG {
		frame.Matrix = colorBT601
	}
	if frame.Matrix != colorUnspecified && frame.Matrix != 0 && uint16(frame.Matrix) != expected.MatrixCoefficients ||
		frame.IsFullRange != expected.FullRangeFlag ||
		!slices.Contains(playablePrimaryCodes, frame.Primaries) || !slices.Contains(playableTransferCodes, frame.Transfer) {
		return newRefusal("the colours change to %+v", frame)
	}
	return nil
}

// checkShape fails if a frame has another aspect ratio than the init segment, to which Chromium stretches it. It accepts zeros.
func checkShape(video *media.Video, width, height int) error {
	if width > 0 && math.Abs(float64(width*video.Height)/float64(height*video.Width)-1) > maxShapeError {
		return newRefusal("the picture changes its shape from %dx%d to %dx%d", video.Width, video.Height, width, height)
	}
	return nil
}

// selectColor returns videoPlan.Color. Firefox takes a bitstream without a description for limited-range BT.709.
func (p *videoPlan) selectColor(source *Source) *statedColor {
	color := findMissingColor(source.Description.Video, 0)
	if source.StoredPlan != nil {
		return source.StoredPlan.Video.Color // The segments of a version keep their bytes.
	} else if color == nil || p.Codec == "" {
		return nil
	}
	return &statedColor{
		byte(color.ColorPrimaries), byte(color.TransferCharacteristics), byte(color.MatrixCoefficients), color.FullRangeFlag,
	}
}

// applyDisplayProperties returns the data of current, with DisplaySPS and Color in its headers.
func (p *videoPlan) applyDisplayProperties(current picture) []byte {
	switch {
	case p.DisplaySPS != nil:
		return p.applyDisplaySPS(current.data)
	case p.Color != nil && p.Codec == "vp9" && current.isKeyframe:
		return setVP9Color(current.data, p.Color)
	case p.Color != nil && p.Codec == "av1":
		return setAV1Color(current.data, p.Color)
	default:
		return current.data
	}
}

// applyDisplaySPS returns packet, with DisplaySPS instead of each repetition of the source's SPS.
func (p *videoPlan) applyDisplaySPS(packet []byte) []byte {
	units := slices.Collect(h264.ListUnits(packet, h264.LengthSize))
	for index, unit := range units {
		if p.Codec == "hevc" && hevc.GetNaluType(unit[0]) == hevc.NALU_SPS ||
			p.Codec == "" && bytes.Equal(h264.TrimPadding(unit), p.ParameterSets[0]) {
			units[index] = p.DisplaySPS
			packet = h264.JoinUnits(units)
		}
	}
	return packet
}
