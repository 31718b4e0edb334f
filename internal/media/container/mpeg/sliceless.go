package mpeg

import (
	"bytes"
	"io"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
)

// maxSlicelessSpanBytes bounds the distance from a PES packet without a picture to the next one of its stream.
const maxSlicelessSpanBytes = 1 << 20

// unitHeadBytes is the most that container.IsDroppableUnit reads.
const unitHeadBytes = 3

// isDroppablePES reports whether a PES packet of video has only units of container.IsDroppableUnit, and the next one has its own
// timestamp. libav would join both, and give the picture the first timestamp. data starts with the transport packet at offset.
func isDroppablePES(codec string, source *io.SectionReader, offset int64, data []byte) (isDroppable bool, err error) {
	const growthFactor = 8
	for container.HasNALUnits(codec) && err == nil {
		if isDroppable, isKnown := classifyPES(codec, data); isKnown {
			return isDroppable, nil
		} else if len(data) >= maxSlicelessSpanBytes || offset+int64(len(data)) >= source.Size() {
			break
		}
		size := min(growthFactor*len(data), maxSlicelessSpanBytes)
		if len(data) < transportPacketBytes {
			size = transportPacketBytes
		}
		data, err = readRange(source, offset, offset+int64(size))
	}
	return false, err
}

// classifyPES is isDroppablePES within data. The first transport packet of an ordinary PES packet decides.
func classifyPES(codec string, data []byte) (isDroppable, isKnown bool) {
	if len(data) < transportPacketBytes {
		return false, false
	}
	first := data[min(findPayloadOffset(data), transportPacketBytes):transportPacketBytes]
	if len(first) <= packetPrefixBytes || hasEssentialUnit(codec, findPayload(first)) {
		return false, true
	}
	payload := slices.Clip(findPayload(first))
	_, packetSize := findTransportPacket(data, 1)
	for position := packetSize; position+transportPacketBytes <= len(data); position += packetSize {
		packet := data[position:][:transportPacketBytes]
		if packetSize == 0 || packet[0] != transportSyncByte {
			return false, true
		} else if parsePID(packet) != parsePID(data) || packet[3]&payloadFlag == 0 {
			continue
		}
		rest := packet[min(findPayloadOffset(packet), len(packet)):]
		if packet[1]&unitStartFlag != 0 {
			var head [maxHeaderBytes]byte
			copy(head[:], rest)
			// The zeros complete the head of a short last unit.
			return startsWithUnit(payload) && !hasEssentialUnit(codec, append(payload, make([]byte, unitHeadBytes)...)) &&
				findTimestampFields(head[:]) != nil && len(rest) > packetPrefixBytes && startsWithUnit(findPayload(rest)), true
		}
		searchStart := max(len(payload)-unitHeadBytes-len(startCodePrefix), 0)
		if payload = append(payload, rest...); hasEssentialUnit(codec, payload[searchStart:]) {
			return false, true
		}
	}
	return false, false
}

func startsWithUnit(payload []byte) bool {
	return bytes.HasPrefix(payload, startCodePrefix) || bytes.HasPrefix(payload, []byte{0, 0, 0, 1})
}

// hasEssentialUnit ignores a unit whose head lies beyond payload.
func hasEssentialUnit(codec string, payload []byte) bool {
	for {
		if _, payload, _ = bytes.Cut(payload, startCodePrefix); len(payload) < unitHeadBytes {
			return false
		} else if !container.IsDroppableUnit(codec, payload) {
			return true
		}
	}
}
