package audioframes

import (
	"bytes"

	"github.com/Eyevinn/mp4ff/bits"
)

// AAC channel configurations.
const (
	Mono     = 1
	Stereo   = 2
	Surround = 6
)

// Syntactic elements of a raw_data_block (ISO/IEC 14496-3, 4.4.2).
const (
	singleChannelElement = 0
	channelPairElement   = 1
	dataStreamElement    = 4
	fillElement          = 6
)

// maxBytesPerChannel is the size of an AAC decoder's input buffer.
const maxBytesPerChannel = 768

// InferChannelConfiguration returns declared, unless the first channel element or the size of an AAC frame contradicts it.
// Only decoding can tell mono from 5.1 in a frame of up to maxBytesPerChannel, which counts as mono.
func InferChannelConfiguration(frame []byte, declared byte) byte {
	switch element := findFirstChannelElement(frame); {
	case element == channelPairElement && declared != 0:
		return Stereo
	case element != singleChannelElement || declared != Mono && declared != Stereo:
		return declared
	case len(bytes.TrimRight(frame, "\x00")) > maxBytesPerChannel:
		return Surround
	default:
		return Mono
	}
}

// findFirstChannelElement skips fill and data elements. It returns -1 for a frame that is truncated or zero-filled.
func findFirstChannelElement(frame []byte) int {
	for reader := bits.NewReader(bytes.NewReader(bytes.TrimRight(frame, "\x00"))); ; {
		var byteCount uint
		switch element := reader.Read(3); {
		case reader.AccError() != nil:
			return -1
		case element == fillElement:
			if byteCount = reader.Read(4); byteCount == 15 {
				byteCount += reader.Read(8) - 1
			}
		case element == dataStreamElement:
			isAligned := reader.Read(5)&1 == 1
			if byteCount = reader.Read(8); byteCount == 255 {
				byteCount += reader.Read(8)
			}
			if isAligned {
				reader.ByteAlign()
			}
		default:
			return int(element)
		}
		for range byteCount {
			reader.Read(8)
		}
	}
}
