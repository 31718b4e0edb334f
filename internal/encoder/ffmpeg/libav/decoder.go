//go:build libav

package libav

// #include "shim.h"
import "C"

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"unsafe"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
)

const noTimestamp = math.MinInt64

// decoder turns the packets of a file's first track into frames that have a timestamp and a time base.
type decoder struct {
	pipe    *C.AVIOContext
	file    *C.AVFormatContext
	stream  *C.AVStream
	context *C.AVCodecContext
	packet  *C.AVPacket
	frame   *C.AVFrame

	// nextTimestamp is the end of the last frame, in timeBase.
	nextTimestamp C.int64_t
	timeBase      C.AVRational
	// frameDuration is that of the last video packet, and rescaleState belongs to av_rescale_delta.
	frameDuration, rescaleState C.int64_t
	frameCount, errorCount      int
}

func (d *decoder) open(request *resident.Request, input *os.File) error {
	d.packet, d.frame, d.rescaleState = C.av_packet_alloc(), C.av_frame_alloc(), noTimestamp
	d.pipe, d.file = C.open_pipe(C.intptr_t(input.Fd()), resident.TransferBytes), C.avformat_alloc_context()
	d.file.pb = d.pipe
	err := callWithOptions("protocol_whitelist=none:format_whitelist="+resident.InputFormats, func(options **C.AVDictionary) C.int {
		return C.avformat_open_input(&d.file, nil, nil, options)
	})
	if err != nil {
		return fmt.Errorf("open the input: %w", err)
	} else if d.file.nb_streams == 0 {
		return errors.New("the input has no stream")
	}
	d.stream = unsafe.Slice(d.file.streams, 1)[0]
	codec := C.avcodec_find_decoder(d.stream.codecpar.codec_id)
	var expectedType int32 = C.AVMEDIA_TYPE_AUDIO
	if request.Video != nil {
		expectedType = C.AVMEDIA_TYPE_VIDEO
	}
	if codec == nil || codec._type != expectedType {
		return fmt.Errorf("no decoder for codec %s", C.GoString(C.avcodec_get_name(d.stream.codecpar.codec_id)))
	}
	d.context, d.timeBase = C.avcodec_alloc_context3(codec), d.stream.time_base
	d.context.pkt_timebase = d.stream.time_base
	if err := convertError(C.avcodec_parameters_to_context(d.context, d.stream.codecpar)); err != nil {
		return fmt.Errorf("configure the decoder: %w", err)
	}
	if codec.id == C.AV_CODEC_ID_HEVC {
		C.mark_buffers(d.context)
	}
	options := fmt.Sprintf("strict=%s:threads=%d", resident.DecoderStrictness, request.DecoderThreadCount)
	if request.Video != nil && request.Video.SkipsDeblocking {
		options += ":skip_loop_filter=noref"
	}
	err = callWithOptions(options, func(options **C.AVDictionary) C.int { return C.avcodec_open2(d.context, codec, options) })
	if err != nil {
		return fmt.Errorf("open the decoder: %w", err)
	}
	return nil
}

// decodePacket passes the frames that the next packet completes to consumeFrame. It returns io.EOF after the last frame.
func (d *decoder) decodePacket(consumeFrame func(*C.AVFrame) error) error {
	packet := d.packet
	defer C.av_packet_unref(d.packet)
	if err := convertError(C.av_read_frame(d.file, packet)); errors.Is(err, io.EOF) {
		packet = nil
	} else if err != nil {
		return fmt.Errorf("read a packet: %w", err)
	} else {
		d.frameDuration = packet.duration
	}
	d.reportError(convertError(C.avcodec_send_packet(d.context, packet)))
	for {
		switch err := convertError(C.avcodec_receive_frame(d.context, d.frame)); {
		case errors.Is(err, errNeedsInput) && packet != nil:
			return nil
		case errors.Is(err, errNeedsInput), errors.Is(err, io.EOF):
			return io.EOF
		case err != nil:
			d.reportError(err)
			continue
		}
		if d.frameCount++; d.frame.decode_error_flags != 0 || d.frame.flags&C.AV_FRAME_FLAG_CORRUPT != 0 ||
			C.is_incomplete_picture(d.context, d.frame) != 0 {
			fmt.Fprintln(os.Stderr, resident.CorruptFrameMessage)
		}
		if d.frame.nb_samples > 0 {
			d.completeAudioFrame()
		} else {
			d.completeVideoFrame()
		}
		if err := consumeFrame(d.frame); err != nil {
			return err
		}
	}
}

// reportError leaves it to the worker whether a rejected packet fails the job.
func (d *decoder) reportError(err error) {
	if err != nil && !errors.Is(err, io.EOF) {
		d.errorCount++
		fmt.Fprintf(os.Stderr, "%s: %v\n", resident.DecodingErrorMessage, err)
	}
}

// checkErrorRate has the limit of the ffmpeg program.
func (d *decoder) checkErrorRate() error {
	if d.errorCount > 2*d.frameCount {
		return fmt.Errorf("the decoder rejected %d packets, and accepted %d", d.errorCount, d.frameCount)
	}
	return nil
}

func (d *decoder) completeVideoFrame() {
	frame := d.frame
	if frame.pts = frame.best_effort_timestamp; frame.pts == noTimestamp {
		frame.pts = d.nextTimestamp
	}
	if d.stream.sample_aspect_ratio.num != 0 {
		frame.sample_aspect_ratio = d.stream.sample_aspect_ratio
	}
	frame.time_base, d.nextTimestamp = d.timeBase, frame.pts+max(d.frameDuration, 1)
}

// completeAudioFrame counts the timestamp in samples, without the rounding error of a coarser time base.
func (d *decoder) completeAudioFrame() {
	frame := d.frame
	frame.time_base = C.AVRational{num: 1, den: frame.sample_rate}
	if frame.pts == noTimestamp {
		frame.pts, d.rescaleState = C.av_rescale_q(d.nextTimestamp, d.timeBase, frame.time_base), noTimestamp
	} else {
		frame.pts = C.av_rescale_delta(
			d.stream.time_base, frame.pts, frame.time_base, frame.nb_samples, &d.rescaleState, frame.time_base)
	}
	if frame.ch_layout.order == C.AV_CHANNEL_ORDER_UNSPEC {
		C.av_channel_layout_default(&frame.ch_layout, frame.ch_layout.nb_channels)
	}
	d.nextTimestamp, d.timeBase = frame.pts+C.int64_t(frame.nb_samples), frame.time_base
}

func (d *decoder) close() {
	C.av_frame_free(&d.frame)
	C.av_packet_free(&d.packet)
	C.avcodec_free_context(&d.context)
	C.avformat_close_input(&d.file)
	C.av_free(unsafe.Pointer(d.pipe.buffer))
	C.avio_context_free(&d.pipe)
}
