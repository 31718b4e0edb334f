package remux

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
)

// zeroFill marks padding, or bytes that a copy or download lost: emulation prevention keeps runs of zeros out of H.264.
var zeroFill = make([]byte, 16)

// picture is one sample of a video segment.
type picture struct {
	data  []byte
	ticks int64
	isIDR bool
}

// readPictures reads the result of selectSamples, and omits the packets without a slice. It fails
// unless the first picture is an IDR picture, and the init segment has the parameter sets of all.
func (p *videoPlan) readPictures(source *Source, start, end int64) (pictures []picture, err error) {
	packets, err := p.selectSamples(source, start, end)
	if err != nil {
		return nil, err
	}
	frames, err := source.readFrames(packets)
	if err != nil {
		return nil, err
	}
	sets := h264.NewParameterSets(p.ParameterSets)
	for index, packet := range packets {
		instant := convertFromVideoTicks(packet.PTS)
		if len(frames[index]) != 1 {
			return nil, newRefusal("the packet at %s holds %d frames, expected 1", instant, len(frames[index]))
		}
		if data := frames[index][0]; source.mode == modeVerbatim {
			pictures = append(pictures, picture{data: data, ticks: packet.PTS, isIDR: containsIDR(data)})
			continue
		}
		data, isValid := removePadding(frames[index][0])
		if isValid && bytes.HasSuffix(frames[index][0], zeroFill) {
			if isValid, err = source.hasDataAt(packet.Offset + packet.Size); err != nil {
				return nil, err
			}
		}
		switch {
		case isValid && sets.AddPacket(data):
			return nil, newRefusal("the H.264 parameter sets change at %s", instant)
		case isValid && h264.IsSliceless(data):
		case isValid && len(data) > 0 && sets.CanParsePacket(data):
			pictures = append(pictures, picture{data: data, ticks: packet.PTS, isIDR: avc.IsIDRSample(data)})
		default:
			return nil, newRefusal("the packet at %s is damaged, or needs other H.264 parameter sets", instant)
		}
		if source.VisitPacket != nil {
			source.VisitPacket(data, packet.Offset, index == 0)
		}
	}
	if len(pictures) == 0 || !pictures[0].isIDR {
		return nil, newRefusal("the keyframe at %s is not an IDR frame", convertFromVideoTicks(packets[0].PTS))
	} else if source.mode != modeChecked {
		return pictures, nil
	}
	return pictures, checkOrientation(source.Description, pictures)
}

// checkOrientation fails if a picture states another orientation than the init segment. Players ignore its message.
func checkOrientation(description *media.Description, pictures []picture) error {
	if !description.Video.FollowsOrientationMessages() {
		return nil
	}
	tracker := container.OrientationTracker{Format: container.InferPacketFormat(description), Default: description.Video.Orientation}
	for _, current := range pictures {
		tracker.AddPacket(current.data, convertFromVideoTicks(current.ticks), current.isIDR)
	}
	if instant, isFound := tracker.FindDeviation(); isFound {
		return newRefusal("the orientation changes at %s", instant)
	}
	return nil
}

// removePadding returns packet itself, unless it has long runs of zeros, or zeros outside its NAL units, which browsers reject.
func removePadding(packet []byte) (data []byte, isValid bool) {
	units, err := avc.GetNalusFromSample(packet)
	units = slices.DeleteFunc(units, func(unit []byte) bool { return len(h264.TrimPadding(unit)) == 0 })
	size := 0
	for _, unit := range units {
		size += h264.LengthSize + len(unit)
	}
	if err != nil || size == len(packet) && !containsZeroFill(packet) {
		return packet, err == nil
	}
	var keptUnits [][]byte
	for _, unit := range units {
		if unit = h264.TrimPadding(unit); !containsZeroFill(unit) {
			keptUnits = append(keptUnits, unit)
		} else if avc.GetNaluType(unit[0]) != avc.NALU_SEI && avc.GetNaluType(unit[0]) != avc.NALU_FILL {
			return nil, false
		}
	}
	return h264.JoinUnits(keptUnits), true
}

// containsZeroFill is several times as fast as bytes.Contains: every occurrence of zeroFill covers an aligned word.
func containsZeroFill(data []byte) bool {
	for rest := data; len(rest) >= 8; rest = rest[8:] {
		if binary.LittleEndian.Uint64(rest) == 0 {
			return bytes.Contains(data, zeroFill)
		}
	}
	return false
}

// hasDataAt distinguishes padding that ends at offset from a lost range, whose zeros continue past the end of a packet.
func (s *Source) hasDataAt(offset int64) (bool, error) {
	following := make([]byte, min(int64(len(zeroFill)), s.Content.Size()-offset))
	if count, err := s.Content.ReadAt(following, offset); count < len(following) {
		return false, err
	}
	return !bytes.Equal(following, zeroFill), nil
}
