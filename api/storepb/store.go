// Package storepb is the protocol of the store nodes.
package storepb

import (
	"fmt"
	"hash/crc32"
)

// MaxObjectBytes is the size limit of one stored object.
const MaxObjectBytes = 32 << 20

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the value of Request.Checksum for data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// NewFailure returns a response with code and a formatted message.
func NewFailure(code Code, format string, arguments ...any) *Response {
	return &Response{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
