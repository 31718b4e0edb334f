package matroska

import (
	"cmp"

	"github.com/dimora/playhead/internal/media"
)

const unknownDisplayUnit = 4

// applyCrop applies the PixelCrop elements of the Video element settings. The display size then refers to the cropped picture.
func applyCrop(video *media.Video, settings element) {
	getPixels := func(id uint64) int { return int(uint16(settings.getInteger(id))) }
	crop := media.Crop{
		Left: getPixels(idPixelCropLeft), Top: getPixels(idPixelCropTop),
		Right: getPixels(idPixelCropRight), Bottom: getPixels(idPixelCropBottom),
	}
	fullWidth, fullHeight := getPixels(idPixelWidth), getPixels(idPixelHeight)
	width, height := fullWidth-crop.Left-crop.Right, fullHeight-crop.Top-crop.Bottom
	isCroppedByCodec := width == video.Width && height == video.Height
	isFullSize := fullWidth == video.Width && fullHeight == video.Height
	if crop == (media.Crop{}) || min(width, height) <= 0 || !isCroppedByCodec && !isFullSize {
		return
	}
	displayWidth, displayHeight := cmp.Or(getPixels(idDisplayWidth), width), cmp.Or(getPixels(idDisplayHeight), height)
	// mkvmerge and mkvpropedit leave the display size as it was unless they are given a new one.
	describesFullPicture := displayWidth*fullHeight == displayHeight*fullWidth || displayHeight == fullHeight && height < fullHeight
	if settings.getInteger(idDisplayUnit) != unknownDisplayUnit {
		if video.PixelAspectRatio = float64(displayWidth*height) / float64(displayHeight*width); describesFullPicture {
			video.PixelAspectRatio = float64(displayWidth*fullHeight) / float64(displayHeight*fullWidth)
		}
	}
	if !isCroppedByCodec {
		video.Width, video.Height, video.Crop = width, height, crop
	}
}

// removeGeometry returns a TrackEntry with which every version of ffmpeg yields frames as the bitstream describes them.
func removeGeometry(entry element) element {
	settings := entry.findChild(idVideo).removeChildren(
		idPixelCropLeft, idPixelCropTop, idPixelCropRight, idPixelCropBottom, idDisplayWidth, idDisplayHeight, idDisplayUnit)
	settings = append(settings, buildElement(idDisplayUnit, buildInteger(unknownDisplayUnit))...)
	return append(entry.removeChildren(idVideo), buildElement(idVideo, settings)...)
}
