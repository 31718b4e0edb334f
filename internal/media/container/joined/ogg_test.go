package joined

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/container"
)

// buildLink returns the pages of one stream, without valid checksums.
func buildLink(serial uint32, pageCount, pageBytes int) (link []byte) {
	for sequence := range pageCount {
		page := append(slices.Clone(pageSignature), make([]byte, pageBytes-len(pageSignature))...)
		if sequence == 0 {
			page[flagsOffset] = firstPageFlag
		}
		binary.LittleEndian.PutUint64(page[granuleOffset:], uint64(48000*sequence))
		binary.LittleEndian.PutUint32(page[serialOffset:], serial)
		binary.LittleEndian.PutUint32(page[sequenceOffset:], uint32(sequence))
		link = append(link, page...)
	}
	return link
}

type countingReader struct {
	io.ReaderAt
	byteCount int
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.byteCount += len(buffer)
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestSamplesOfALargeOggFileShowAShortLink(t *testing.T) {
	const serial, pageBytes = 0x5EED5EED, 8 << 10
	long := buildLink(serial, 9000, pageBytes)
	for name, links := range map[string][][]byte{
		"no join":                 {long},
		"short cut first":         {buildLink(serial, 100, pageBytes), long},
		"short jingle last":       {long, buildLink(serial+1, 3, 2000)},
		"counted serial, big end": {buildLink(0, 30, 60_000), buildLink(0, 70_000, 1000)},
	} {
		data := slices.Concat(links...)
		content := &countingReader{ReaderAt: bytes.NewReader(data)}
		passages, err := FindOggPassages(container.NewReader(io.NewSectionReader(content, 0, int64(len(data)))), false)
		require.NoError(t, err)
		if len(links) == 1 {
			require.Nil(t, passages)
			require.Less(t, content.byteCount, len(data)/10)
		} else {
			require.Len(t, passages, len(links), name)
		}
	}
}
