//go:build libav

// Package libav carries out a resident.Request with the libraries of ffmpeg 5.1 or later and x264, as the ffmpeg program
// would. Only playhead-encoder links it. A failed allocation of a small structure crashes that process.
package libav

// #cgo pkg-config: libavcodec libavfilter libavformat libavutil x264
// #include "shim.h"
import "C"

import (
	"errors"
	"fmt"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/media/flv"
)

var (
	errNeedsInput = errors.New("more input is needed")
	errCancelled  = errors.New("the output is closed")
)

func init() {
	C.av_log_set_level(C.AV_LOG_INFO) // The showinfo filter reports at this level.
	C.av_log_set_flags(C.AV_LOG_PRINT_LEVEL)
}

// HasFilter reports whether libavfilter has the filter.
func HasFilter(name string) bool { return C.avfilter_get_by_name(convertString(name)) != nil }

// frameEncoder writes the packets of filtered frames.
type frameEncoder interface {
	// encodeFrame does not keep frame.
	encodeFrame(frame *C.AVFrame) error
	// flush writes the delayed packets.
	flush() error
	close()
}

// Transcode reads a file with one track from input, and writes FLV to output, until the filter graph
// ends or the reader of output closes it. It logs to the standard error stream.
func Transcode(request *resident.Request, input, output *os.File) error {
	source := &decoder{}
	defer source.close()
	if err := source.open(request, input); err != nil {
		return err
	}
	writer := flv.NewWriter(output, request.Video != nil)
	var encoder frameEncoder = &aacEncoder{bitsPerSecond: request.AudioBitsPerSecond, output: writer}
	if request.Video != nil {
		encoder = &videoEncoder{settings: *request.Video, output: writer}
	}
	defer encoder.close()
	graph := &filterGraph{request: request, consumeFrame: encoder.encodeFrame}
	defer graph.close()
	if request.Video != nil && request.Video.OutputSize != nil {
		resizer := &frameResizer{output: *request.Video.OutputSize, consumeFrame: encoder.encodeFrame}
		defer resizer.close()
		graph.consumeFrame = resizer.resizeFrame
	}
	if request.Video != nil && request.Video.RateControl != nil {
		detector := &repeatDetector{consumeFrame: graph.consumeFrame}
		defer detector.changed.replace(nil)
		graph.consumeFrame = detector.addFrame
	}

	var err error
	for err == nil {
		if isClosed(output) {
			return errCancelled
		}
		err = source.decodePacket(graph.addFrame)
	}
	if errors.Is(err, io.EOF) {
		err = graph.flush(source.nextTimestamp)
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	return errors.Join(encoder.flush(), writer.Flush(), source.checkErrorRate())
}

// isClosed reports whether pipe has no reader.
func isClosed(pipe *os.File) bool {
	eventCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(pipe.Fd())}}, 0)
	return eventCount > 0
}

// convertString returns a C string that is valid during one call.
func convertString(text string) *C.char {
	return (*C.char)(unsafe.Pointer(unsafe.StringData(text + "\x00")))
}

// convertError returns nil for a result that is not negative.
func convertError(result C.int) error {
	switch {
	case result >= 0:
		return nil
	case result == C.ERROR_AGAIN:
		return errNeedsInput
	case result == C.ERROR_EOF:
		return io.EOF
	}
	var text [C.AV_ERROR_MAX_STRING_SIZE]C.char
	C.av_strerror(result, &text[0], C.size_t(len(text)))
	return errors.New(C.GoString(&text[0]))
}

// callWithOptions passes options, of the syntax name=value:name=value, to call.
func callWithOptions(options string, call func(**C.AVDictionary) C.int) error {
	var dictionary *C.AVDictionary
	defer C.av_dict_free(&dictionary)
	result := C.av_dict_parse_string(&dictionary, convertString(options), convertString("="), convertString(":"), 0)
	if err := convertError(result); err != nil {
		return fmt.Errorf("parse the options %q: %w", options, err)
	}
	return convertError(call(&dictionary))
}
