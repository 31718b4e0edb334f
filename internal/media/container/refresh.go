package container

import (
	"bytes"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/sei"

	"github.com/dimora/playhead/internal/media/h264"
)

// maxRecoveryFrameCount bounds what a seek decodes before its first frame.
const maxRecoveryFrameCount = 1024

// CountRecoveryFrames returns the recovery_frame_cnt of an H.264 packet that starts an intra refresh, or else 0.
// Such a packet has a P slice, after a recovery point message that promises an exact match. It can be incomplete.
func (f PacketFormat) CountRecoveryFrames(packet []byte) (count int) {
	if f.Codec != "h264" {
		return 0
	}
	for unit := range f.listUnits(packet) {
		switch avc.GetNaluType(unit[0]) {
		case avc.NALU_SEI:
			messages, _ := sei.ExtractSEIData(bytes.NewReader(h264.TrimPadding(unit[1:]))) // A damaged message has no effect.
			for _, message := range messages {
				if message.Type() == sei.SEIRecoveryPointType {
					count = parseRecoveryPoint(message.Payload())
				}
			}
		case avc.NALU_IDR:
			return 0
		case avc.NALU_NON_IDR:
			if sliceType, err := avc.GetSliceTypeFromNALU(unit); err != nil || sliceType != avc.SLICE_P {
				return 0
			}
			return count
		}
	}
	return 0
}

func parseRecoveryPoint(payload []byte) (recoveryFrameCount int) {
	reader := bits.NewEBSPReader(bytes.NewReader(payload))
	count := reader.ReadExpGolomb()
	if isExact := reader.ReadFlag(); !isExact || reader.AccError() != nil || count > maxRecoveryFrameCount {
		return 0
	}
	return int(count)
}
