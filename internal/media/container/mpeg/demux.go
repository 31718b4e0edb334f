package mpeg

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

const (
	// A scan reads windowBytes at a time, and handles the packets that start before the last lookAheadBytes.
	windowBytes = 512 << 10
	// lookAheadBytes covers a PES packet of a program stream, and maxMapSpanBytes.
	lookAheadBytes = 65 << 10
	// syncPacketCount consecutive sync bytes identify the packets of a transport stream.
	syncPacketCount = 5
	// minProgramZeroRunBytes exceeds the empty sectors that Video CDs have between packs.
	minProgramZeroRunBytes = 256 << 10
)

// Demuxer reads the packets of a transport or program stream in order.
type Demuxer struct {
	Description *media.Description
	// Visit receives each picture of the video, if its codec has start codes, and each PES header with a timestamp of the other
	// streams. Those of one stream are in order. The timestamps are those of the source, without any Span.
	Visit func(*container.Packet) error
	// VisitZeroRun, if set, receives each zero-filled range between two packets.
	VisitZeroRun func(source.Range)
	// VisitGap, if set, receives each other long range without packets, and any that follows the last packet.
	VisitGap func(source.Range)
	// Survey, if set, must have had no other bytes.
	Survey *Survey

	videoID  int64
	splitter *container.PictureSplitter
	// packetSize is that of a transport stream, or 0 while the demuxer is not synchronized.
	packetSize int
	// previousEnd is the end of the last packet, or 0. hasZeroRun means that a zero-filled range follows it.
	previousEnd int64
	hasZeroRun  bool
	// startOffset is the argument of Scan.
	startOffset int64
	// hasStarted means that the video has had a PES header.
	hasStarted bool
	packet     container.Packet
}

// Scan reads content from the first packet after offset up to its end, or up to an error of Visit.
func (d *Demuxer) Scan(content *io.SectionReader, offset int64) error {
	d.videoID, d.splitter, d.packetSize, d.previousEnd, d.hasStarted = unknownStreamID, nil, 0, 0, false
	d.startOffset = offset
	if video := d.Description.Video; video != nil {
		if d.splitter = container.NewPictureSplitter(video.Codec, d.visitPacket); d.splitter != nil {
			d.videoID = video.ID
			d.Survey.watchPictures(d.splitter)
		}
	}
	scanWindow := d.scanProgramWindow
	if d.Description.Format == media.FormatMPEGTS {
		scanWindow = d.scanTransportWindow
	}
	for buffer, data := make([]byte, windowBytes+maxHeaderBytes), []byte(nil); offset < content.Size(); {
		keptCount := copy(buffer, data)
		data = buffer[:min(windowBytes, content.Size()-offset)]
		if count, err := content.ReadAt(data[keptCount:], offset+int64(keptCount)); keptCount+count < len(data) {
			return err
		}
		end := len(data) - lookAheadBytes
		if offset+int64(len(data)) == content.Size() {
			end = len(data)
		}
		clear(buffer[len(data):][:maxHeaderBytes]) // The parser of a header can read on into these.
		position, err := scanWindow(data, offset, end)
		if err != nil {
			return err
		}
		data, offset = data[min(position, len(data)):], offset+int64(position)
	}
	if d.VisitGap != nil && d.previousEnd > 0 && d.previousEnd < content.Size() {
		d.VisitGap(source.Range{Start: d.previousEnd, End: content.Size()})
	}
	if d.splitter == nil {
		return nil
	}
	return d.splitter.Flush()
}

// reportGap passes VisitGap the range before the packet at offset, unless endGap reports it.
// Before the first packet, only zeros are no header of a recorder.
func (d *Demuxer) reportGap(offset int64) {
	isFirst := d.previousEnd == 0
	if d.VisitGap != nil && offset-max(d.previousEnd, d.startOffset) >= minProgramZeroRunBytes && d.hasZeroRun == isFirst {
		d.VisitGap(source.Range{Start: d.previousEnd, End: offset})
	}
}

func (d *Demuxer) visitPacket(packet *container.Packet) error {
	d.Survey.addPacket(packet, d.Description)
	return d.Visit(packet)
}

// skipBytes takes bytes that belong to no packet.
func (d *Demuxer) skipBytes(data []byte) {
	d.hasZeroRun = d.hasZeroRun || bytes.Contains(data, zeroRun)
}

// endGap reports the range before the packet at offset, if it has a run of zeros and at least minBytes.
func (d *Demuxer) endGap(offset, minBytes int64) error {
	if d.hasZeroRun = false; d.previousEnd == 0 || offset-d.previousEnd < minBytes {
		return nil
	} else if d.Survey.addGap(d.previousEnd, offset); d.VisitZeroRun != nil {
		d.VisitZeroRun(source.Range{Start: d.previousEnd, End: offset})
	}
	if d.hasStarted = false; d.splitter == nil {
		return nil
	}
	return d.splitter.Flush()
}

