// Macros, which cgo cannot use, and what differs between the supported versions of the libraries.
#include <errno.h>
#include <stdint.h>
#include <stdlib.h>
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
