package mpeg

import (
	"io"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
)

// maxHeadSpanBytes covers the transport packets of container.PacketPrefixBytes, and those of other streams between them.
const maxHeadSpanBytes = 16 << 10

// WatchPacketHeads returns a view of a transport stream. Before a read returns, it passes visit the first bytes of
// each PES packet of streamID that starts in its range. Concurrent reads call visit concurrently.
func WatchPacketHeads(source *io.SectionReader, streamID int64, visit func(head []byte)) *io.SectionReader {
	return io.NewSectionReader(headWatcher{source, streamID, visit}, 0, source.Size())
}

type headWatcher struct {
	source   io.ReaderAt
	streamID int64
	visit    func(head []byte)
}

func (w headWatcher) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := w.source.ReadAt(buffer, offset)
	data := make([]byte, count+maxHeadSpanBytes)
	// After a failure, the next read fails too, so the rest of such a packet is never decoded.
	extraCount, _ := w.source.ReadAt(data[copy(data, buffer[:count]):], offset+int64(count))
	data = data[:count+extraCount]
	for h := range listHeaders(data[:min(len(data), count+transportPacketBytes+maxHeaderBytes)], 0) {
		if start := findPacketStart(data, int(h.offset)); start >= 0 && parsePID(data[start:]) == w.streamID {
			if packet := joinPacketHead(data[start:]); len(packet) > packetPrefixBytes {
				w.visit(findPayload(packet))
			}
		}
	}
	return count, err
}

// joinPacketHead returns about container.PacketPrefixBytes of the PES packet that starts in the first transport packet of data.
func joinPacketHead(data []byte) (joined []byte) {
	sizeIndex := slices.IndexFunc(packetSizes, func(size int) bool {
		return 2*size < len(data) && data[size] == transportSyncByte && data[2*size] == transportSyncByte
	})
	for start := 0; start+transportPacketBytes <= len(data); start += packetSizes[max(sizeIndex, 0)] {
		packet := data[start:][:transportPacketBytes]
		switch {
		case packet[0] != transportSyncByte || len(joined) >= container.PacketPrefixBytes:
			return joined
		case parsePID(packet) != parsePID(data) || packet[3]&payloadFlag == 0:
			continue
		case start > 0 && packet[1]&unitStartFlag != 0:
			return joined
		}
		joined = append(joined, packet[min(findPayloadOffset(packet), len(packet)):]...)
	}
	return joined
}
