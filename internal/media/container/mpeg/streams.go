package mpeg

import (
	"io"
	"slices"
)

const (
	transportPacketBytes = 188
	transportSyncByte    = 0x47
	unknownStreamID      = -1
	// packetContextBytes is how much findPacketStart needs before a payload: its own packet, and two more of any size.
	packetContextBytes = 3 * 204
	// A transport packet has unitStartFlag in byte 1 of its header, and the other flags in byte 3.
	transportHeaderBytes, unitStartFlag, adaptationFlag, payloadFlag = 4, 0x40, 0x20, 0x10
)

// findPID returns the PID of the transport packet whose payload starts with the PES header at position of data.
func findPID(data []byte, position int) int64 {
	if start := findPacketStart(data, position); start >= 0 {
		return parsePID(data[start:])
	}
	return unknownStreamID
}

func parsePID(packet []byte) int64 { return int64(packet[1]&0x1F)<<8 | int64(packet[2]) }

// findPayloadOffset returns the size of the header and the adaptation field of a transport packet.
func findPayloadOffset(packet []byte) int {
	if packet[3]&adaptationFlag == 0 {
		return transportHeaderBytes
	}
	return transportHeaderBytes + 1 + int(packet[transportHeaderBytes])
}

// findPacketStart returns the position of the transport packet that starts a unit with its payload at position of data, or -1.
// A PCR or the previous payload can resemble a header, so the neighbouring sync bytes decide between candidates.
// The earlier one wins a tie, since consecutive PCRs repeat their high bytes.
func findPacketStart(data []byte, position int) int {
	best := -1
	for start := position - transportHeaderBytes; start >= max(position-transportPacketBytes, 0); start-- {
		packet := data[start:]
		if packet[0] == transportSyncByte && packet[1]&unitStartFlag != 0 && start+findPayloadOffset(packet) == position &&
			(best < 0 || countNeighbours(data, start) >= countNeighbours(data, best)) {
			best = start
		}
	}
	return best
}

// countNeighbours returns how many of the two packets on each side of start have a sync byte, for the best packet size.
func countNeighbours(data []byte, start int) (maxCount int) {
	for _, size := range packetSizes {
		count := 0
		for position := start - 2*size; position <= start+2*size; position += size {
			if position != start && position >= 0 && position < len(data) && data[position] == transportSyncByte {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// findProgramStreamID returns ffmpeg's ID of the video or audio stream to which a packet of a program stream belongs.
func findProgramStreamID(packet []byte) int64 {
	const firstAudioSubstreamID = 0x80
	if packet[3] != privateStreamID {
		return 0x100 | int64(packet[3])
	}
	if payload := findPayload(packet); len(payload) > 0 && payload[0] >= firstAudioSubstreamID {
		return int64(payload[0])
	}
	return unknownStreamID
}

// SelectStreams returns a view of a transport stream in which only the PIDs in streamIDs have PES packets.
// ffmpeg would otherwise seek by the clock of another program. Without streamIDs it returns source.
func SelectStreams(source *io.SectionReader, streamIDs []int64) *io.SectionReader {
	if len(streamIDs) == 0 {
		return source
	}
	return rewriteHeaders(source, func(_ header, data []byte, position int) {
		if pid := findPID(data, position); pid != unknownStreamID && !slices.Contains(streamIDs, pid) {
			eraseHeader(data[position:])
		}
	})
}

// eraseHeader makes ffmpeg skip a PES packet of a transport stream.
func eraseHeader(packet []byte) { packet[0] = 0xFF }

// RemoveTransportHeaders returns the packets in data, which starts at a sync byte, without their headers.
func RemoveTransportHeaders(data []byte) (payloads []byte) {
	const headerBytes = 4
	packetBytes := transportPacketBytes
	if len(data) > packetBytes && data[packetBytes] != transportSyncByte {
		packetBytes += headerBytes // M2TS
	}
	for packet := range slices.Chunk(data, packetBytes) {
		payloads = append(payloads, packet[min(len(packet), headerBytes):min(len(packet), transportPacketBytes)]...)
	}
	return payloads
}
