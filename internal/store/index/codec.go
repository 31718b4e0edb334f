package index

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/dimora/playhead/internal/segment"
)

// decoder reads fields in order. After the first malformed field every read
// returns zero, and finish reports the error.
type decoder struct {
	remaining   []byte
	isMalformed bool
}

func (d *decoder) fail() { d.remaining, d.isMalformed = nil, true }

func (d *decoder) finish(recordName string) error {
	if d.isMalformed || len(d.remaining) > 0 {
		return fmt.Errorf("encoded %s is malformed", recordName)
	}
	return nil
}

func (d *decoder) readFixed(size int) []byte {
	if len(d.remaining) < size {
		d.fail()
		return make([]byte, size)
	}
	field := d.remaining[:size]
	d.remaining = d.remaining[size:]
	return field
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

func (d *decoder) readAtMost(limit uint64) uint64 {
	value := d.readUvarint()
	if value > limit {
		d.fail()
		return 0
	}
	return value
}

func (d *decoder) readUint32() uint32  { return uint32(d.readAtMost(math.MaxUint32)) }
func (d *decoder) readByte() byte      { return d.readFixed(1)[0] }
func (d *decoder) readBool() bool      { return d.readAtMost(1) == 1 }
func (d *decoder) readFixed64() uint64 { return binary.BigEndian.Uint64(d.readFixed(8)) }

func (d *decoder) readString() string {
	return string(d.readFixed(int(d.readAtMost(uint64(len(d.remaining))))))
}

func (d *decoder) readDigest() segment.Digest {
	return segment.Digest(d.readFixed(len(segment.Digest{})))
}

func (d *decoder) readTitle() segment.TitleVersion {
	title, _ := segment.DecodeTitleVersion(d.readFixed(segment.TitleVersionSize)) // Only a wrong size fails.
	return title
}

func (d *decoder) readKey() segment.Key {
	key, _ := segment.DecodeKey(d.readFixed(segment.KeySize)) // Only a wrong size fails.
	return key
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}
