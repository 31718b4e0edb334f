package mp4

import (
	"math"

	"github.com/dimora/playhead/internal/media"
)

// findVisualEntry returns the first sample entry of a trak box, or nil unless that is a video track.
func findVisualEntry(track box) box {
	if track.findBox("mdia", "hdlr").getWord(2) == box("vide").getWord(0) {
		for _, entry := range track.findBox("mdia", "minf", "stbl", "stsd").skipBytes(2 * wordBytes).listAllChildren() {
			return entry
		}
	}
	return nil
}

// hideApertures records Patches that disable the clap boxes, which only ffmpeg 7.1 and later would apply.
// The payload of the moov box lies at payloadOffset.
func (t *Tables) hideApertures(payloadOffset int64) {
	for track := range t.movie.listChildren("trak") {
		if aperture := findVisualEntry(track).skipBytes(visualEntryBytes).findBox("clap"); aperture != nil {
			typeOffset := payloadOffset + int64(cap(t.movie)-cap(aperture)) - wordBytes
			t.Patches = append(t.Patches, Patch{Offset: typeOffset, Data: []byte("free")})
		}
	}
}

// ApplyAperture crops video to the clean aperture of its sample entry, if that lies within the decoded picture.
func (t *Tables) ApplyAperture(video *media.Video) {
	for track := range t.movie.listChildren("trak") {
		if track.findBox("tkhd").getWordAfterTimes() == video.ID {
			applyAperture(video, track)
		}
	}
}

func applyAperture(video *media.Video, track box) {
	const sizeWord = 6
	entry := findVisualEntry(track)
	children := entry.skipBytes(visualEntryBytes)
	aperture := children.findBox("clap")
	// The fractions are the width, the height, and the horizontal and vertical distance between the centres.
	var fractions [4]float64
	for index := range int64(len(fractions)) {
		if aperture.getWord(2*index+1) == 0 {
			return
		}
		fractions[index] = float64(int32(aperture.getWord(2*index))) / float64(aperture.getWord(2*index+1))
	}
	width, height := int(math.Round(fractions[0])), int(math.Round(fractions[1]))
	left, top := int(float64(video.Width-width)/2+fractions[2]), int(float64(video.Height-height)/2+fractions[3])
	crop := media.Crop{Left: left, Top: top, Right: video.Width - width - left, Bottom: video.Height - height - top}
	if entry.getWord(sizeWord) != int64(video.Width<<16|video.Height) || crop == (media.Crop{}) ||
		min(width-1, height-1, crop.Left, crop.Top, crop.Right, crop.Bottom) < 0 {
		return
	}
	// Without a pasp box, ffmpeg derives the ratio from the displayed size in the track header and the uncropped picture.
	header := track.findBox("tkhd")
	displayedSize := header.skipBytes(max(len(header)-2*wordBytes, 0))
	isUnscaled := displayedSize.getWord(0)>>16 == int64(width) && displayedSize.getWord(1)>>16 == int64(height)
	if isUnscaled && children.findBox("pasp") == nil {
		video.PixelAspectRatio = 1
	}
	video.Width, video.Height, video.Crop = width, height, crop
}
