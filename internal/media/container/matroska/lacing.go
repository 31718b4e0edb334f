package matroska

import "math"

// Values of the lacing bits in the flags of a block.
const (
	lacingMask = 0x06
	xiphLacing = 0x02
	ebmlLacing = 0x06
)

// parseLacing takes a block from its flags on, and returns the size of each frame but the last, and the offset of the first.
func parseLacing(block []byte) (sizes []int64, headerSize int) {
	if len(block) <= flagsBytes || block[0]&lacingMask == 0 {
		return nil, min(flagsBytes, len(block))
	}
	sizes, headerSize = make([]int64, block[flagsBytes]), flagsBytes+1
	for index := range sizes {
		switch block[0] & lacingMask {
		case xiphLacing:
			for isContinued := true; isContinued && headerSize < len(block); headerSize++ {
				sizes[index], isContinued = sizes[index]+int64(block[headerSize]), block[headerSize] == math.MaxUint8
			}
		case ebmlLacing:
			size, length := parseVarint(block[headerSize:])
			if index > 0 && length > 0 {
				size += sizes[index-1] - (1<<(7*length-1) - 1) // A signed difference.
			}
			sizes[index], headerSize = size, headerSize+length
		default:
			sizes[index] = int64((len(block) - headerSize) / (len(sizes) + 1))
		}
	}
	return sizes, headerSize
}
