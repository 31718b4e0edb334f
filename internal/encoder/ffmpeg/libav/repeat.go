//go:build libav

package libav

// #include "shim.h"
// #include <libavutil/pixelutils.h>
//
// // compute_max_difference compares two blocks of 16x16 samples. The compiler vectorizes it.
// static int compute_max_difference(const uint8_t *a, ptrdiff_t stride_a, const uint8_t *b, ptrdiff_t stride_b) {
//   uint8_t maxima[16] = {0}, maximum = 0;
//   for (int y = 0; y < 16; y++, a += stride_a, b += stride_b) {
//     for (int x = 0; x < 16; x++) {
//       uint8_t high = FFMAX(a[x], b[x]), low = FFMIN(a[x], b[x]), difference = high - low;
//       maxima[x] = FFMAX(maxima[x], difference);
//     }
//   }
//   for (int x = 0; x < 16; x++) maximum = FFMAX(maximum, maxima[x]);
//   return maximum;
// }
//
// // is_similar_plane reports whether no block of 16x16 samples has a sum of differences above block_limit, and no sample a
// // difference above sample_limit. It starts in the middle, where a moving picture is likeliest to differ. Edge blocks overlap.
// static int is_similar_plane(const AVFrame *a, const AVFrame *b, int plane, int block_limit, int sample_limit) {
//   av_pixelutils_sad_fn sum_differences = av_pixelutils_get_sad_fn(4, 4, 0, NULL);
//   int width = a->width >> !!plane, height = a->height >> !!plane, row_count = (height + 15) / 16;
//   if (!sum_differences || FFMIN(width, height) < 16) return 0;
//   for (int row = 0; row < row_count; row++) {
//     ptrdiff_t y = FFMIN((row + row_count / 2) % row_count * 16, height - 16);
//     const uint8_t *row_a = a->data[plane] + y * a->linesize[plane], *row_b = b->data[plane] + y * b->linesize[plane];
//     for (int column = 0; column < width; column += 16) {
//       int x = FFMIN(column, width - 16);
//       int sum = sum_differences(row_a + x, a->linesize[plane], row_b + x, b->linesize[plane]);
//       if (sum > block_limit || (sum > sample_limit &&
//           compute_max_difference(row_a + x, a->linesize[plane], row_b + x, b->linesize[plane]) > sample_limit)) return 0;
//     }
//   }
//   return 1;
// }
import "C"

// maxBlockDifference is one level for each sample of a block. A dot or a thin line stays below it, and exceeds
// maxSampleDifference. journal/unchanged-frames.md and journal/encode-test.md compare other limits.
const maxBlockDifference, maxSampleDifference = 256, 8

// heldFrame keeps the buffers of a frame, so that a later frame with the same address has the same picture.
type heldFrame struct{ frame *C.AVFrame }

func (h *heldFrame) sharesPicture(frame *C.AVFrame) bool {
	return h.frame != nil && h.frame.data == frame.data
}

// replace takes nil to release the frame.
func (h *heldFrame) replace(frame *C.AVFrame) {
	freeFrames([]*C.AVFrame{h.frame})
	if h.frame = nil; frame != nil {
		h.frame = C.av_frame_clone(frame)
	}
}

// repeatDetector replaces each 4:2:0 frame that is similar to the last changed frame by that frame.
// Later stages recognize its buffers, and so neither resize nor encode a still picture again.
type repeatDetector struct {
	changed      heldFrame
	consumeFrame func(*C.AVFrame) error
}

func (d *repeatDetector) addFrame(frame *C.AVFrame) error {
	changed := d.changed.frame
	isSimilar := changed != nil && changed.width == frame.width && changed.height == frame.height
	for plane := C.int(0); plane < 3 && isSimilar && !d.changed.sharesPicture(frame); plane++ {
		isSimilar = C.is_similar_plane(changed, frame, plane, maxBlockDifference, maxSampleDifference) != 0
	}
	if !isSimilar {
		d.changed.replace(frame)
	}
	d.changed.frame.pts = frame.pts
	return d.consumeFrame(d.changed.frame)
}
