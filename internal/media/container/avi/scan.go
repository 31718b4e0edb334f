package avi

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

// bitmapHeaderBytes precede the codec configuration in the format chunk of a video stream.
const bitmapHeaderBytes = 40

// ScanVideo calls visit with the payload of each chunk of the video stream with streamIndex, after its codec configuration.
// After malformed bytes, it passes their range to visitGap, and resumes at the next chunk of that stream.
// A gap that reaches the end of the source starts with zeros: other bytes there can be chunks that lack their alignment.
func ScanVideo(
	reader *container.Reader, streamIndex int, visit func(payload source.Range, isConfiguration bool) error,
	visitGap func(source.Range),
) error {
	idPrefix, formatCount := fmt.Sprintf("%02dd", streamIndex), 0
	for offset := int64(0); offset+listHeaderBytes <= reader.Size(); {
		current, err := readChunk(reader, offset)
		payload := source.Range{Start: offset + headerBytes, End: min(offset+headerBytes+current.size, reader.Size())}
		switch offset = findNextOffset(current); {
		case err != nil:
		case strings.ContainsFunc(current.id, func(character rune) bool { return character < ' ' || character > '~' }):
			isZero := current.id == "\x00\x00\x00\x00" && current.size == 0
			offset, err = reader.FindSignature(current.offset+1, reader.Size(), []byte(idPrefix), headerBytes, func(data []byte) bool {
				return (data[3] == 'c' || data[3] == 'b') && binary.LittleEndian.Uint32(data[idBytes:]) < container.MaxRangeBytes/8
			})
			// A muxer can omit the byte that aligns a chunk, or pad a list with zeros.
			if offset-current.offset > container.PacketPrefixBytes && (offset < reader.Size() || isZero) {
				visitGap(source.Range{Start: current.offset, End: offset})
			}
		case strings.HasPrefix(current.id, idPrefix) && payload.Length() > 0:
			err = visit(payload, false)
		case current.id == "strf":
			if formatCount++; formatCount == streamIndex+1 && payload.Length() > bitmapHeaderBytes+idBytes {
				err = visit(source.Range{Start: payload.Start + bitmapHeaderBytes, End: payload.End}, true)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
