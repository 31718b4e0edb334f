package inheritance

import (
	"bytes"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/hevc"
	"github.com/Eyevinn/mp4ff/sei"

	"github.com/dimora/playhead/internal/media/h264"
)

// StartCode precedes each NAL unit of a byte stream (Annex B).
const StartCode = "\x00\x00\x01"

// NewByteStream returns a stream without ConfiguredSets for SummarizeByteStream, or nil unless codec is H.264 or HEVC.
func NewByteStream(codec string) *Stream {
	switch codec {
	case "h264":
		return &Stream{parseKeys: parseH264Keys, marksKeyframe: MarksH264Keyframe}
	case "hevc":
		return &Stream{parseKeys: parseHEVCKeys, marksKeyframe: marksHEVCKeyframe}
	default:
		return nil
	}
}

// SummarizeByteStream is SummarizePacket for the units of data up to the first slice. Those units determine IsKeyframe.
func (s *Stream) SummarizeByteStream(data []byte) (packet Packet) {
	_, data, _ = bytes.Cut(data, []byte(StartCode))
	for current := range bytes.SplitSeq(data, []byte(StartCode)) {
		if current = h264.TrimPadding(current); len(current) == 0 {
			continue
		}
		packet.IsKeyframe = packet.IsKeyframe || s.marksKeyframe(current)
		if s.addUnit(&packet, current); packet.HasSlice() {
			break
		}
	}
	return packet
}

// MarksH264Keyframe reports whether a NAL unit is an IDR slice or has a recovery point.
func MarksH264Keyframe(data []byte) bool {
	if unitType := avc.GetNaluType(data[0]); unitType != avc.NALU_SEI {
		return unitType == avc.NALU_IDR
	}
	messages, _ := sei.ExtractSEIData(bytes.NewReader(data[1:])) // A damaged message has no effect.
	return slices.ContainsFunc(messages, func(message sei.SEIData) bool { return message.Type() == sei.SEIRecoveryPointType })
}

func marksHEVCKeyframe(data []byte) bool {
	unitType := hevc.GetNaluType(data[0])
	return unitType >= hevc.NALU_BLA_W_LP && unitType <= hevc.NALU_CRA && StartsHEVCPicture(data)
}

// StartsHEVCPicture reports whether a NAL unit is the first slice of a picture of the base layer.
func StartsHEVCPicture(data []byte) bool {
	return len(data) > 2 && hevc.GetNaluType(data[0]) <= hevc.NALU_CRA && data[0]&1 == 0 && data[1]>>3 == 0 && data[2]&0x80 != 0
}
