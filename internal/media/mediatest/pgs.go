package mediatest

import (
	"bytes"
	"encoding/binary"
	"image"
	"time"
)

// DisplaySet is one change of a PGS stream.
type DisplaySet struct {
	Time time.Duration
	// Area is filled with red. If it is empty, the screen is cleared.
	Area image.Rectangle
	// ReusesObject shows the object of an earlier set, which has the size of Area, instead of starting an epoch.
	ReusesObject bool
}

// BuildPGS returns a .sup file whose canvas has size.
func BuildPGS(size image.Point, sets ...DisplaySet) (file []byte) {
	for number, set := range sets {
		addSegment := func(segmentType byte, fields ...any) {
			var body []byte
			for _, field := range fields {
				if value, isInt := field.(int); isInt {
					field = uint16(value)
				}
				body, _ = binary.Append(body, binary.BigEndian, field)
			}
			file = binary.BigEndian.AppendUint32(append(file, "PG"...), uint32(set.Time*90/time.Millisecond))
			file = append(binary.BigEndian.AppendUint16(append(file, 0, 0, 0, 0, segmentType), uint16(len(body))), body...)
		}
		switch area := set.Area; {
		case area.Empty():
			addSegment(0x16, size.X, size.Y, byte(0x10), number, []byte{0, 0, 0, 0})
		case set.ReusesObject:
			addSegment(0x16, size.X, size.Y, byte(0x10), number, []byte{0, 0, 0, 1}, 0, 0, area.Min.X, area.Min.Y)
		default:
			addSegment(0x16, size.X, size.Y, byte(0x10), number, []byte{0x80, 0, 0, 1}, 0, 0, area.Min.X, area.Min.Y)
			addSegment(0x17, []byte{1, 0}, 0, 0, size.X, size.Y)
			addSegment(0x14, []byte{0, 0, 1, 63, 240, 102, 255})
			rows := bytes.Repeat([]byte{0, 0xc0 | byte(area.Dx()>>8), byte(area.Dx()), 1, 0, 0}, area.Dy())
			addSegment(0x15, 0, []byte{0, 0xc0, 0}, len(rows)+4, area.Dx(), area.Dy(), rows)
		}
		addSegment(0x80)
	}
	return file
}
