package probe

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
)

// minWrappedOggPTS is below each timestamp that ffmpeg derives from a negative granule position, which it reads as unsigned.
const minWrappedOggPTS = 1 << 40

// The fields of an Ogg page (RFC 3533, section 6).
const (
	granuleOffset, serialOffset, checksumOffset, oggHeaderBytes = 6, 14, 22, 27
	maxLacingValue, absentGranule                               = 255, -1
)

// oggHeader is the header of a page, with its lacing values.
type oggHeader []byte

// readOggHeader returns nil if no page starts at offset. The header is valid until the next read.
func readOggHeader(reader *container.Reader, offset int64) (oggHeader, error) {
	data, err := reader.ReadAtMost(offset, oggHeaderBytes+maxLacingValue)
	if err != nil || len(data) < oggHeaderBytes || !bytes.HasPrefix(data, []byte("OggS")) {
		return nil, err
	}
	return data[:min(oggHeaderBytes+int(data[oggHeaderBytes-1]), len(data))], nil
}

func (h oggHeader) getGranule() int64 { return int64(binary.LittleEndian.Uint64(h[granuleOffset:])) }

func (h oggHeader) computePageSize() int64 {
	size := int64(len(h))
	for _, lacingValue := range h[oggHeaderBytes:] {
		size += int64(lacingValue)
	}
	return size
}

// PatchCutOpusPages returns patches that set each negative granule position of Opus to 0, because ffmpeg cannot
// demultiplex such a page. Its audio precedes the cut, which has timestamp 0, and still does with the patch.
func PatchCutOpusPages(reader *container.Reader) (patches []mp4.Patch, _ error) {
	const maxPatchCount = 512
	isOpus := map[uint32]bool{}
	for offset := int64(0); len(patches) < maxPatchCount; {
		header, err := readOggHeader(reader, offset)
		if header == nil || header.getGranule() > 0 || header.getGranule() < 0 && len(isOpus) == 0 {
			return patches, err
		}
		granule, serial := header.getGranule(), binary.LittleEndian.Uint32(header[serialOffset:])
		page, err := reader.ReadAtMost(offset, header.computePageSize())
		switch {
		case err != nil:
			return nil, err
		case bytes.HasPrefix(page[len(header):], []byte("OpusHead")):
			isOpus[serial] = true
		case isOpus[serial] && granule < absentGranule:
			patches = append(patches, mp4.Patch{Offset: offset, Data: clearGranule(page)})
		}
		offset += int64(len(page))
	}
	return patches, nil
}

// clearGranule returns the fixed header of page with granule position 0. The CRC is linear, so it changes by the CRC of
// the cleared bits, and that of a damaged page stays invalid.
func clearGranule(page []byte) []byte {
	difference := container.UpdateCRC(container.UpdateCRC(0, page[granuleOffset:serialOffset]), make([]byte, len(page)-serialOffset))
	header := bytes.Clone(page[:oggHeaderBytes])
	clear(header[granuleOffset:serialOffset])
	binary.LittleEndian.PutUint32(header[checksumOffset:], binary.LittleEndian.Uint32(header[checksumOffset:])^difference)
	return header
}

// correctCutOgg makes Ogg video that was cut within a GOP, its audio, and patched Opus start at the cut, which has timestamp 0.
func correctCutOgg(source *io.SectionReader, description *media.Description) error {
	if description.Format != "ogg" {
		return nil
	}
	isVideoCut := description.Video != nil && description.Video.FirstPacketPTS >= minWrappedOggPTS
	if isVideoCut {
		description.Video.Start, description.Video.End = 0, description.DeclaredDuration
	}
	for _, audio := range description.Audio {
		if isVideoCut {
			audio.Start = max(audio.Start, 0)
		} else if audio.Codec != "opus" {
			continue
		}
		if err := measureFirstOggPage(source, audio); err != nil {
			return err
		}
	}
	return nil
}

// measureFirstOggPage sets Audio.MistimedFrameCount and Audio.MistimedSampleOffset.
// ffmpeg times the first page from 0 for FLAC, and for Vorbis if its granule position is negative.
func measureFirstOggPage(source *io.SectionReader, audio *media.Audio) error {
	const maxVorbisFrameSamples = 4096
	header, err := readOggHeader(container.NewReader(source), max(audio.FirstPacketOffset, 0))
	if header == nil {
		return err
	}
	packetCount := int64(len(header) - oggHeaderBytes - bytes.Count(header[oggHeaderBytes:], []byte{maxLacingValue}))
	switch granule := header.getGranule(); {
	case audio.Codec == "opus" && granule == 0: // PatchCutOpusPages has moved the frames before the cut.
		audio.Start, audio.FrameStep, audio.FramePhase = 0, 0, 0
	case audio.Codec == "vorbis" && granule < absentGranule: // The first packet yields no frame, and all frames precede the cut.
		audio.MistimedFrameCount, audio.MistimedSampleOffset = packetCount-1, packetCount*maxVorbisFrameSamples-granule
	case audio.Codec == "flac" && granule < packetCount*audio.FrameStep:
		audio.MistimedFrameCount, audio.MistimedSampleOffset = packetCount, packetCount*audio.FrameStep-granule
	}
	return nil
}
