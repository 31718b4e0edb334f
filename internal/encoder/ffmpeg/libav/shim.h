// Macros, which cgo cannot use, and what differs between the supported versions of the libraries.
#include <errno.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include <libavcodec/avcodec.h>
#include <libavfilter/avfilter.h>
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
#include <libavformat/avformat.h>
#include <x264.h>

enum { ERROR_AGAIN = AVERROR(EAGAIN), ERROR_EOF = AVERROR_EOF };

// From ffmpeg 7 on, filters negotiate the colour space and range.
enum { NEGOTIATES_COLOR = LIBAVFILTER_VERSION_MAJOR >= 10 };

static inline x264_t *open_x264(x264_param_t *parameters) { return x264_encoder_open(parameters); }

static inline int read_pipe(void *descriptor, uint8_t *buffer, int size) {
  ssize_t count = read((intptr_t)descriptor, buffer, size);
  return count > 0 ? count : count == 0 ? AVERROR_EOF : AVERROR(errno);
}

// The pipe protocol of libavformat reads only 32 kB at a time.
static inline AVIOContext *open_pipe(intptr_t descriptor, int buffer_size) {
  return avio_alloc_context(av_malloc(buffer_size), buffer_size, 0, (void *)descriptor, read_pipe, NULL, NULL);
}

// The HEVC decoder reports no error for a slice that ends before its picture does, and leaves the rest of the buffer as it was.
// Each buffer therefore gets this marker in its last visible row, which a complete picture overwrites.
static const uint8_t UNDECODED_MARKER[16] = {3, 251, 94, 7, 226, 41, 180, 12, 243, 67, 199, 1, 138, 254, 29, 171};

static inline uint8_t *locate_marker(const AVFrame *frame, int width, int height) {
  int column = width - (int)sizeof UNDECODED_MARKER;
  return column < 0 || height < 1 ? NULL : frame->data[0] + (ptrdiff_t)(height - 1) * frame->linesize[0] + column;
}

static inline int get_marked_buffer(AVCodecContext *context, AVFrame *frame, int flags) {
  int result = avcodec_default_get_buffer2(context, frame, flags);
  uint8_t *marker = result < 0 ? NULL : locate_marker(frame, FFMIN(context->width, frame->width), FFMIN(context->height, frame->height));
  if (marker) memcpy(marker, UNDECODED_MARKER, sizeof UNDECODED_MARKER);
  return result;
}

static inline void mark_buffers(AVCodecContext *context) {
  context->get_buffer2 = get_marked_buffer;
#if LIBAVCODEC_VERSION_MAJOR < 60
  AV_NOWARN_DEPRECATED(context->thread_safe_callbacks = 1;)
#endif
}

static inline int is_incomplete_picture(const AVCodecContext *context, const AVFrame *frame) {
  uint8_t *marker = context->codec_id == AV_CODEC_ID_HEVC ? locate_marker(frame, frame->width, frame->height) : NULL;
  return marker && !memcmp(marker, UNDECODED_MARKER, sizeof UNDECODED_MARKER);
}
