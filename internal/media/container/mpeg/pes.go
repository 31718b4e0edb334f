package mpeg

import (
	"bytes"
	"iter"
)

const (
	ticksPerSecond = 90_000
	timestampBits  = 33
	timestampBytes = 5
	// maxHeaderBytes reaches from a start code to the end of its timestamps.
	maxHeaderBytes = 34

	privateStreamID, extendedStreamID = 0xBD, 0xFD
)

var startCodePrefix = []byte{0, 0, 1}

// header is a PES header with timestamps.
type header struct {
	offset   int64
	streamID byte
	// id is probe.Stream.ID. Only identifyHeaders sets it.
	id int64
	// fields aliases the PTS and, if present, the DTS.
	fields []byte
}

func (h header) isVideo() bool { return h.streamID&0xF0 == 0xE0 }

func (h header) getDecodeTime() int64 { return parseTimestamp(h.fields[len(h.fields)-timestampBytes:]) }

// listHeaders iterates over the headers in data, which lies at offset. A start
// code and the marker bits identify a header, so it needs no packet framing and
// serves transport streams of any packet size and program streams alike.
func listHeaders(data []byte, offset int64) iter.Seq[header] {
	return func(yield func(header) bool) {
		for position := 0; ; position += len(startCodePrefix) {
			distance := bytes.Index(data[position:], startCodePrefix)
			if position += distance; distance < 0 || position+maxHeaderBytes > len(data) {
				return
			}
			fields := findTimestampFields(data[position:][:maxHeaderBytes])
			if fields != nil && !yield(header{offset: offset + int64(position), streamID: data[position+3], fields: fields}) {
				return
			}
		}
	}
}

// identifyHeaders returns the headers in data, which lies at offset, whose streams it can identify.
func identifyHeaders(data []byte, offset int64, isTransport bool) (headers []header) {
	for h := range listHeaders(data, offset) {
		if position := int(h.offset - offset); isTransport {
			h.id = findPID(data, position)
		} else {
			h.id = findProgramStreamID(data[position:])
		}
		if h.id != unknownStreamID {
			headers = append(headers, h)
		}
	}
	return headers
}

// findTimestampFields returns nil unless packet starts with a video, audio or private PES header that has timestamps.
func findTimestampFields(packet []byte) []byte {
	if id := packet[3]; id != privateStreamID && id != extendedStreamID && (id < 0xC0 || id > 0xEF) {
		return nil
	}
	fields := skipMPEG1Prefix(packet[packetPrefixBytes:])
	switch {
	case packet[6]>>6 == 2 && packet[7]>>6 == packet[9]>>4: // MPEG-2 flags and header length.
		fields = packet[9:]
	case packet[4] == 0xFF: // An audio frame that ends in a start code, and the sync word of the next.
		return nil
	}
	hasField := func(index int, prefix byte) bool {
		field := fields[min(index*timestampBytes, len(fields)):]
		return len(field) >= timestampBytes && field[0]>>4 == prefix && field[0]&field[2]&field[4]&1 == 1
	}
	switch {
	case hasField(0, 2):
		return fields[:timestampBytes]
	case hasField(0, 3) && hasField(1, 1):
		return fields[:2*timestampBytes]
	default:
		return nil
	}
}

// skipMPEG1Prefix removes the stuffing and the buffer size from the start of a packet body.
func skipMPEG1Prefix(body []byte) []byte {
	for len(body) > 0 && body[0] == 0xFF {
		body = body[1:]
	}
	if len(body) > 2 && body[0]>>6 == 1 {
		return body[2:]
	}
	return body
}

func parseTimestamp(field []byte) int64 {
	return int64(field[0]>>1&7)<<30 | int64(field[1])<<22 | int64(field[2]>>1)<<15 | int64(field[3])<<7 | int64(field[4]>>1)
}

func putTimestamp(field []byte, ticks int64) {
	copy(field, []byte{
		field[0]&0xF1 | byte(ticks>>29)&0x0E, byte(ticks >> 22), byte(ticks>>14) | 1, byte(ticks >> 7), byte(ticks<<1) | 1,
	})
}

// subtractTimestamps returns the difference of smallest magnitude, allowing for wraparound.
func subtractTimestamps(a, b int64) int64 {
	return (a - b) << (64 - timestampBits) >> (64 - timestampBits)
}
