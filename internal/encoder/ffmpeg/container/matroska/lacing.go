package matroska

import "math"

// Values of the lacing bits in the flags of a block.
const (
	lacingMask = 0x06
	xiphLacing = 0x02
	ebmlLacing = 0x06
)

// parseLacing takes a block from its flags on, and returns its number of frames and the offset of the first.
func parseLacing(block []byte) (frameCount, headerSize int) {
	if len(block) <= flagsBytes || block[0]&lacingMask == 0 {
		return 1, min(flagsBytes, len(block))
	}
	frameCount, headerSize = int(block[flagsBytes])+1, flagsBytes+1
	for range frameCount - 1 {
		switch block[0] & lacingMask {
		case xiphLacing:
			for headerSize < len(block) && block[headerSize] == math.MaxUint8 {
				headerSize++
			}
			headerSize = min(headerSize+1, len(block))
		case ebmlLacing:
			_, length := parseVarint(block[headerSize:])
			headerSize += length
		}
	}
	return frameCount, headerSize
}
