// Package codec holds the primitives of the store's binary formats.
package codec

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/dimora/playhead/internal/segment"
)

// Decoder reads fields in order. After the first malformed field every read
// returns zero, and Finish reports the error.
type Decoder struct {
	remaining   []byte
	isMalformed bool
}

// NewDecoder returns a Decoder of encoded.
func NewDecoder(encoded []byte) *Decoder { return &Decoder{remaining: encoded} }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.remaining) }

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.remaining, d.isMalformed = nil, true }

// Finish returns an error that names recordName if the input is malformed or has unread bytes.
func (d *Decoder) Finish(recordName string) error {
	if d.isMalformed || len(d.remaining) > 0 {
		return fmt.Errorf("encoded %s is malformed", recordName)
	}
	return nil
}

// ReadFixed returns the next size bytes, which alias the input.
func (d *Decoder) ReadFixed(size int) []byte {
	if len(d.remaining) < size {
		d.Fail()
		return make([]byte, size)
	}
	field := d.remaining[:size]
	d.remaining = d.remaining[size:]
	return field
}

// ReadUvarint reverses binary.AppendUvarint.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

// ReadAtMost reads a varint, and fails if it exceeds limit.
func (d *Decoder) ReadAtMost(limit uint64) uint64 {
	value := d.ReadUvarint()
	if value > limit {
		d.Fail()
		return 0
	}
	return value
}

// ReadUint32 reads a varint of at most 32 bits.
func (d *Decoder) ReadUint32() uint32 { return uint32(d.ReadAtMost(math.MaxUint32)) }

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() byte { return d.ReadFixed(1)[0] }

// ReadFixed64 reads eight bytes in big-endian order.
func (d *Decoder) ReadFixed64() uint64 { return binary.BigEndian.Uint64(d.ReadFixed(8)) }

// ReadString reverses AppendString.
func (d *Decoder) ReadString() string {
	return string(d.ReadFixed(int(d.ReadAtMost(uint64(len(d.remaining))))))
}

// ReadDigest reads a SHA-256 digest.
func (d *Decoder) ReadDigest() segment.Digest {
	return segment.Digest(d.ReadFixed(len(segment.Digest{})))
}

// ReadTitle reverses segment.TitleVersion.AppendTo.
func (d *Decoder) ReadTitle() segment.TitleVersion {
	title, _ := segment.DecodeTitleVersion(d.ReadFixed(segment.TitleVersionSize)) // Only a wrong size fails.
	return title
}

// ReadKey reverses segment.Key.AppendTo.
func (d *Decoder) ReadKey() segment.Key {
	key, _ := segment.DecodeKey(d.ReadFixed(segment.KeySize)) // Only a wrong size fails.
	return key
}

// AppendString appends text after its length.
func AppendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}
