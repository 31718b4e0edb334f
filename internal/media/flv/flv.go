// Package flv carries the H.264 or AAC packets of an encoder process. Unlike
// MP4 and Annex B, FLV delivers each packet, with its length and timestamp, as
// soon as it is encoded.
package flv

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"
	"time"
)

const (
	fileHeaderBytes = 9
	// tagHeaderBytes includes the size of the previous tag.
	tagHeaderBytes   = 15
	audioHeaderBytes = 2
	videoHeaderBytes = 5

	tagTypeAudio = 8
	tagTypeVideo = 9

	packetTypeConfiguration = 0
	packetTypeFrame         = 1
	frameTypeKey            = 1
)

// Packet is one encoded frame.
type Packet struct {
	Data []byte
	// PresentationTime has a resolution of one millisecond.
	PresentationTime time.Duration
	IsKeyframe       bool
}

// Reader reads a file with one stream.
type Reader struct {
	// Configuration is the decoder configuration record. It is set once ReadPacket has returned a packet.
	Configuration []byte

	input          *bufio.Reader
	bytesToDiscard int
}

// NewReader returns a reader of input, which starts with the file header.
func NewReader(input io.Reader) *Reader {
	return &Reader{input: bufio.NewReader(input), bytesToDiscard: fileHeaderBytes}
}

// ReadPacket returns the next packet in decoding order, or io.EOF if no complete packet follows.
func (r *Reader) ReadPacket() (Packet, error) {
	for {
		tagType, milliseconds, body, err := r.readTag()
		if err != nil {
			return Packet{}, err
		}
		packet := Packet{IsKeyframe: true}
		switch {
		case tagType == tagTypeAudio && len(body) >= audioHeaderBytes:
			packet.Data = body[audioHeaderBytes:]
		case tagType == tagTypeVideo && len(body) >= videoHeaderBytes:
			packet.Data, packet.IsKeyframe = body[videoHeaderBytes:], body[0]>>4 == frameTypeKey
			milliseconds += int32(binary.BigEndian.Uint32(body[1:])) << 8 >> 8
		default:
			continue
		}
		// Timestamps have 31 bits, and negative decode times wrap around.
		packet.PresentationTime = time.Duration(milliseconds&math.MaxInt32) * time.Millisecond
		switch body[1] {
		case packetTypeConfiguration:
			r.Configuration = packet.Data
		case packetTypeFrame:
			return packet, nil
		}
	}
}

func (r *Reader) readTag() (tagType byte, milliseconds int32, body []byte, err error) {
	header, err := r.readBytes(r.bytesToDiscard + tagHeaderBytes)
	if err != nil {
		return 0, 0, nil, err
	}
	header, r.bytesToDiscard = header[r.bytesToDiscard:], 0
	body, err = r.readBytes(int(binary.BigEndian.Uint32(header[4:]) & 0xffffff))
	timestamp := binary.BigEndian.Uint32(header[8:]) // The most significant byte comes last.
	return header[4], int32(timestamp>>8 | timestamp<<24), body, err
}

func (r *Reader) readBytes(count int) ([]byte, error) {
	data := make([]byte, count)
	_, err := io.ReadFull(r.input, data)
	if err == io.ErrUnexpectedEOF {
		err = io.EOF
	}
	return data, err
}
