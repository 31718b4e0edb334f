package transcode

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"io"
)

const jpegQuality = 80

// emitImage emits the JPEG file for Job.ImageFrame. output holds the planes of that frame, or nothing if the input starts late.
func (j *Job) emitImage(output io.Reader, damage *damageMonitor, formats *formatMonitor) error {
	track := j.getTrackInfo()
	frame := image.NewYCbCr(image.Rect(0, 0, track.Width, track.Height), image.YCbCrSubsampleRatio420)
	var readErr error
	for _, plane := range [][]byte{frame.Y, frame.Cb, frame.Cr} {
		if _, err := io.ReadFull(output, plane); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			readErr = fmt.Errorf("%w: frame %d is missing", ErrWrongFrames, *j.ImageFrame)
		} else if err != nil {
			return err
		}
	}
	if err := cmp.Or(formats.checkFrames(*j.ImageFrame+1), damage.checkSegment(j.Segments.Start), readErr); err != nil {
		return err
	}
	convertToJFIF(frame)
	var file bytes.Buffer
	if err := jpeg.Encode(&file, frame, &jpeg.Options{Quality: jpegQuality}); err != nil {
		return err
	}
	return j.EmitNextSegment(file.Bytes())
}

// convertToJFIF converts a frame of even size from limited-range BT.709 to full-range BT.601.
func convertToJFIF(frame *image.YCbCr) {
	quantize := func(value float32) uint8 { return uint8(min(max(value+0.5, 0), 255)) }
	for offset := range frame.Cb {
		blue, red := (float32(frame.Cb[offset])-128)*255/224, (float32(frame.Cr[offset])-128)*255/224
		frame.Cb[offset], frame.Cr[offset] = quantize(128+0.98985*blue-0.11065*red), quantize(128-0.07245*blue+0.98340*red)
		first := 2 * (offset/frame.CStride*frame.YStride + offset%frame.CStride)
		for _, index := range [...]int{first, first + 1, first + frame.YStride, first + frame.YStride + 1} {
			frame.Y[index] = quantize((float32(frame.Y[index])-16)*255/219 + 0.10158*blue + 0.19608*red)
		}
	}
}
