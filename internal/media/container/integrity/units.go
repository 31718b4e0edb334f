package integrity

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

// unit is a page, tag or packet of a container that is a sequence of them.
type unit struct {
	// size is 0 if no unit starts at the offset. It can exceed the source.
	size int64
	// startsFile marks the first unit of a recording.
	startsFile bool
	// isCorrupt means that a unit starts at the offset, but fails its checksum.
	isCorrupt bool
}

// unitParser takes the result of readHeader at offset.
type unitParser func(offset int64, header *[headerBytes]byte) (unit, error)

func (c *checker) readUnit(offset int64, parse unitParser) (unit, error) {
	header, err := readHeader(c.reader, offset)
	if err != nil {
		return unit{}, err
	}
	return parse(offset, &header)
}

// checkUnits marks the bytes from offset to end that belong to no unit. A last unit that exceeds the source is truncation.
func (c *checker) checkUnits(offset, end int64, parse unitParser) error {
	for hasStarted := false; offset < end; hasStarted = true {
		current, err := c.readUnit(offset, parse)
		if err != nil {
			return err
		} else if current.size > 0 && offset+current.size <= c.reader.Size() {
			offset += current.size
			continue
		}
		gap := source.Range{Start: offset}
		var next unit
		if gap.End, next, err = c.findUnits(offset+1, end, parse); err != nil {
			return err
		}
		switch offset = gap.End; {
		case current.size > 0 && gap.End == c.reader.Size():
			c.markTruncated(gap.Start + current.size)
		case next.startsFile && (!hasStarted || gap.Length() <= maxPaddingLimit):
			// A tag precedes the file, or an interrupted recording was joined with another.
		case current.isCorrupt:
			c.damage = append(c.damage, Damage{gap, CauseMalformed})
		default:
			c.markGap(gap, CauseMalformed)
		}
	}
	return nil
}

// findUnits returns the first offset from start on at which several units follow each other, or end.
func (c *checker) findUnits(start, end int64, parse unitParser) (offset int64, first unit, err error) {
	const minUnitCount, maxLeadingZeroCount = 3, 2
	for offset = start; offset < end; offset++ {
		block, err := c.reader.ReadAtMost(offset, container.PacketPrefixBytes)
		if err != nil {
			return 0, unit{}, err
		}
		offset += int64(max(len(block)-len(bytes.TrimLeft(block, "\x00"))-maxLeadingZeroCount-1, 0))
		for count, next := 0, offset; offset < end; count++ {
			current, err := c.readUnit(next, parse)
			if next += current.size; err != nil {
				return 0, unit{}, err
			} else if current.size == 0 || next > end {
				break
			} else if count == 0 {
				first = current
			}
			if count+1 == minUnitCount || next == end {
				return offset, first, nil
			}
		}
	}
	return end, unit{}, nil
}

// parseOggPage verifies the checksum of a complete page (RFC 3533, section 6).
func (c *checker) parseOggPage(offset int64, header *[headerBytes]byte) (unit, error) {
	const flagsOffset, checksumOffset, countOffset, firstPageFlag, lastPageFlag = 5, 22, 26, 2, 4
	if string(header[:flagsOffset]) != "OggS\x00" {
		return unit{}, nil
	}
	page := unit{size: countOffset + 1 + int64(header[countOffset]), startsFile: header[flagsOffset]&firstPageFlag != 0}
	data, err := c.reader.ReadAtMost(offset, page.size)
	for _, length := range data[min(countOffset+1, len(data)):] {
		page.size += int64(length)
	}
	if err != nil || offset+page.size > c.reader.Size() {
		return page, err
	} else if data, err = c.reader.ReadRange(offset, page.size); err != nil {
		return unit{}, err
	}
	checksum := container.UpdateCRC(container.UpdateCRC(0, data[:checksumOffset]), make([]byte, 4))
	if container.UpdateCRC(checksum, data[countOffset:]) != binary.LittleEndian.Uint32(data[checksumOffset:]) {
		return unit{isCorrupt: true}, nil
	} else if header[flagsOffset]&lastPageFlag != 0 {
		c.declaredSize = offset + page.size
	}
	return page, nil
}

func (c *checker) parseRealMediaUnit(_ int64, header *[headerBytes]byte) (unit, error) {
	const dataHeaderBytes, packetHeaderBytes = 18, 12
	version, length, stream := container.ParseUint(header[:2]), container.ParseUint(header[2:4]), container.ParseUint(header[4:6])
	switch name := string(header[:4]); {
	case name == "DATA":
		return unit{size: dataHeaderBytes}, nil
	case slices.Contains([]string{".RMF", "PROP", "MDPR", "CONT", "INDX", "RMMD"}, name):
		return unit{size: parseBigEndian32(header[4:])}, nil
	case version <= 1 && length >= packetHeaderBytes && stream <= math.MaxUint8:
		return unit{size: int64(length)}, nil
	default:
		return unit{}, nil
	}
}

// The first bytes of the GUIDs of the header object, the file properties object and the data object.
const asfHeaderPrefix, asfPropertiesPrefix, asfDataPrefix = "\x30\x26\xB2\x75", "\xA1\xDC\xAB\x8C", "\x36\x26\xB2\x75"

