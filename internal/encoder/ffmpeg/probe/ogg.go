package probe

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// minWrappedOggPTS is below each timestamp that ffmpeg derives from a negative granule position, which it reads as unsigned.
const minWrappedOggPTS = 1 << 40

// correctCutOgg makes Ogg video that was cut within a GOP, and its audio, start at the cut, which has timestamp 0.
func correctCutOgg(source *io.SectionReader, description *media.Description) error {
	if description.Format != "ogg" || description.Video == nil || description.Video.FirstPacketPTS < minWrappedOggPTS {
		return nil
	}
	description.Video.Start, description.Video.End = 0, description.DeclaredDuration
	for _, audio := range description.Audio {
		audio.Start = max(audio.Start, 0)
		if err := measureFirstOggPage(source, audio); err != nil {
			return err
		}
	}
	return nil
}

// measureFirstOggPage sets Audio.MistimedFrameCount and Audio.MistimedSampleOffset.
// ffmpeg times the first page from 0 for FLAC, and for Vorbis if its granule position is negative.
func measureFirstOggPage(source *io.SectionReader, audio *media.Audio) error {
	const granuleOffset, headerBytes, maxLacingValue, absentGranule, maxVorbisFrameSamples = 6, 27, 255, -1, 4096
	page, err := container.NewReader(source).ReadAtMost(max(audio.FirstPacketOffset, 0), headerBytes+maxLacingValue)
	if err != nil || len(page) < headerBytes || !bytes.HasPrefix(page, []byte("OggS")) {
		return err
	}
	lacingValues := page[headerBytes:min(headerBytes+int(page[headerBytes-1]), len(page))]
	packetCount := int64(len(lacingValues) - bytes.Count(lacingValues, []byte{maxLacingValue}))
	switch granule := int64(binary.LittleEndian.Uint64(page[granuleOffset:])); {
	case audio.Codec == "vorbis" && granule < absentGranule: // The first packet yields no frame, and all frames precede the cut.
		audio.MistimedFrameCount, audio.MistimedSampleOffset = packetCount-1, packetCount*maxVorbisFrameSamples-granule
	case audio.Codec == "flac" && granule < packetCount*audio.FrameStep:
		audio.MistimedFrameCount, audio.MistimedSampleOffset = packetCount, packetCount*audio.FrameStep-granule
	}
	return nil
}
