//go:build libav

package libav

// #include "shim.h"
import "C"

import (
	"errors"
	"slices"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/media/flv"
)

// videoEncoder implements frameEncoder.
type videoEncoder struct {
	settings *resident.Video
	output   *flv.Writer
	x264     *x264Encoder
}

func (e *videoEncoder) open(frame *C.AVFrame) (err error) {
	if e.x264, err = openX264(frame, e.settings.Preset, e.settings.Parameters); err != nil {
		return err
	}
	configuration, err := e.x264.buildConfiguration()
	if err != nil {
		return err
	}
	return e.output.WriteConfiguration(configuration)
}

func (e *videoEncoder) encodeFrame(frame *C.AVFrame) error {
	if e.x264 == nil {
		if err := e.open(frame); err != nil {
			return err
		}
	}
	_, isKeyframe := slices.BinarySearch(e.settings.Keyframes, int64(frame.pts))
	return e.writePacket(e.x264.encodeFrame(frame, isKeyframe, automaticQuantizer))
}

func (e *videoEncoder) writePacket(packet flv.Packet, err error) error {
	if err != nil || len(packet.Data) == 0 {
		return err
	}
	return errors.Join(e.output.WritePacket(packet), e.output.Flush())
}

func (e *videoEncoder) flush() (err error) {
	for err == nil && e.x264 != nil && e.x264.hasDelayedFrames() {
		err = e.writePacket(e.x264.encodePicture(nil))
	}
	return err
}

func (e *videoEncoder) close() {
	if e.x264 != nil {
		e.x264.close()
	}
}
