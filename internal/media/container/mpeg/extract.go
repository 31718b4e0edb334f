package mpeg

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	// The output of Excerpt.WriteStream has a program map with outputMapPID, and one stream with outputPID.
	outputMapPID, outputPID = 0x20, 0x21
	// transportPayloadBytes follow the header of a transport packet.
	transportPayloadBytes = transportPacketBytes - transportHeaderBytes
	// tableRepeatCount pairs of tables fill the bytes from which libav detects the format.
	tableRepeatCount = 6
	// transferPacketCount is the number of transport packets in one read or write.
	transferPacketCount = 512
)

// streamTypes holds the stream_type of codecs in a Blu-ray program, if their decoders need no stream analysis.
// That excludes LATM, whose stream_type libav does not map to a codec.
var streamTypes = map[string]byte{
	"mpeg1video": 0x01, "mpeg2video": 0x02, "mp2": 0x03, "mp3": 0x03, "aac": 0x0F, "h264": 0x1B, "hevc": 0x24,
	"pcm_bluray": 0x80, "ac3": 0x81, "dts": 0x82, "eac3": 0x84,
}

// canExtract reports whether the index of stream has a use.
func canExtract(description *media.Description, stream *media.Stream, isVideo bool) bool {
	sharesID := func(other media.ListedStream) bool { return other.ID == stream.ID && other.Index != stream.Index }
	if video := description.Video; streamTypes[stream.Codec] == 0 || slices.ContainsFunc(description.Listed, sharesID) {
		return false
	} else if isVideo && description.Format == media.FormatMPEGTS {
		return !video.HasSparseEnd && video.UntimedFrameCount == 0 && video.FlushedFrameDuration == 0
	}
	return !isVideo || CanDemultiplexVideo(description)
}

// GetTimestampOffset converts the timestamps of WriteStream to source timestamps. It keeps a wraparound out of them.
func (e *Excerpt) GetTimestampOffset() time.Duration {
	return timescale.ConvertToDuration(e.PTS).Truncate(time.Second) - time.Hour
}

// WriteStream writes a transport stream that holds only the packets of the excerpt. source has its stored timestamps.
func (e *Excerpt) WriteStream(writer io.Writer, source *io.SectionReader, description *media.Description, layout Layout) error {
	w := &excerptWriter{
		Excerpt: e, output: bufio.NewWriterSize(writer, transferPacketCount*transportPacketBytes), reader: container.NewReader(source),
		source: source, description: description, layout: layout,
	}
	w.reader.PlanReads(e.Sample)
	w.writeTables()
	copyPackets := w.copyTransportPackets
	if description.Format == media.FormatMPEGPS {
		copyPackets = w.copyProgramPackets
	}
	if err := copyPackets(); err != nil {
		return err
	}
	return w.output.Flush()
}

// excerptWriter is the state of Excerpt.WriteStream.
type excerptWriter struct {
	*Excerpt
	// output keeps its first error.
	output      *bufio.Writer
	source      *io.SectionReader
	reader      *container.Reader
	description *media.Description
	layout      Layout
	// continuityCounter counts the transport packets of the stream, and timedCount its PES packets with a timestamp.
	continuityCounter byte
	timedCount        int
}

func (w *excerptWriter) writeTables() {
	const reserved13, reserved12 = 0xE0, 0xF0
	buildTable := func(tableID byte, body ...byte) []byte {
		section := append([]byte{tableID, 0xB0, byte(len(body) + 9), 0, 1, 0xC1, 0, 0}, body...)
		return append([]byte{0}, binary.BigEndian.AppendUint32(section, computeChecksum(section))...)
	}
	for range tableRepeatCount {
		_ = w.writeUnit(0, buildTable(0, 0, 1, reserved13, outputMapPID))
		_ = w.writeUnit(outputMapPID, buildTable(2, reserved13, outputPID, reserved12, 6, 5, 4, 'H', 'D', 'M', 'V',
			streamTypes[w.timeRange.Stream.Codec], reserved13, outputPID, reserved12, 0))
	}
}

// writeUnit divides a table or a PES packet into transport packets.
func (w *excerptWriter) writeUnit(pid byte, unit []byte) (err error) {
	flags := byte(unitStartFlag)
	for payload := range slices.Chunk(unit, transportPayloadBytes) {
		packet := []byte{transportSyncByte, flags, pid, payloadFlag}
		if size := transportPayloadBytes - len(payload); size > 0 {
			packet[3] |= adaptationFlag
			packet = append(packet, append([]byte{byte(size - 1), 0}, bytes.Repeat([]byte{0xFF}, size)...)[:size]...)
		}
		flags, err = 0, w.writePacket(append(packet, payload...))
	}
	return err
}

