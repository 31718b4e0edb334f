package matroska

import (
	"fmt"

	"github.com/dimora/playhead/internal/media/container"
)

const idCodecConfiguration = 0x63A2 // CodecPrivate

// ReadCodecConfiguration implements container.Index.
func (i *Index) ReadCodecConfiguration(loadPage container.PageLoader, streamIndex int) ([]byte, error) {
	page, err := loadPage(i.Tracks[streamIndex].HeaderPage)
	if err != nil {
		return nil, err
	}
	page = page[parseHeader(page, 0).getEnd():]
	entry := element(page[parseHeader(page, 0).offset:]).findChild(idTracks).findChild(idTrackEntry)
	if entry.findChild(idContentEncodings) != nil {
		return nil, fmt.Errorf("%w: the packets of stream %d are compressed or encrypted", container.ErrUnsupported, streamIndex)
	}
	return entry.findChild(idCodecConfiguration), nil
}

// SplitFrames implements container.Index.
func (*Index) SplitFrames(block []byte) ([][]byte, error) {
	sizes, headerSize := parseLacing(block)
	frames, rest := make([][]byte, len(sizes), len(sizes)+1), block[headerSize:]
	for index, size := range sizes {
		if size < 0 || size > int64(len(rest)) {
			return nil, fmt.Errorf("%w: a laced frame has %d bytes, expected 0 to %d", container.ErrUnsupported, size, len(rest))
		}
		frames[index], rest = rest[:size], rest[size:]
	}
	return append(frames, rest), nil
}
