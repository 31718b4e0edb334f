//go:build libav

package libav

// #include "shim.h"
import "C"

import (
	"errors"
	"fmt"
	"io"
	"unsafe"

	"github.com/dimora/playhead/internal/media/flv"
)

const samplesPerAACFrame = 1024

// aacEncoder implements frameEncoder. The worker counts its packets, so they have no timestamps.
type aacEncoder struct {
	bitsPerSecond int
	output        *flv.Writer
	context       *C.AVCodecContext
}

func (e *aacEncoder) open(frame *C.AVFrame) error {
	codec := C.avcodec_find_encoder_by_name(convertString("aac"))
	e.context = C.avcodec_alloc_context3(codec)
	e.context.sample_fmt, e.context.sample_rate, e.context.time_base = C.AV_SAMPLE_FMT_FLTP, frame.sample_rate, frame.time_base
	e.context.bit_rate = C.int64_t(e.bitsPerSecond)
	e.context.flags |= C.AV_CODEC_FLAG_BITEXACT | C.AV_CODEC_FLAG_GLOBAL_HEADER
	C.av_channel_layout_default(&e.context.ch_layout, frame.ch_layout.nb_channels)
	if err := convertError(C.avcodec_open2(e.context, codec, nil)); err != nil {
		return fmt.Errorf("open the AAC encoder: %w", err)
	}
	return e.output.WriteConfiguration(unsafe.Slice((*byte)(e.context.extradata), e.context.extradata_size))
}

func (e *aacEncoder) encodeFrame(frame *C.AVFrame) error {
	if e.context == nil {
		if err := e.open(frame); err != nil {
			return err
		}
	}
	if actual, expected := frame.ch_layout.nb_channels, e.context.ch_layout.nb_channels; actual != expected {
		return fmt.Errorf("a filtered frame has %d channels, expected %d", actual, expected)
	}
	return e.sendFrame(frame)
}

func (e *aacEncoder) sendFrame(frame *C.AVFrame) error {
	packet := C.av_packet_alloc()
	defer C.av_packet_free(&packet)
	err := convertError(C.avcodec_send_frame(e.context, frame))
	for err == nil {
		if err = convertError(C.avcodec_receive_packet(e.context, packet)); err == nil {
			err = e.output.WritePacket(flv.Packet{Data: unsafe.Slice((*byte)(packet.data), packet.size)})
		}
	}
	if errors.Is(err, errNeedsInput) || errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("encode AAC: %w", err)
}

func (e *aacEncoder) flush() error {
	if e.context == nil {
		return nil
	}
	return e.sendFrame(nil)
}

func (e *aacEncoder) close() {
	context := e.context
	C.avcodec_free_context(&context)
}
