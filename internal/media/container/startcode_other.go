//go:build !amd64

package container

import (
	"bytes"

	"github.com/dimora/playhead/internal/media/inheritance"
)

// findStartCode returns the index of the first start code in data from start on, or any index of at least end.
func findStartCode(data []byte, start, end int) int {
	if distance := bytes.Index(data[min(start, end):end+startCodeBytes-1], []byte(inheritance.StartCode)); distance >= 0 {
		return start + distance
	}
	return end
}