func (w *excerptWriter) writePacket(packet []byte) error {
	w.continuityCounter++
	packet[3] = packet[3]&0xF0 | w.continuityCounter&0x0F
	_, err := w.output.Write(packet)
	return err
}

// writePES writes a PES packet with the PTS in fields, if there are any.
func (w *excerptWriter) writePES(fields, payload []byte) error {
	extension := []byte{0x80, 0, 0} // The flags and the header length of MPEG-2.
	if fields != nil {
		extension = append([]byte{0x80, 0x80, timestampBytes, 0x20 | fields[0]&0x0F}, fields[1:timestampBytes]...)
	}
	// A length of 0 extends the packet up to the next one.
	return w.writeUnit(outputPID, slices.Concat(startCodePrefix, []byte{privateStreamID, 0, 0}, extension, payload))
}

// shiftTimestamps rewrites the timestamps of the PES packet at offset, and reports whether the excerpt ends before it.
func (w *excerptWriter) shiftTimestamps(packet []byte, offset int64) (fields []byte, hasEnded bool) {
	var head [maxHeaderBytes]byte
	copy(head[:], packet)
	if fields = findTimestampFields(head[:]); fields == nil {
		return nil, false
	}
	var ticks int64
	for field := range slices.Chunk(fields, timestampBytes) {
		ticks = w.layout.convertTicks(w.description, offset, parseTimestamp(field))
		putTimestamp(field, ticks-int64(w.GetTimestampOffset()/time.Second)*ticksPerSecond)
	}
	copy(packet, head[:])
	w.timedCount++
	return fields, timescale.ConvertToDuration(ticks) > w.timeRange.End+endMargin &&
		(w.timeRange.Stream.Codec != "h264" || w.timedCount > media.RecoveryPacketCount)
}

func (w *excerptWriter) copyTransportPackets() error {
	data, err := w.reader.ReadAtMost(w.Offset, int64(syncPacketCount*slices.Max(packetSizes)))
	_, packetSize := findTransportPacket(data, min(len(data), 1))
	for offset := w.Offset; offset+transportPacketBytes <= w.reader.Size() && err == nil; offset += int64(packetSize) {
		var packet []byte
		if packet, err = w.reader.ReadRange(offset, transportPacketBytes); err != nil {
			return err
		} else if packetSize == 0 || packet[0] != transportSyncByte {
			return fmt.Errorf("%w: no transport packet starts at offset %d", container.ErrUnsupported, offset)
		} else if parsePID(packet) != w.timeRange.Stream.ID || packet[3]&payloadFlag == 0 {
			continue
		}
		if payload := packet[min(findPayloadOffset(packet), len(packet)):]; packet[1]&unitStartFlag != 0 &&
			bytes.HasPrefix(payload, startCodePrefix) {
			if isDroppable, err := isDroppablePES(w.timeRange.Stream.Codec, w.source, offset, packet); err != nil {
				return err
			} else if isDroppable {
				eraseHeader(payload)
			} else if fields, hasEnded := w.shiftTimestamps(payload, offset); hasEnded {
				return nil
			} else if offset == w.Offset && len(w.configuration) > 0 {
				_ = w.writePES(fields, w.configuration)
			}
		}
		packet[1], packet[2] = packet[1]&^0x1F, outputPID
		err = w.writePacket(packet)
	}
	return err
}

func (w *excerptWriter) copyProgramPackets() (writeErr error) {
	const substreamHeaderBytes = 4
	err := scanPacketsFrom(w.reader, w.Offset, startCodePrefix, func(packet []byte, offset int64) bool {
		if len(packet) <= packetPrefixBytes || findProgramStreamID(packet) != w.timeRange.Stream.ID {
			return true
		}
		fields, hasEnded := w.shiftTimestamps(packet, offset)
		payload := findPayload(packet)
		if packet[3] == privateStreamID {
			payload = payload[min(substreamHeaderBytes, len(payload)):]
		}
		if !hasEnded {
			writeErr = w.writePES(fields, payload)
		}
		return !hasEnded && writeErr == nil
	})
	return cmp.Or(err, writeErr)
}
