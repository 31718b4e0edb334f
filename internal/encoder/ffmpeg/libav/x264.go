//go:build libav

package libav

// #include "shim.h"
import "C"

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"
	"unsafe"

	"github.com/Eyevinn/mp4ff/avc"

	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/media/h264"
)

// x264Encoder is one instance of x264. Unlike the wrapper in libavcodec, it takes a quantizer for each frame.
type x264Encoder struct {
	handle        *C.x264_t
	width, height C.int
	// frameDuration is the time base.
	frameDuration C.AVRational
	// addsDefaultWeights gives the output of weightp=0 the PPS of the init segment.
	addsDefaultWeights bool
	// frameNumber counts the packets since the last keyframe, with those of repeatPicture. skippedSlice is their source.
	frameNumber  uint
	skippedSlice []byte
}

// openX264 returns an encoder for frames like frame. preset and overrides are as in resident.Video.
func openX264(frame *C.AVFrame, preset, overrides string) (*x264Encoder, error) {
	var parameters C.x264_param_t
	if C.x264_param_default_preset(&parameters, convertString(preset), nil) < 0 {
		return nil, fmt.Errorf("x264 has no preset %q", preset)
	}
	defer C.x264_param_cleanup(&parameters)
	parameters.i_log_level, parameters.b_annexb, parameters.b_repeat_headers = C.X264_LOG_WARNING, 0, 0
	parameters.i_width, parameters.i_height = frame.width, frame.height
	parameters.i_timebase_num, parameters.i_timebase_den = C.uint32_t(frame.time_base.num), C.uint32_t(frame.time_base.den)
	parameters.i_fps_num, parameters.i_fps_den = parameters.i_timebase_den, parameters.i_timebase_num
	vui := &parameters.vui
	vui.i_sar_width, vui.i_sar_height = frame.sample_aspect_ratio.num, frame.sample_aspect_ratio.den
	vui.i_colorprim, vui.i_transfer, vui.i_colmatrix = C.int(frame.color_primaries), C.int(frame.color_trc), C.int(frame.colorspace)
	if vui.b_fullrange = 0; frame.color_range == C.AVCOL_RANGE_JPEG {
		vui.b_fullrange = 1
	}
	for override := range strings.SplitSeq(overrides, ":") {
		name, value, _ := strings.Cut(override, "=")
		if C.x264_param_parse(&parameters, convertString(name), convertString(value)) < 0 {
			return nil, fmt.Errorf("x264 rejects the parameter %q", override)
		}
	}
	handle := C.open_x264(&parameters)
	if handle == nil {
		return nil, errors.New("x264 cannot be opened")
	}
	return &x264Encoder{handle: handle, width: frame.width, height: frame.height, frameDuration: frame.time_base}, nil
}

// buildConfiguration returns the AVC decoder configuration record.
func (e *x264Encoder) buildConfiguration() ([]byte, error) {
	var units *C.x264_nal_t
	var unitCount C.int
	if C.x264_encoder_headers(e.handle, &units, &unitCount) < 0 {
		return nil, errors.New("x264 cannot write its headers")
	}
	headers := map[C.int][][]byte{}
	for _, unit := range unsafe.Slice(units, unitCount) {
		headers[unit.i_type] = append(headers[unit.i_type], e.convertUnit(&unit))
	}
	record, err := avc.CreateAVCDecConfRec(headers[C.NAL_SPS], headers[C.NAL_PPS], true)
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	err = record.Encode(&encoded)
	return encoded.Bytes(), err
}

// convertUnit returns a NAL unit without its length.
func (e *x264Encoder) convertUnit(unit *C.x264_nal_t) []byte {
	payload := unsafe.Slice((*byte)(unit.p_payload), unit.i_payload)[h264.LengthSize:]
	if e.addsDefaultWeights {
		return h264.AddDefaultWeights(payload, e.frameNumber)
	}
	return payload
}

// automaticQuantizer leaves the quantizer to the rate control of x264.
const automaticQuantizer = -1

// encodeFrame returns the next packet, which is empty while x264 delays its output.
func (e *x264Encoder) encodeFrame(frame *C.AVFrame, isKeyframe bool, quantizer int) (flv.Packet, error) {
	if frame.width != e.width || frame.height != e.height || frame.format != C.AV_PIX_FMT_YUV420P {
		return flv.Packet{}, fmt.Errorf("a filtered frame has size %dx%d and pixel format %d, expected %dx%d and yuv420p",
			frame.width, frame.height, frame.format, e.width, e.height)
	}
	var picture C.x264_picture_t
	C.x264_picture_init(&picture)
	picture.i_pts, picture.i_qpplus1 = frame.pts, C.int(quantizer+1)
	if isKeyframe {
		picture.i_type = C.X264_TYPE_IDR
	}
	picture.img.i_csp, picture.img.i_plane = C.X264_CSP_I420, 3
	for plane := range picture.img.i_plane {
		picture.img.plane[plane], picture.img.i_stride[plane] = frame.data[plane], frame.linesize[plane]
	}
	return e.encodePicture(&picture)
}

func (e *x264Encoder) hasDelayedFrames() bool { return C.x264_encoder_delayed_frames(e.handle) > 0 }

// encodePicture takes nil at the end of the input. The packet has no SEI.
func (e *x264Encoder) encodePicture(picture *C.x264_picture_t) (packet flv.Packet, _ error) {
	var units *C.x264_nal_t
	var unitCount C.int
	var encoded C.x264_picture_t
	if C.x264_encoder_encode(e.handle, &units, &unitCount, picture, &encoded) < 0 {
		return packet, errors.New("x264 cannot encode a frame")
	}
	if encoded.b_keyframe != 0 {
		e.frameNumber = 0
	} else if unitCount > 0 {
		e.frameNumber++
	}
	var payloads [][]byte
	for _, unit := range unsafe.Slice(units, unitCount) {
		if unit.i_type != C.NAL_SEI {
			payloads = append(payloads, e.convertUnit(&unit))
		}
	}
	packet.Data, packet.IsKeyframe = h264.JoinUnits(payloads), encoded.b_keyframe != 0
	packet.PresentationTime = e.convertTimestamp(encoded.i_pts)
	return packet, nil
}

// repeatPicture returns a packet with the picture of the previous one, so x264 keeps its reference. It needs addsDefaultWeights.
func (e *x264Encoder) repeatPicture(timestamp C.int64_t) flv.Packet {
	if e.frameNumber++; e.skippedSlice == nil {
		e.skippedSlice = h264.BuildSkippedSlice(int((e.width + 15) / 16 * ((e.height + 15) / 16)))
	}
	data := h264.JoinUnits([][]byte{h264.AddDefaultWeights(e.skippedSlice, e.frameNumber)})
	return flv.Packet{Data: data, PresentationTime: e.convertTimestamp(timestamp)}
}

func (e *x264Encoder) convertTimestamp(timestamp C.int64_t) time.Duration {
	return time.Duration(C.av_rescale_q(timestamp, e.frameDuration, C.AVRational{num: 1, den: 1e9}))
}

func (e *x264Encoder) close() { C.x264_encoder_close(e.handle) }
