package remux

import (
	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
)

// Code points of ITU-T H.273.
const (
	colorBT709       = 1
	colorUnspecified = 2
	colorBT601       = 6
)

// listDisplayBoxes returns what the sample entry must add to the SPS, so that players show what an encoded rendition shows.
func listDisplayBoxes(video *probe.Video, sps *avc.SPS) (boxes []mp4.Box) {
	color := &mp4.ColrBox{
		ColorType: mp4.ColorTypeOnScreenColors, ColorPrimaries: colorBT709, TransferCharacteristics: colorBT709,
		MatrixCoefficients: colorBT709, FullRangeFlag: video.IsFullRange,
	}
	if video.GetSDRMatrix() != "bt709" {
		color.MatrixCoefficients = colorBT601
	}
	// Without a description, Chromium assumes limited-range BT.709 at every picture size.
	hasMatrix := sps.VUI != nil && sps.VUI.ColourDescriptionFlag && sps.VUI.MatrixCoefficients != colorUnspecified
	if !hasMatrix && (color.MatrixCoefficients != colorBT709 || color.FullRangeFlag) {
		boxes = append(boxes, color)
	}
	return boxes
}
