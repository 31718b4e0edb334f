package flv

import (
	"bufio"
	"encoding/binary"
	"io"
)

const (
	codecAAC       = 0xAF
	codecH264      = 7
	frameTypeInter = 2
	// A full buffer is written at once, which bounds the delay of audio.
	audioBufferBytes, videoBufferBytes = 4 << 10, 256 << 10
)

// Writer writes what Reader reads. Every packet has its presentation time as its decode time.
type Writer struct {
	output           *bufio.Writer
	isVideo          bool
	previousTagBytes int
}

// NewWriter returns a writer of H.264 or AAC packets. The caller must Flush it.
func NewWriter(output io.Writer, isVideo bool) *Writer {
	bufferBytes := audioBufferBytes
	if isVideo {
		bufferBytes = videoBufferBytes
	}
	w := &Writer{output: bufio.NewWriterSize(output, bufferBytes), isVideo: isVideo}
	_, _ = w.output.WriteString("FLV\x01\x05\x00\x00\x00\x09") // The buffer is empty.
	return w
}

// WriteConfiguration writes the decoder configuration record of the packets that follow.
func (w *Writer) WriteConfiguration(record []byte) error {
	return w.writeTag(packetTypeConfiguration, Packet{Data: record, IsKeyframe: true})
}

// WritePacket writes the next packet in decoding order.
func (w *Writer) WritePacket(packet Packet) error { return w.writeTag(packetTypeFrame, packet) }

// Flush writes the buffered packets.
func (w *Writer) Flush() error { return w.output.Flush() }

func (w *Writer) writeTag(packetType byte, packet Packet) error {
	tagType, prefix := uint32(tagTypeAudio), []byte{codecAAC, packetType}
	if w.isVideo {
		if tagType, prefix = tagTypeVideo, []byte{frameTypeInter<<4 | codecH264, packetType, 0, 0, 0}; packet.IsKeyframe {
			prefix[0] = frameTypeKey<<4 | codecH264
		}
	}
	header, bodyBytes := make([]byte, tagHeaderBytes), len(prefix)+len(packet.Data)
	milliseconds := uint32(packet.PresentationTime.Milliseconds())
	binary.BigEndian.PutUint32(header, uint32(w.previousTagBytes))
	binary.BigEndian.PutUint32(header[4:], tagType<<24|uint32(bodyBytes))
	binary.BigEndian.PutUint32(header[8:], milliseconds<<8|milliseconds>>24)
	w.previousTagBytes = tagHeaderBytes - 4 + bodyBytes
	_, _ = w.output.Write(append(header, prefix...)) // The next write repeats an error.
	_, err := w.output.Write(packet.Data)
	return err
}
