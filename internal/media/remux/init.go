package remux

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/media/h264"
)

// Code points of ITU-T H.273.
const (
	colorBT709       = 1
	colorUnspecified = 2
	colorBT601       = 6
	// colorSRGB is the highest code that checkPicture admits by name.
	colorSRGB = 13
)

const (
	// maxAspectError allows for a size such as 854x480, whose pixels are declared slightly narrow.
	maxAspectError      = 0.005
	maxPixelAspectRatio = 4
)

// buildInit returns the init segment and the codec string. It sets DisplaySPS if the SPS does not say how the encoded renditions
// interpret the pictures. Firefox reads that only from the SPS, and other players can prefer the boxes of the sample entry.
func (p *videoPlan) buildInit(video *media.Video, sps *avc.SPS) (data []byte, codec string, err error) {
	var boxes []mp4.Box
	color, aspect, spsUnit := findMissingColor(video, sps), findPixelAspectRatio(video, sps), p.ParameterSets[0]
	if color != nil {
		boxes = append(boxes, color)
	}
	if aspect != nil {
		boxes = append(boxes, aspect)
	}
	if len(boxes) > 0 {
		if spsUnit, err = h264.SetDisplayProperties(spsUnit, aspect, color); err != nil {
			return nil, "", err
		}
		p.DisplaySPS = spsUnit
	}
	clock := fmp4.Clock{
		Timescale: uint32(cmp.Or(p.Timescale, videoTimescale)), SampleDuration: 1, ReorderDelay: p.convertToSegmentTicks(p.DelayTicks),
	}
	return fmp4.BuildAVCInit(clock, spsUnit, p.ParameterSets[1:],
		fmp4.Display{Width: computeDisplayWidth(video), Matrix: buildRotationMatrix(video), EntryBoxes: boxes})
}

func isSquare(pixelAspectRatio float64) bool { return math.Abs(pixelAspectRatio-1) <= maxAspectError }

// computeDisplayWidth returns the width in square pixels, before any rotation.
func computeDisplayWidth(video *media.Video) int {
	if isSquare(video.PixelAspectRatio) {
		return video.Width
	}
	return int(math.Round(float64(video.Width) * video.PixelAspectRatio))
}

// findPixelAspectRatio returns nil if both the SPS and the container state square pixels.
func findPixelAspectRatio(video *media.Video, sps *avc.SPS) *mp4.PaspBox {
	vui := cmp.Or(sps.VUI, &avc.VUIParameters{})
	if isSquare(video.PixelAspectRatio) &&
		(vui.SampleAspectRatioHeight == 0 || isSquare(float64(vui.SampleAspectRatioWidth)/float64(vui.SampleAspectRatioHeight))) {
		return nil
	}
	// Some denominator up to 1/tolerance is this close to a whole numerator.
	const tolerance = 0.001
	for denominator := 1.0; ; denominator++ {
		if numerator := denominator * video.PixelAspectRatio; math.Abs(numerator-math.Round(numerator)) <= tolerance {
			return &mp4.PaspBox{HSpacing: uint32(math.Round(numerator)), VSpacing: uint32(denominator)}
		}
	}
}

// buildRotationMatrix returns the matrix of a tkhd box, which displays the point (x, y) at (a*x + c*y + tx, b*x + d*y + ty).
func buildRotationMatrix(video *media.Video) [9]int32 {
	const a, b, c, d, tx, ty, one = 0, 1, 3, 4, 6, 7, 1 << 16
	horizontal, vertical, width, height := a, d, int32(computeDisplayWidth(video)), int32(video.Height)
	if video.IsTransposed {
		horizontal, vertical, width, height = c, b, height, width
	}
	matrix := [9]int32{8: 1 << 30}
	if matrix[horizontal] = one; video.IsFlippedHorizontally {
		matrix[horizontal], matrix[tx] = -one, width*one
	}
	if matrix[vertical] = one; video.IsFlippedVertically {
		matrix[vertical], matrix[ty] = -one, height*one
	}
	return matrix
}

// findMissingColor returns nil if the SPS has a colour description, or browsers guess the right one: limited-range BT.709.
func findMissingColor(video *media.Video, sps *avc.SPS) *mp4.ColrBox {
	color := &mp4.ColrBox{
		ColorType: mp4.ColorTypeOnScreenColors, ColorPrimaries: colorBT709, TransferCharacteristics: colorBT709,
		MatrixCoefficients: colorBT709, FullRangeFlag: video.IsFullRange,
	}
	if video.GetSDRMatrix() != "bt709" {
		color.MatrixCoefficients = colorBT601
	}
	vui := cmp.Or(sps.VUI, &avc.VUIParameters{})
	// Chromium ignores a description that leaves any of its three properties unspecified. ffmpeg treats reserved codes so.
	codes := []uint{vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients}
	isDescribed := vui.ColourDescriptionFlag && !slices.Contains(codes, colorUnspecified) && slices.Max(codes) <= colorSRGB
	if isDescribed || color.MatrixCoefficients == colorBT709 && !color.FullRangeFlag {
		return nil
	}
	return color
}

// applyDisplaySPS returns packet, with DisplaySPS instead of each repetition of the source's SPS.
func (p *videoPlan) applyDisplaySPS(packet []byte) []byte {
	if p.DisplaySPS == nil {
		return packet
	}
	units := slices.Collect(h264.ListUnits(packet, h264.LengthSize))
	for index, unit := range units {
		if bytes.Equal(h264.TrimPadding(unit), p.ParameterSets[0]) {
			units[index] = p.DisplaySPS
			packet = h264.JoinUnits(units)
		}
	}
	return packet
}
