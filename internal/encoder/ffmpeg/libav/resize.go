//go:build libav

package libav

// #include "shim.h"
import "C"

import (
	"fmt"
	"unsafe"

	"github.com/dimora/playhead/internal/media/resize"
)

// frameResizer applies resident.Video.OutputSize to 4:2:0 frames of one even size.
type frameResizer struct {
	source, output resize.Size
	luma, chroma   *resize.Resizer
	consumeFrame   func(*C.AVFrame) error
	// resized is the result for previous.
	previous, resized heldFrame
}

func (r *frameResizer) resizeFrame(frame *C.AVFrame) error {
	if r.previous.sharesPicture(frame) {
		r.resized.frame.pts = frame.pts
		return r.consumeFrame(r.resized.frame)
	}
	r.close()
	if source := (resize.Size{Width: int(frame.width), Height: int(frame.height)}); source != r.source {
		if !resize.IsSupported(source, r.output) {
			return fmt.Errorf("cannot resize a frame from %v to %v", source, r.output)
		}
		r.source, r.luma = source, resize.New(source, r.output, 0.5)
		r.chroma = resize.New(source.GetChromaSize(), r.output.GetChromaSize(), 0.25)
	}
	resized := C.av_frame_alloc()
	defer C.av_frame_free(&resized)
	resized.width, resized.height, resized.format = C.int(r.output.Width), C.int(r.output.Height), frame.format
	if err := convertError(min(C.av_frame_get_buffer(resized, 0), C.av_frame_copy_props(resized, frame))); err != nil {
		return err
	}
	for plane, resizer := range [...]*resize.Resizer{r.luma, r.chroma, r.chroma} {
		resizer.ResizePlane(newRowAccessor(resized, plane), newRowAccessor(frame, plane))
	}
	r.previous.replace(frame)
	r.resized.replace(resized)
	return r.consumeFrame(resized)
}

func (r *frameResizer) close() {
	r.previous.replace(nil)
	r.resized.replace(nil)
}

// newRowAccessor returns a function that returns a row of one plane of a 4:2:0 frame. The stride can be negative.
func newRowAccessor(frame *C.AVFrame, plane int) func(index int) []byte {
	firstRow, stride, width := unsafe.Pointer(frame.data[plane]), int(frame.linesize[plane]), frame.width>>min(plane, 1)
	return func(index int) []byte { return unsafe.Slice((*byte)(unsafe.Add(firstRow, index*stride)), width) }
}
