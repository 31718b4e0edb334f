package probe

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// maxMXFHeaderBytes covers a run-in and the header metadata.
const maxMXFHeaderBytes = 1 << 20

// mxfSetKeyPrefix is followed by two bytes of the type of a metadata set, its length and its properties (SMPTE 377-1).
var mxfSetKeyPrefix = []byte{0x06, 0x0E, 0x2B, 0x34, 0x02, 0x53, 0x01, 0x01, 0x0D, 0x01, 0x01, 0x01, 0x01, 0x01}

// Local tags of a picture descriptor. The sampled rectangle lies in the stored one, and the display rectangle in the sampled one.
const (
	tagStoredHeight, tagStoredWidth                                         = 0x3202, 0x3203
	tagSampledHeight, tagSampledWidth, tagSampledXOffset, tagSampledYOffset = 0x3204, 0x3205, 0x3206, 0x3207
	tagDisplayHeight, tagDisplayWidth, tagDisplayXOffset, tagDisplayYOffset = 0x3208, 0x3209, 0x320A, 0x320B
	tagFrameLayout                                                          = 0x320C
	// With these frame layouts, heights count the lines of one field.
	separateFields, segmentedFrame = 1, 4
)

// applyDisplayRectangle crops MXF video as its descriptor states. ffmpeg ignores that, and so shows the blanking lines of IMX.
func applyDisplayRectangle(source *io.SectionReader, description *media.Description) error {
	// ffmpeg's muxer declares blanking lines for any video of 512 or 608 lines. Digitized tape has no square pixels.
	video := description.Video
	if description.Format != "mxf" || video == nil || video.PixelAspectRatio == 1 && (video.Height == 512 || video.Height == 608) {
		return nil
	}
	header, err := container.NewReader(source).ReadAtMost(0, maxMXFHeaderBytes)
	if err != nil {
		return err
	}
	for _, set := range bytes.Split(header, mxfSetKeyPrefix)[1:] {
		if crop, isMatch := findDisplayCrop(parseIntegerProperties(set), video.Width, video.Height); isMatch {
			if width, height := video.Width-crop.Left-crop.Right, video.Height-crop.Top-crop.Bottom; crop != (media.Crop{}) {
				// The aspect ratio of the descriptor is that of the display rectangle.
				video.PixelAspectRatio = video.ComputeAspectRatio() * float64(height) / float64(width)
				video.Width, video.Height, video.Crop = width, height, crop
			}
			break
		}
	}
	return nil
}

// parseIntegerProperties returns the properties of at most four bytes by their tags. set follows mxfSetKeyPrefix.
func parseIntegerProperties(set []byte) map[uint16]int {
	const lengthOffset, longLengthFlag, propertyHeaderBytes = 2, 0x80, 4
	properties := map[uint16]int{}
	if len(set) <= lengthOffset {
		return properties
	}
	offset := lengthOffset + 1 + max(int(set[lengthOffset])-longLengthFlag, 0)
	for offset+propertyHeaderBytes <= len(set) {
		tag, size := binary.BigEndian.Uint16(set[offset:]), int(binary.BigEndian.Uint16(set[offset+2:]))
		if _, isSet := properties[tag]; !isSet && size <= 4 && offset+propertyHeaderBytes+size <= len(set) {
			properties[tag] = int(int32(container.ParseUint(set[offset+propertyHeaderBytes:][:size])))
		}
		offset += propertyHeaderBytes + size
	}
	return properties
}

// findDisplayCrop reports whether properties describe a display rectangle within decoded frames of width by height.
func findDisplayCrop(properties map[uint16]int, width, height int) (crop media.Crop, isMatch bool) {
	fieldCount := 1
	if layout := properties[tagFrameLayout]; layout == separateFields || layout == segmentedFrame {
		fieldCount = 2
	}
	crop.Left, crop.Top = properties[tagDisplayXOffset], properties[tagDisplayYOffset]*fieldCount
	if properties[tagStoredWidth] == width && properties[tagStoredHeight]*fieldCount == height {
		crop.Left, crop.Top = crop.Left+properties[tagSampledXOffset], crop.Top+properties[tagSampledYOffset]*fieldCount
	} else if properties[tagSampledWidth] != width || properties[tagSampledHeight]*fieldCount != height {
		return crop, false
	}
	displayWidth, displayHeight := properties[tagDisplayWidth], properties[tagDisplayHeight]*fieldCount
	crop.Right, crop.Bottom = width-displayWidth-crop.Left, height-displayHeight-crop.Top
	// Some muxers state the height of a field for a frame.
	return crop, min(crop.Left, crop.Top, crop.Right, crop.Bottom) >= 0 && 2*displayWidth > width && 2*displayHeight > height
}
