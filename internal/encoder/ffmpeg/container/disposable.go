package container

import "github.com/Eyevinn/mp4ff/avc"

// IsDisposableH264 reports whether no other frame can refer to the frame in
// packet, which is a sequence of NAL units with prefixes of lengthSize bytes.
func IsDisposableH264(packet []byte, lengthSize int) bool {
	const referenceMask = 0x60 // nal_ref_idc, which is also nonzero in parameter sets.
	hasSlice := false
	for len(packet) > lengthSize {
		length := ParseUint(packet[:lengthSize])
		packet = packet[lengthSize:]
		if length == 0 || length > uint64(len(packet)) || packet[0]&referenceMask != 0 {
			return false
		}
		hasSlice = hasSlice || avc.GetNaluType(packet[0]) == avc.NALU_NON_IDR
		packet = packet[length:]
	}
	return hasSlice
}

// ParseUint returns the big-endian integer in data.
func ParseUint(data []byte) (value uint64) {
	for _, octet := range data {
		value = value<<8 | uint64(octet)
	}
	return value
}
