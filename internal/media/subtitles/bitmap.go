package subtitles

import (
	"encoding/binary"
	"time"
)

// The values of probe.Stream.Codec for subtitles that are burned in.
const (
	CodecPGS    = "hdmv_pgs_subtitle"
	CodecVobSub = "dvd_subtitle"
)

// IsBitmapCodec reports whether embedded subtitles of codec can be burned in.
func IsBitmapCodec(codec string) bool { return codec == CodecPGS || codec == CodecVobSub }

// BitmapPacket is a packet of bitmap subtitles. It replaces the picture of the packet before it.
type BitmapPacket struct {
	// Duration is 0 unless the container states it.
	Start, Duration time.Duration
	Data            []byte
}

// SelectBitmapPackets returns the last of the consecutive packets, from the first that a decoder needs for the pictures
// from the time start on. isComplete is false if earlier packets can be needed. The result is empty if nothing is shown.
func SelectBitmapPackets(codec string, packets []BitmapPacket, start time.Duration) (_ []BitmapPacket, isComplete bool) {
	// stopMargin covers the difference between the duration in the container and the stop command in a VobSub packet.
	const stopMargin = time.Second
	first, needsObjects, hasPassedStart := len(packets), false, false
	for index := len(packets) - 1; index >= 0 && (needsObjects || !hasPassedStart); index-- {
		packet := packets[index]
		isComposition, hasObjects, isEntryPoint := true, packet.Duration == 0 || packet.Start+packet.Duration+stopMargin > start, true
		if codec == CodecPGS {
			isComposition, hasObjects, isEntryPoint = describeComposition(packet.Data)
		}
		if needsObjects = needsObjects || hasObjects && !hasPassedStart; needsObjects && isEntryPoint {
			first, needsObjects = index, false
		}
		hasPassedStart = hasPassedStart || isComposition && packet.Start <= start
	}
	return packets[first:], hasPassedStart && !needsObjects
}

// describeComposition reads the presentation composition segment of a PGS packet, if it has one.
// The display set of an entry point holds all its objects and palettes. Another can refer to earlier ones.
func describeComposition(packet []byte) (isComposition, hasObjects, isEntryPoint bool) {
	const compositionType, headerBytes, stateOffset, objectCountOffset = 0x16, 3, 10, 13
	for len(packet) > objectCountOffset {
		if packet[0] == compositionType {
			return true, packet[objectCountOffset] > 0, packet[stateOffset]>>6 != 0
		}
		packet = packet[min(headerBytes+int(binary.BigEndian.Uint16(packet[1:])), len(packet)):]
	}
	return false, false, false
}
