package probe

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/joined"
)

// randomIndexKey starts the last element of a complete MXF file (SMPTE 377-1).
var randomIndexKey = []byte{0x06, 0x0E, 0x2B, 0x34, 0x02, 0x05, 0x01, 0x01, 0x0D, 0x01, 0x02, 0x01, 0x01, 0x11, 0x01, 0x00}

// constantSizeCodecs have frames of one size, which the header of an MXF file states.
var constantSizeCodecs = []string{"dvvideo", "rawvideo", "v210"}

// continuousCodecs predict each sample from the one before, and have no block header that restores that state.
var continuousCodecs = []string{"adpcm_yamaha", "adpcm_aica", "adpcm_ct", "adpcm_ima_oki", "adpcm_ima_ws"}

// markUnreliableSeeks sets Stream.HasUnreliableSeeks.
func (s Scanner) markUnreliableSeeks(ctx context.Context) error {
	description := s.Description
	for _, audio := range description.Audio {
		audio.HasUnreliableSeeks = audio.HasUnreliableSeeks || slices.Contains(continuousCodecs, audio.Codec)
	}
	switch description.Format {
	case "wav", "w64":
		// The demuxer seeks by the header's byte rate, which for ADPCM is rounded or arbitrary.
		for _, audio := range description.Audio {
			audio.HasUnreliableSeeks = strings.HasPrefix(audio.Codec, "adpcm_")
		}
	case "aac":
		hasGap, err := joined.HasADTSGap(container.NewReader(s.Source))
		description.ListMediaStreams()[0].HasUnreliableSeeks = hasGap
		return err
	case "avi":
		// Only the packet at which a palette starts to apply carries it.
		if video := description.Video; video != nil && video.PixelFormat == "pal8" && video.Codec != "png" {
			video.HasUnreliableSeeks = true
		}
	case "mxf":
		// Without its index, the demuxer seeks by the mean bit rate, and labels that position with the requested time.
		if isComplete, err := endsWithRandomIndex(s.Source); isComplete || err != nil || description.Video == nil ||
			slices.Contains(constantSizeCodecs, description.Video.Codec) {
			return err
		}
		for _, stream := range description.ListMediaStreams() {
			stream.HasUnreliableSeeks = true
		}
		if description.Video.ReorderDepth > 0 {
			return s.countFrames(ctx) // Only the index has presentation times.
		}
	}
	return nil
}

func endsWithRandomIndex(source *io.SectionReader) (bool, error) {
	var length [4]byte
	if count, err := source.ReadAt(length[:], source.Size()-int64(len(length))); count < len(length) {
		return false, err
	}
	key, offset := make([]byte, len(randomIndexKey)), source.Size()-int64(binary.BigEndian.Uint32(length[:]))
	if offset < 0 || offset > source.Size()-int64(len(key)) {
		return false, nil
	}
	if count, err := source.ReadAt(key, offset); count < len(key) {
		return false, err
	}
	return bytes.Equal(key, randomIndexKey), nil
}
