package container

import (
	"slices"

	"github.com/Eyevinn/mp4ff/bits"
)

// SplitVP9Superframe returns the frames of a packet (annex B of the VP9 specification). Without a valid index, that is one.
func SplitVP9Superframe(packet []byte) (frames [][]byte) {
	const markerMask, marker = 0xE0, 0xC0
	if len(packet) == 0 || packet[len(packet)-1]&markerMask != marker {
		return [][]byte{packet}
	}
	last := packet[len(packet)-1]
	sizeBytes, frameCount := int(last>>3&3)+1, int(last&7)+1
	indexOffset := len(packet) - 2 - sizeBytes*frameCount
	if indexOffset < 0 || packet[indexOffset] != last {
		return [][]byte{packet}
	}
	rest := packet[:indexOffset]
	for field := range slices.Chunk(packet[indexOffset+1:len(packet)-1], sizeBytes) {
		size := 0
		for _, octet := range slices.Backward(field) {
			size = size<<8 | int(octet)
		}
		size = min(size, len(rest))
		frames, rest = append(frames, rest[:size]), rest[size:]
	}
	return frames
}

// ParseVP9InterFrameSize returns the size in the uncompressed header of an inter frame (section 6.2 of the VP9 specification).
// It returns zeros for another frame, and for one that has the size of a reference.
func ParseVP9InterFrameSize(data []byte) (width, height int) {
	const frameMarker, referenceCount = 2, 3
	if len(data) < SliceHeadBytes/2 || data[0]>>6 != frameMarker {
		return 0, 0
	}
	reader := bits.NewReaderFromSlice(data)
	if reader.Read(4)&3 == 3 { // The profile.
		reader.Read(1)
	}
	showsExisting, isInter, isShown, isResilient := reader.ReadFlag(), reader.ReadFlag(), reader.ReadFlag(), reader.ReadFlag()
	if showsExisting || !isInter || !isShown && reader.ReadFlag() { // The last flag is intra_only.
		return 0, 0
	} else if !isResilient {
		reader.Read(2)
	}
	if reader.Read(8 + 4*referenceCount); reader.Read(referenceCount) != 0 {
		return 0, 0
	}
	return int(reader.Read(16)) + 1, int(reader.Read(16)) + 1
}