// findTransportPacket returns the position of the first packet that starts in the first end bytes of data, and the packet size.
func findTransportPacket(data []byte, end int) (position, packetSize int) {
	isSynchronized := func(position, size int) bool {
		for count := 0; count < syncPacketCount && position < len(data); count, position = count+1, position+size {
			if data[position] != transportSyncByte {
				return false
			}
		}
		return true
	}
	for ; ; position++ {
		distance := bytes.IndexByte(data[position:end], transportSyncByte)
		if position += distance; distance < 0 {
			return end, 0
		}
		for _, size := range packetSizes {
			// The arrival time before each packet of M2TS can start with the value of the sync byte.
			if isSynchronized(position, size) && (size != 192 || !isSynchronized(position+4, size)) {
				return position, size
			}
		}
	}
}

// scanTransportWindow handles the packets that start in the first end bytes of data, which lies at offset.
// It returns the position at which the next call must start.
func (d *Demuxer) scanTransportWindow(data []byte, offset int64, end int) (position int, err error) {
	const scramblingFlags = 0xC0
	for ; position < end && err == nil; position += d.packetSize {
		if d.packetSize == 0 || data[position] != transportSyncByte {
			start := max(position-max(d.packetSize-1, 0), 0) // The last packet can be truncated.
			distance, size := findTransportPacket(data[start:], end-start)
			if position, d.packetSize = start+distance, size; d.previousEnd > 0 {
				d.Survey.addGap(d.previousEnd-1, offset+int64(position))
			}
			if d.skipBytes(data[start:min(position+zeroRunBytes*(1-min(size, 1)), len(data))]); size == 0 {
				return position, nil
			} else if d.reportGap(offset + int64(position)); d.hasZeroRun {
				err = d.endGap(offset+int64(position), zeroRunBytes)
			}
		}
		if err != nil || position+transportPacketBytes > len(data) {
			return len(data), err
		}
		packet := data[position:][:transportPacketBytes]
		d.previousEnd = offset + int64(position+transportPacketBytes)
		switch id, payloadOffset := parsePID(packet), findPayloadOffset(packet); {
		case packet[3]&(scramblingFlags|payloadFlag) != payloadFlag || payloadOffset >= transportPacketBytes:
		case packet[1]&unitStartFlag == 0:
			if id == d.videoID && d.hasStarted {
				err = d.splitter.AddBytes(packet[payloadOffset:])
			}
		case !bytes.HasPrefix(packet[payloadOffset:], startCodePrefix):
			d.Survey.addSection(data[position:], offset+int64(position), payloadOffset, d.packetSize)
		case len(d.Description.ProgramStreamIDs) == 0 || slices.Contains(d.Description.ProgramStreamIDs, id):
			err = d.addPESPacket(id, packet[payloadOffset:], offset+int64(position), payloadOffset)
		}
	}
	return position, err
}

// scanProgramWindow is scanTransportWindow for a program stream.
func (d *Demuxer) scanProgramWindow(data []byte, offset int64, end int) (position int, err error) {
	for position < end && err == nil {
		distance := bytes.Index(data[position:], startCodePrefix)
		if distance < 0 || position+distance >= end {
			d.skipBytes(data[position:])
			return end, nil
		}
		d.skipBytes(data[position : position+distance])
		if position += distance; position+packetPrefixBytes > len(data) || data[position+3] <= packStartID {
			position += len(startCodePrefix)
			continue
		} else if d.reportGap(offset + int64(position)); d.hasZeroRun {
			err = d.endGap(offset+int64(position), minProgramZeroRunBytes)
		}
		packet := data[position:min(position+packetPrefixBytes+int(binary.BigEndian.Uint16(data[position+4:])), len(data))]
		if next := position + len(packet); next+len(startCodePrefix) <= len(data) && data[next]|data[next+1] != 0 {
			// The packet of a truncated recording ends where another recording starts.
			packet, _, _ = bytes.Cut(packet, packStartCode)
		}
		if err == nil && len(packet) > packetPrefixBytes {
			err = d.addPESPacket(findProgramStreamID(packet), packet, offset+int64(position), 0)
		}
		position += len(packet)
		d.previousEnd = offset + int64(position)
	}
	return position, err
}

// addPESPacket takes the start of a PES packet, which lies headerBytes after offset. Its capacity reaches maxHeaderBytes.
func (d *Demuxer) addPESPacket(id int64, data []byte, offset int64, headerBytes int) error {
	if id == unknownStreamID {
		return nil
	}
	h := header{offset: offset + int64(headerBytes), id: id, fields: findTimestampFields(data[:maxHeaderBytes])}
	d.packet = container.Packet{Sample: container.Sample{Offset: offset}, StreamID: id, HasPTS: h.fields != nil}
	if d.packet.HasPTS {
		d.packet.PTS, d.packet.DTS = h.getPresentationTime(), h.getDecodeTime()
		d.Survey.addHeader(h)
	}
	if id != d.videoID {
		if d.packet.HasPTS {
			return d.visitPacket(&d.packet)
		}
		return nil
	}
	var payload []byte
	if d.hasStarted = true; len(data) > packetPrefixBytes {
		payload = findPayload(data)
	}
	d.Survey.addVideoPacket(&d.packet, d.splitter.CountBytes(), len(payload))
	d.splitter.StartPacket(d.packet)
	return d.splitter.AddBytes(payload)
}
