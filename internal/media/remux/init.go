package remux

import (
	"cmp"
	"math"
	"slices"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/fmp4"
)

// Code points of ITU-T H.273.
const (
	colorBT709       = 1
	colorUnspecified = 2
	colorBT470M      = 4
	colorBT470BG     = 5
	colorBT601       = 6
	// colorSRGB is the highest code that checkPicture admits by name.
	colorSRGB = 13
)

const (
	// maxAspectError allows for a size such as 854x480, whose pixels are declared slightly narrow.
	maxAspectError      = 0.005
	maxPixelAspectRatio = 4
)

func (p *videoPlan) buildInit(video *media.Video, format videoFormat) ([]byte, error) {
	clock := fmp4.Clock{
		Timescale: uint32(cmp.Or(p.Timescale, videoTimescale)), SampleDuration: 1, ReorderDelay: p.convertToSegmentTicks(p.DelayTicks),
	}
	return fmp4.BuildInit(clock, format.addTo,
		fmp4.Display{Width: computeDisplayWidth(video), Matrix: buildRotationMatrix(video), EntryBoxes: format.boxes})
}

// listDisplayBoxes omits the arguments that are nil.
func listDisplayBoxes(color *mp4.ColrBox, aspect *mp4.PaspBox) (boxes []mp4.Box) {
	if color != nil {
		boxes = append(boxes, color)
	}
	if aspect != nil {
		boxes = append(boxes, aspect)
	}
	return boxes
}

func isSquare(pixelAspectRatio float64) bool { return math.Abs(pixelAspectRatio-1) <= maxAspectError }

// computeDisplayWidth returns the width in square pixels, before any rotation.
func computeDisplayWidth(video *media.Video) int {
	if isSquare(video.PixelAspectRatio) {
		return video.Width
	}
	return int(math.Round(float64(video.Width) * video.PixelAspectRatio))
}

// statesPixelAspectRatio reports whether a player that ignores the container gets the ratio of video. 0:0 counts as square.
func statesPixelAspectRatio(video *media.Video, statedWidth, statedHeight uint) bool {
	return isSquare(float64(max(statedWidth, 1)) / float64(max(statedHeight, 1)) / video.PixelAspectRatio)
}

// findPixelAspectRatio returns nil if the container has square pixels, and the bitstream states those or 0:0.
func findPixelAspectRatio(video *media.Video, statedWidth, statedHeight uint) *mp4.PaspBox {
	if isSquare(video.PixelAspectRatio) && (statedHeight == 0 || isSquare(float64(statedWidth)/float64(statedHeight))) {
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

// describeColor returns the colours with which the encoded renditions interpret video.
func describeColor(video *media.Video) *mp4.ColrBox {
	color := &mp4.ColrBox{
		ColorType: mp4.ColorTypeOnScreenColors, ColorPrimaries: colorBT709, TransferCharacteristics: colorBT709,
		MatrixCoefficients: colorBT709, FullRangeFlag: video.IsFullRange,
	}
	if video.GetSDRMatrix() != "bt709" {
		color.MatrixCoefficients = colorBT601
	}
	return color
}

// findMissingColor returns nil if the bitstream describes the colours, or browsers guess the right ones: limited-range BT.709.
// statedCodes holds its primaries, transfer and matrix, or zeros.
func findMissingColor(video *media.Video, statedCodes ...uint) *mp4.ColrBox {
	color := describeColor(video)
	if !isColorDescribed(statedCodes...) && (color.MatrixCoefficients != colorBT709 || color.FullRangeFlag) {
		return color
	}
	return nil
}

// isColorDescribed is false if any of statedCodes is unspecified: Chromium then ignores all. ffmpeg treats reserved codes so.
func isColorDescribed(statedCodes ...uint) bool {
	return slices.Max(statedCodes) > 0 && !slices.Contains(statedCodes, colorUnspecified) && slices.Max(statedCodes) <= colorSRGB
}
