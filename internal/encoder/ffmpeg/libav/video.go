//go:build libav

package libav

// #include "shim.h"
import "C"

import (
	"errors"
	"fmt"
	"io"
	"unsafe"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/ratecontrol"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/media/flv"
)

// quantizerParameters turn off the rate control and look-ahead of x264. The ratios only widen the range of quantizers.
// Weighted prediction would keep the analysis at half resolution.
const quantizerParameters = "qp=26:ipratio=10:pbratio=10:vbv-maxrate=0:vbv-bufsize=0:rc-lookahead=0:me=dia:weightp=0"

// videoEncoder implements frameEncoder.
type videoEncoder struct {
	// settings.RateControl is nil while x264 controls the rate.
	settings resident.Video
	output   *flv.Writer
	x264     *x264Encoder
	// pendingFrames holds the frames whose packets settings.RateControl has yet to accept.
	// A repeated one has the picture type AV_PICTURE_TYPE_S, and does not pass through x264.
	pendingFrames []*C.AVFrame
	// encoded is the last frame that has passed through x264, with encodedQuantizer.
	encoded          heldFrame
	encodedQuantizer int
	// firstFrame is the frame from which settings apply, and packetCount the number of packets written since.
	firstFrame, packetCount int64
}

// open starts an instance of x264. parameterSuffix is empty or starts with a colon.
func (e *videoEncoder) open(frame *C.AVFrame, parameterSuffix string) (err error) {
	if e.settings.RateControl != nil {
		parameterSuffix += ":" + quantizerParameters
	}
	if e.x264, err = openX264(frame, e.settings.Preset, e.settings.Parameters+parameterSuffix); err != nil {
		return err
	}
	e.x264.addsDefaultWeights = e.settings.RateControl != nil
	configuration, err := e.x264.buildConfiguration()
	if err != nil {
		return err
	}
	return e.output.WriteConfiguration(configuration)
}

func (e *videoEncoder) encodeFrame(frame *C.AVFrame) error {
	err := e.submitFrame(frame)
	if err != nil || e.settings.Next == nil || int64(frame.pts)+1 < e.firstFrame+e.settings.FrameCount {
		return err
	}
	return e.finishPart(frame)
}

// finishPart writes the delayed packets of the part that ends with lastFrame, and applies the settings of the next.
func (e *videoEncoder) finishPart(lastFrame *C.AVFrame) (err error) {
	if e.settings.RateControl == nil && !e.settings.HasBFrames {
		lastFrame.pts++ // The filter graph adds this discarded copy only to the last part.
		err = e.writePacket(e.x264.encodeFrame(lastFrame, false, automaticQuantizer))
	}
	err = errors.Join(err, e.flush())
	e.close()
	*e = videoEncoder{settings: *e.settings.Next, output: e.output, firstFrame: e.firstFrame + e.settings.FrameCount}
	return err
}

func (e *videoEncoder) submitFrame(frame *C.AVFrame) error {
	if e.x264 == nil {
		if err := e.open(frame, ""); err != nil {
			return err
		}
	}
	number := int64(frame.pts) - e.firstFrame
	gopStart, gopEnd := e.settings.FindGOP(number)
	quantizer := automaticQuantizer
	if control := e.settings.RateControl; control != nil {
		if number >= e.settings.FrameCount {
			return io.EOF
		}
		luma := ratecontrol.Luma{Width: int(frame.width), Height: int(frame.height), Stride: int(frame.linesize[0])}
		firstRow := unsafe.Pointer(frame.data[0])
		if luma.Stride < 0 { // The vflip filter reverses the rows in this way.
			firstRow, luma.Stride = unsafe.Add(firstRow, luma.Stride*(luma.Height-1)), -luma.Stride
		}
		luma.Samples = unsafe.Slice((*byte)(firstRow), luma.Stride*luma.Height)
		quantizer = control.ChooseQuantizer(luma, number-gopStart, gopEnd-gopStart)
		pending := C.av_frame_clone(frame)
		pending.pict_type, e.pendingFrames = C.AV_PICTURE_TYPE_NONE, append(e.pendingFrames, pending)
		if number != gopStart && e.encoded.sharesPicture(frame) && quantizer >= e.encodedQuantizer {
			pending.pict_type = C.AV_PICTURE_TYPE_S
			return e.writePackets(flv.Packet{}, nil)
		}
		e.encoded.replace(frame)
		e.encodedQuantizer = quantizer
	}
	return e.writePackets(e.x264.encodeFrame(frame, number == gopStart, quantizer))
}

// writePackets writes packet unless it is empty, and then the repeated frames that follow it.
func (e *videoEncoder) writePackets(packet flv.Packet, err error) error {
	for err = e.writePacket(packet, err); err == nil && len(e.pendingFrames) > 0; {
		if e.pendingFrames[0].pict_type != C.AV_PICTURE_TYPE_S {
			break
		}
		err = e.writePacket(e.x264.repeatPicture(e.pendingFrames[0].pts), nil)
	}
	return err
}

func (e *videoEncoder) writePacket(packet flv.Packet, err error) error {
	if err != nil || len(packet.Data) == 0 || e.settings.Next != nil && e.packetCount == e.settings.FrameCount {
		return err
	}
	if control := e.settings.RateControl; control != nil {
		if !control.AddFrame(len(packet.Data)) {
			return e.restartWithX264RateControl()
		}
		freeFrames(e.pendingFrames[:1])
		e.pendingFrames = e.pendingFrames[1:]
	}
	_, gopEnd := e.settings.FindGOP(e.packetCount)
	if e.packetCount++; e.packetCount < gopEnd {
		return e.output.WritePacket(packet)
	}
	return errors.Join(e.output.WritePacket(packet), e.output.Flush())
}

// restartWithX264RateControl encodes the pending frames again, from a keyframe. x264 can change the quantizer
// within a frame, and so keeps even noise within what is left of the buffer.
func (e *videoEncoder) restartWithX264RateControl() error {
	frames, freeShare := e.pendingFrames, 1-e.settings.RateControl.GetFullness()
	defer freeFrames(frames)
	e.pendingFrames, e.settings.RateControl = nil, nil
	e.x264.close()
	const defaultFreeShare = 0.9
	err := e.open(frames[0], fmt.Sprintf(":vbv-init=%f", min(freeShare, defaultFreeShare)))
	for index := 0; index < len(frames) && err == nil; index++ {
		err = e.submitFrame(frames[index])
	}
	return err
}

func (e *videoEncoder) flush() (err error) {
	for err == nil && e.x264 != nil && e.x264.hasDelayedFrames() {
		err = e.writePackets(e.x264.encodePicture(nil))
	}
	return err
}

func (e *videoEncoder) close() {
	e.encoded.replace(nil)
	if freeFrames(e.pendingFrames); e.x264 != nil {
		e.x264.close()
	}
}

func freeFrames(frames []*C.AVFrame) {
	for _, frame := range frames {
		C.av_frame_free(&frame)
	}
}
