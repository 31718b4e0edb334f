// Package h264 examines H.264 packets without decoding them: their NAL units, and whether they fit a set of SPSs and PPSs.
package h264

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/Eyevinn/mp4ff/avc"
)

// LengthSize is the size of the prefix of each NAL unit in the packets that this package takes and returns.
const LengthSize = 4

// ListUnits iterates over the NAL units in data, which have prefixes of lengthSize bytes, up to the first empty one.
// The last can be incomplete. HEVC has the same framing.
func ListUnits(data []byte, lengthSize int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := data; len(rest) > lengthSize; {
			length := 0
			for _, octet := range rest[:lengthSize] {
				length = length<<8 | int(octet)
			}
			unit := rest[lengthSize:][:min(length, len(rest)-lengthSize)]
			if len(unit) == 0 || !yield(unit) {
				return
			}
			rest = rest[lengthSize+len(unit):]
		}
	}
}

// JoinUnits returns the packet that consists of units.
func JoinUnits(units [][]byte) (packet []byte) {
	for _, unit := range units {
		packet = append(binary.BigEndian.AppendUint32(packet, uint32(len(unit))), unit...)
	}
	return packet
}

// ConvertLengths returns packet with NAL unit lengths of newSize bytes instead of oldSize. Each unit must fit newSize.
func ConvertLengths(packet []byte, oldSize, newSize int) (converted []byte) {
	if oldSize == newSize {
		return packet
	}
	for unit := range ListUnits(packet, oldSize) {
		length := binary.BigEndian.AppendUint32(nil, uint32(len(unit)))
		converted = append(append(converted, length[LengthSize-newSize:]...), unit...)
	}
	return converted
}

// TrimPadding removes the zero bytes that can follow a NAL unit.
func TrimPadding(unit []byte) []byte { return bytes.TrimRight(unit, "\x00") }

func isSlice(unit []byte) bool {
	return avc.GetNaluType(unit[0]) == avc.NALU_NON_IDR || avc.GetNaluType(unit[0]) == avc.NALU_IDR
}

func isParameterSet(unit []byte) bool {
	return avc.GetNaluType(unit[0]) == avc.NALU_SPS || avc.GetNaluType(unit[0]) == avc.NALU_PPS
}

// IsSliceless reports whether packet is well-formed, but holds only units such as SEI messages and parameter sets.
func IsSliceless(packet []byte) bool {
	var units [][]byte
	for unit := range ListUnits(packet, LengthSize) {
		if unitType := avc.GetNaluType(unit[0]); unitType < avc.NALU_SEI || unitType > avc.NALU_FILL {
			return false
		}
		units = append(units, unit)
	}
	padding, isComplete := bytes.CutPrefix(packet, JoinUnits(units))
	return len(units) > 0 && isComplete && len(TrimPadding(padding)) == 0
}

// InsertParameterSets returns a copy of packet that has sets, unless it has its own with the same IDs.
func InsertParameterSets(packet []byte, sets [][]byte) []byte {
	merged, units := NewParameterSets(sets), [][]byte{}
	for unit := range ListUnits(packet, LengthSize) {
		// An access unit delimiter is optional, and would have to be first.
		if merged.addUnit(unit); !isParameterSet(unit) && avc.GetNaluType(unit[0]) != avc.NALU_AUD {
			units = append(units, unit)
		}
	}
	return JoinUnits(append(merged.ListUnits(), units...))
}
