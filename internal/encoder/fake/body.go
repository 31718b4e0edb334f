package fake

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/dimora/playhead/internal/segment"
)

// Header is the first line of a fake segment.
type Header struct {
	Title           string  `json:"title"`
	Rendition       string  `json:"rendition"`
	Index           uint32  `json:"index"`
	StartSeconds    float64 `json:"start_s"`
	DurationSeconds float64 `json:"duration_s"`
	// Attempt distinguishes two encodes of one segment. It is below 2^53, so every JSON reader keeps it exact.
	Attempt uint64 `json:"attempt"`
}

// NewHeader returns the header of a segment of synthetic title number.
func NewHeader(number int, track segment.Track, index uint32, attempt uint64) Header {
	return Header{
		Title: FormatTitleID(number), Rendition: track.String(), Index: index, Attempt: attempt,
		StartSeconds: segment.GetStart(index).Seconds(), DurationSeconds: computeSegmentDuration(number, index).Seconds(),
	}
}

// BuildBody returns the header line followed by filler derived from it, size bytes in all.
func BuildBody(header Header, size int) ([]byte, error) {
	line, err := json.Marshal(header)
	if err != nil {
		return nil, fmt.Errorf("encode fake segment header: %w", err)
	}
	body := make([]byte, max(size, len(line)+1))
	body[copy(body, line)] = '\n'
	_, err = rand.NewChaCha8(segment.ComputeDigest(line)).Read(body[len(line)+1:])
	return body, err
}

// ParseHeader returns the header of a fake segment.
func ParseHeader(body []byte) (Header, error) {
	var header Header
	line, _, hasLine := bytes.Cut(body, []byte{'\n'})
	if !hasLine {
		return header, errors.New("fake segment has no header line")
	}
	if err := json.Unmarshal(line, &header); err != nil {
		return header, fmt.Errorf("decode fake segment header: %w", err)
	}
	return header, nil
}
