package mpeg

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/dimora/playhead/internal/media/container"
)

const (
	packStartID = 0xBA
	// packetPrefixBytes covers the start code and the length of a packet.
	packetPrefixBytes = 6
	// packSearchBytes is the size of one read in search of a pack, and the range at which bisection ends.
	packSearchBytes = 64 << 10
)

var packStartCode = []byte{0, 0, 1, packStartID}

// scanPackets calls visit for each packet of a program stream, from the first
// pack after start on, until it returns false. seconds is the PTS relative to referenceTicks, or NaN.
func scanPackets(reader *container.Reader, start, referenceTicks int64, visit func(packet []byte, seconds float64) bool) error {
	return scanPacketsFrom(reader, start, packStartCode, func(packet []byte, _ int64) bool {
		var head [maxHeaderBytes]byte
		copy(head[:], packet)
		if fields := findTimestampFields(head[:]); fields != nil {
			return visit(packet, float64(subtractTimestamps(parseTimestamp(fields), referenceTicks))/ticksPerSecond)
		}
		return visit(packet, math.NaN())
	})
}

// scanPacketsFrom is scanPackets from the first occurrence of signature on.
func scanPacketsFrom(
	reader *container.Reader, start int64, signature []byte, visit func(packet []byte, offset int64) bool,
) error {
	for offset := start; offset < reader.Size()-packetPrefixBytes; {
		if offset-start > container.MaxRangeBytes {
			return fmt.Errorf("%w: the scan from offset %d exceeds %d bytes", container.ErrUnsupported, start, container.MaxRangeBytes)
		}
		data, err := reader.ReadAtMost(offset, packSearchBytes)
		if err != nil {
			return err
		}
		distance := bytes.Index(data, signature)
		if distance < 0 {
			offset += int64(len(data) - len(signature))
			continue
		}
		if signature = startCodePrefix; distance > 0 || data[3] <= packStartID {
			offset += int64(max(distance, 1))
			continue
		}
		packet, err := reader.ReadAtMost(offset, packetPrefixBytes+int64(binary.BigEndian.Uint16(data[4:])))
		if err != nil || !visit(packet, offset) {
			return err
		}
		offset += int64(len(packet))
	}
	return nil
}

func isAnyPacket([]byte) bool { return true }

// bisectPackets returns an offset shortly before the selected packets at targetSeconds after referenceTicks.
func bisectPackets(
	reader *container.Reader, referenceTicks int64, targetSeconds float64, isSelected func(packet []byte) bool,
) (int64, error) {
	low, high := int64(0), reader.Size()
	for high-low > packSearchBytes {
		middle, isBeforeTarget := (low+high)/2, false
		err := scanPackets(reader, middle, referenceTicks, func(packet []byte, seconds float64) bool {
			isBeforeTarget = isSelected(packet) && seconds < targetSeconds
			return !isSelected(packet) || math.IsNaN(seconds)
		})
		switch {
		case err != nil:
			return 0, err
		case isBeforeTarget:
			low = middle
		default:
			high = middle
		}
	}
	return low, nil
}

// findPayload returns what follows the MPEG-1 or MPEG-2 header of a PES packet.
func findPayload(packet []byte) []byte {
	body := skipMPEG1Prefix(packet[packetPrefixBytes:])
	headerBytes := 1
	switch {
	case len(body) < 3:
		return nil
	case body[0]>>6 == 2:
		headerBytes = 3 + int(body[2])
	case body[0]>>5 == 1:
		headerBytes = timestampBytes * int(body[0]>>4-1)
	}
	return body[min(headerBytes, len(body)):]
}

// readLPCMPackets returns the packets of a substream between two times after referenceTicks. The first has a PTS.
func readLPCMPackets(
	reader *container.Reader, substreamID byte, referenceTicks int64, startSeconds, endSeconds float64,
) (packets []lpcmPacket, err error) {
	// The timestamps of sparse video are far from those of the neighbouring audio.
	isOwn := func(packet []byte) bool {
		payload := findPayload(packet)
		return packet[3] == privateStreamID && len(payload) > lpcmHeaderBytes && payload[0] == substreamID
	}
	offset, err := bisectPackets(reader, referenceTicks, startSeconds, isOwn)
	if err != nil {
		return nil, err
	}
	err = scanPackets(reader, offset, referenceTicks, func(packet []byte, seconds float64) bool {
		if !isOwn(packet) {
			return true
		}
		if payload := findPayload(packet); len(packets) > 0 || !math.IsNaN(seconds) {
			packets = append(packets, lpcmPacket{
				seconds: seconds, header: [lpcmHeaderBytes]byte(payload), samples: bytes.Clone(payload[lpcmHeaderBytes:]),
			})
		}
		return math.IsNaN(seconds) || seconds <= endSeconds
	})
	return packets, err
}
