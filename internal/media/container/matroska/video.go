package matroska

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media/container"
)

const unknownDisplayUnit = 4

// applyCrop applies the PixelCrop elements of the Video element settings. The display size then refers to the cropped picture.
func applyCrop(video *probe.Video, settings element) {
	getPixels := func(id uint64) int { return int(uint16(settings.getInteger(id))) }
	crop := probe.Crop{
		Left: getPixels(idPixelCropLeft), Top: getPixels(idPixelCropTop),
		Right: getPixels(idPixelCropRight), Bottom: getPixels(idPixelCropBottom),
	}
	fullWidth, fullHeight := getPixels(idPixelWidth), getPixels(idPixelHeight)
	width, height := fullWidth-crop.Left-crop.Right, fullHeight-crop.Top-crop.Bottom
	isCroppedByCodec := width == video.Width && height == video.Height
	isFullSize := fullWidth == video.Width && fullHeight == video.Height
	if crop == (probe.Crop{}) || min(width, height) <= 0 || !isCroppedByCodec && !isFullSize {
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

// NewVideoExcerpt returns an excerpt that multiplexes packets from another container, with times in microseconds.
// samples is not empty.
func NewVideoExcerpt(codecID string, video *probe.Video, samples []container.Sample) *container.Excerpt {
	const trackNumber, trackTypeVideo = 1, 1
	size := append(
		buildElement(idPixelWidth, buildInteger(int64(video.Width))), buildElement(idPixelHeight, buildInteger(int64(video.Height)))...)
	entry := removeGeometry(slices.Concat(
		buildElement(idTrackNumber, buildInteger(trackNumber)), buildElement(idTrackType, buildInteger(trackTypeVideo)),
		buildElement(idCodecID, []byte(codecID)), buildElement(idVideo, size)))
	// ffmpeg discards negative timestamps.
	tickOffset := samples[0].PTS - time.Minute.Microseconds()
	return &container.Excerpt{
		Samples: samples, Timescale: container.Timescale(time.Second / time.Microsecond), TickOffset: tickOffset,
		Muxer: muxer{
			header: buildFileHeader(int64(time.Microsecond), entry), tickOffset: tickOffset, samples: samples,
			blockPrefix: append(buildVarint(trackNumber), make([]byte, blockTimestampBytes+flagsBytes)...),
		},
	}
}
