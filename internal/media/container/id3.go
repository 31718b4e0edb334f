package container

// ParseID3Size returns the size of an ID3v2 tag with its header, which is the first 10 bytes of header.
func ParseID3Size(header []byte) (size int64, isTag bool) {
	const headerBytes, sizeOffset = 10, 6
	if len(header) < headerBytes || string(header[:3]) != "ID3" || ParseUint(header[sizeOffset:headerBytes])&0x80808080 != 0 {
		return 0, false
	}
	for _, octet := range header[sizeOffset:headerBytes] {
		size = size<<7 | int64(octet)
	}
	return headerBytes + size, true
}