// findASFPackets returns the range of the data packets, whose End is 0 for a broadcast, and their size, which is 0 if it varies.
func findASFPackets(reader *container.Reader) (packets source.Range, packetBytes int64, _ error) {
	const sizeOffset, firstChildOffset, flagsOffset, dataHeaderBytes, broadcastFlag, maxObjectCount = 16, 30, 88, 50, 1, 1024
	var isBroadcast bool
	for offset, count := int64(firstChildOffset), 0; count < maxObjectCount; count++ {
		header, err := readHeader(reader, offset)
		size := parseSize64(binary.LittleEndian, header[sizeOffset:])
		if err == nil && string(header[:4]) == asfPropertiesPrefix {
			header, err = readHeader(reader, offset+flagsOffset)
			if isBroadcast = header[0]&broadcastFlag != 0; bytes.Equal(header[4:8], header[8:12]) {
				packetBytes = parseLittleEndian32(header[4:])
			}
		} else if string(header[:4]) == asfDataPrefix {
			if packets.Start = offset + dataHeaderBytes; !isBroadcast && size > dataHeaderBytes {
				packets.End = offset + size
			}
			return packets, packetBytes, nil
		}
		if offset += size; err != nil {
			return packets, 0, err
		}
	}
	return packets, 0, nil
}

func (c *checker) checkASF() error {
	packets, packetBytes, err := findASFPackets(c.reader)
	if err != nil || packetBytes == 0 {
		return err
	}
	// Nearly all muxers start each packet with this empty error correction field.
	const usualPrefix = "\x82\x00\x00"
	first, err := readHeader(c.reader, packets.Start)
	if err != nil {
		return err
	} else if packets.End == 0 || packets.End > c.reader.Size() {
		packets.End = c.reader.Size() - (c.reader.Size()-packets.Start)%packetBytes
	}
	err = c.checkUnits(packets.Start, packets.End, func(offset int64, header *[headerBytes]byte) (unit, error) {
		if (offset-packets.Start)%packetBytes != 0 || *header == [headerBytes]byte{} ||
			string(first[:3]) == usualPrefix && string(header[:3]) != usualPrefix {
			return unit{}, nil
		}
		return unit{size: packetBytes}, nil
	})
	// An index can follow the packets of a broadcast.
	if last := len(c.damage) - 1; last >= 0 && c.declaredSize == 0 && c.damage[last].End == packets.End &&
		!IsEndDamaged(c.damage[last].Start, c.reader.Size(), 0) {
		c.damage = c.damage[:last]
	}
	return err
}

// checkFLV takes a file for truncated if two of three facts say so: its last tag, and the size and the duration in its metadata.
// A muxer can leave either figure stale, and a live recording can end within a tag.
func (c *checker) checkFLV() error {
	const fileHeaderBytes, tagHeaderBytes, trailerBytes, audioTag, videoTag, scriptTag, typeMask = 13, 11, 4, 8, 9, 18, 0x1F
	var fileOffset, declaredSize int64
	var declaredSeconds, lastSeconds float64
	err := c.checkUnits(0, c.reader.Size(), func(offset int64, header *[headerBytes]byte) (unit, error) {
		if string(header[:4]) == "FLV\x01" {
			fileOffset, declaredSize, declaredSeconds, lastSeconds = offset, 0, 0, 0
			return unit{size: max(parseBigEndian32(header[5:])+trailerBytes, fileHeaderBytes), startsFile: true}, nil
		}
		kind, size := header[0]&typeMask, int64(container.ParseUint(header[1:4]))
		tag := unit{size: tagHeaderBytes + size + trailerBytes}
		if kind != audioTag && kind != videoTag && kind != scriptTag || header[0]>>6 != 0 || container.ParseUint(header[8:11]) != 0 {
			return unit{}, nil
		} else if offset+tag.size > c.reader.Size() {
			return tag, nil
		}
		body, err := c.reader.ReadRange(offset+tagHeaderBytes, size+trailerBytes)
		// Some muxers leave the header out of the size in the trailer, or write 0.
		if err != nil || !slices.Contains([]int64{size + tagHeaderBytes, size, 0}, parseBigEndian32(body[size:])) {
			return unit{}, err
		} else if kind == scriptTag && declaredSize == 0 && declaredSeconds == 0 {
			declaredSize, declaredSeconds = int64(findFLVNumber(body, "filesize")), findFLVNumber(body, "duration")
			if declaredSize > 0 && fileOffset+declaredSize <= c.reader.Size() {
				c.declaredSize = fileOffset + declaredSize
			}
		}
		lastSeconds = max(lastSeconds, float64(uint64(header[7])<<24|container.ParseUint(header[4:7]))/1000)
		return tag, nil
	})
	damageCount := len(c.damage)
	c.damage = slices.DeleteFunc(c.damage, func(damage Damage) bool { return damage.Cause == CauseTruncated })
	endsWithinTag, isShort := len(c.damage) < damageCount, fileOffset+declaredSize > c.reader.Size()
	isEarly := declaredSeconds > lastSeconds+1
	if endsWithinTag && (isShort || isEarly) || isShort && isEarly {
		c.markTruncated(fileOffset + declaredSize)
	}
	return err
}

// findFLVNumber returns the property name, of 8 characters, of the metadata in body, or 0.
func findFLVNumber(body []byte, name string) float64 {
	if _, number, _ := bytes.Cut(body, []byte("\x00\x08"+name+"\x00")); len(number) >= 8 {
		return math.Float64frombits(binary.BigEndian.Uint64(number))
	}
	return 0
}
