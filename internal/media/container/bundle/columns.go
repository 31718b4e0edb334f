package bundle

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// maxBlockBytes exceeds the largest page.
const maxBlockBytes = 256 << 20

// The options are valid, so neither call fails.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(128<<10), zstd.WithLowerEncoderMem(true))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes))
)

func appendBlock(encoded, data []byte) []byte {
	compressed := compressor.EncodeAll(data, nil)
	return append(binary.AppendVarint(encoded, int64(len(compressed))), compressed...)
}

// appendColumn appends the minimum of values, and a block for each byte of their distances from it, because
// the low and the high byte of a size have different statistics. The first value, often an outlier, is separate.
func appendColumn(encoded []byte, values []int64) []byte {
	if encoded = binary.AppendVarint(encoded, int64(len(values))); len(values) == 0 {
		return encoded
	}
	rest := values[min(1, len(values)-1):]
	minimum := slices.Min(rest)
	planeCount := max((bits.Len64(uint64(slices.Max(rest)-minimum))+7)/8, 1)
	for _, value := range []int64{values[0], minimum, int64(planeCount)} {
		encoded = binary.AppendVarint(encoded, value)
	}
	plane := make([]byte, len(values))
	for shift := 0; shift < 8*planeCount; shift += 8 {
		for index, value := range values {
			plane[index] = byte(uint64(value-minimum) >> shift)
		}
		encoded = appendBlock(encoded, plane)
	}
	return encoded
}

// decoder returns empty values after a failure.
type decoder struct {
	rest      []byte
	hasFailed bool
	// values holds the latest columns, and plane the latest of their blocks.
	values []int64
	plane  []byte
}

// decoders recycles that memory, which is ten times the size of the pages.
var decoders = sync.Pool{New: func() any { return &decoder{} }}

// allocateColumn returns count arbitrary values, which are valid until d returns to decoders.
func (d *decoder) allocateColumn(count int) []int64 {
	if count > cap(d.values)-len(d.values) {
		d.values = make([]int64, 0, max(count, 2*cap(d.values)))
	}
	start := len(d.values)
	d.values = d.values[:start+count]
	return slices.Clip(d.values[start:])
}

func (d *decoder) readInteger() int64 {
	value, length := binary.Varint(d.rest)
	if d.hasFailed = d.hasFailed || length <= 0; d.hasFailed {
		return 0
	}
	d.rest = d.rest[length:]
	return value
}

// readBlock returns its result in buffer, if that suffices.
func (d *decoder) readBlock(buffer []byte) []byte {
	length := d.readInteger()
	if d.hasFailed = d.hasFailed || length < 0 || length > int64(len(d.rest)); d.hasFailed {
		return nil
	}
	data, err := decompressor.DecodeAll(d.rest[:length], buffer[:0])
	d.rest, d.hasFailed = d.rest[length:], err != nil
	return data
}

func (d *decoder) readColumn() (values []int64) {
	count := d.readInteger()
	if count == 0 {
		return nil
	}
	first, minimum, planeCount := d.readInteger(), d.readInteger(), d.readInteger()
	for shift := int64(0); shift == 0 || shift < 8*planeCount; shift += 8 {
		d.plane = d.readBlock(d.plane)
		if d.hasFailed = d.hasFailed || int64(len(d.plane)) != count; d.hasFailed {
			return nil
		} else if shift == 0 {
			values = d.allocateColumn(len(d.plane))
			for index, digit := range d.plane {
				values[index] = minimum + int64(digit)
			}
			continue
		}
		for index, digit := range d.plane {
			values[index] += int64(digit) << shift
		}
	}
	values[0] = first
	return values
}
