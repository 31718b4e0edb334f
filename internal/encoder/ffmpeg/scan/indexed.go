package scan

import (
	"bytes"
	"time"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/integrity"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/source"
)

func (s *scanner) scanMatroska(start time.Duration) (err error) {
	index := s.Data.Matroska
	offset := index.FirstCluster
	if start != sourceStart {
		if offset, err = index.FindScanStart(s.reader, s.LoadPage, start); err != nil {
			return err
		}
	}
	return index.ScanBlocks(s.reader, offset, func(streamIndex int, sample container.Sample) error {
		return s.visitSample(streamIndex, sample, index.Timescale, 1) // The flags of the block precede its payload.
	}, s.markMalformed)
}

func (s *scanner) scanMP4(start time.Duration) error {
	var streamIndexes []int
	for _, stream := range append(s.Data.Description.ListMediaStreams(), s.Data.Description.Subtitles...) {
		streamIndexes = append(streamIndexes, stream.Index)
	}
	// A pass must not jump to a track that is stored after the others. A scan of a range must reach all packets of that range.
	mergesByOffset := s.content.pass != nil
	visit := func(streamIndex int, sample container.Sample) error {
		return s.visitSample(streamIndex, sample, s.mp4Index[streamIndex].Timescale, 0)
	}
	return s.mp4Index.ScanSamples(s.LoadPage, streamIndexes, start, mergesByOffset, visit)
}

// visitSample passes on a packet of an indexed container, whose payload starts after framingBytes.
func (s *scanner) visitSample(
	streamIndex int, sample container.Sample, timescale container.Timescale, framingBytes int64,
) (err error) {
	s.current = packet{
		Packet: container.Packet{Sample: sample, StreamID: int64(streamIndex), HasPTS: true, Headers: s.current.Headers[:0]},
		Time:   timescale.ConvertToDuration(sample.PTS), IsVideo: s.video != nil && streamIndex == s.video.Index,
	}
	payload := source.Range{Start: sample.Offset + framingBytes, End: sample.Offset + sample.Size}
	if size := s.reader.Size(); payload.End > size {
		s.content.MarkOverwritten(source.Range{Start: size, End: payload.End}, integrity.CauseTruncated)
		return nil
	} else if s.current.IsVideo && !s.isOpaque {
		if s.current.Headers, err = s.appendHeaders(s.current.Headers, s.reader, payload, sample.IsKeyframe, false); err != nil {
			return err
		}
	} else if s.video == nil && s.content.pass != nil && streamIndex == s.Data.Description.Audio[0].Index {
		head, err := s.reader.ReadRange(payload.Start, min(container.SliceHeadBytes, payload.Length()))
		if err != nil {
			return err
		} else if container.IsZeroFilled(s.Data.Description.Audio[0].Codec, head) {
			s.content.MarkOverwritten(payload, "a packet is zero-filled")
		}
	}
	return s.visitCurrent()
}

// appendHeaders appends container.Packet.Headers of the video packet at payload. It appends nothing for a zero-filled one.
func (s *scanner) appendHeaders(
	headers []byte, reader *container.Reader, payload source.Range, isKeyframe, endsAtSlice bool,
) ([]byte, error) {
	codec, size := s.video.Codec, int64(container.SliceHeadBytes)
	hasNALUnits := container.HasNALUnits(codec)
	if hasNALUnits && s.lengthSize == 0 || !hasNALUnits && isKeyframe {
		size = container.PacketPrefixBytes
	}
	head, err := reader.ReadRange(payload.Start, min(size, payload.Length()))
	if err == nil && s.lengthSize == 0 && container.IsZeroFilled(codec, head) { // Stuffing can precede a start code.
		head, err = reader.ReadRange(payload.Start, min(container.MaxRangeBytes, payload.Length()))
	}
	switch {
	case err != nil:
		return nil, err
	case container.IsZeroFilled(codec, head):
		s.content.MarkOverwritten(payload, "a packet is zero-filled")
		return headers, nil
	case !hasNALUnits:
		return append(headers, head...), nil
	case s.lengthSize > 0:
		return s.appendPrefixedUnits(headers, reader, payload, endsAtSlice)
	}
	for unit := range (container.PacketFormat{Codec: codec}).ListUnits(head) {
		headers = container.AppendUnit(headers, codec, unit)
	}
	return headers, nil
}

// appendPrefixedUnits is appendHeaders for NAL units with length prefixes. It skips the bodies of slices.
func (s *scanner) appendPrefixedUnits(
	headers []byte, reader *container.Reader, payload source.Range, endsAtSlice bool,
) ([]byte, error) {
	const typeBytes = 3
	lengthSize := int64(s.lengthSize)
	for offset := payload.Start; offset+lengthSize+typeBytes <= payload.End; {
		head, err := reader.ReadRange(offset, lengthSize+typeBytes)
		if err != nil {
			return nil, err
		}
		length := int64(container.ParseUint(head[:lengthSize]))
		if offset += lengthSize; length == 0 {
			break
		} else if offset+length > payload.End {
			if s.stream != nil && offset == payload.Start+lengthSize && !bytes.HasPrefix(head, []byte(inheritance.StartCode)) {
				s.content.MarkOverwritten(payload, "a NAL unit exceeds its packet")
			}
			break
		}
		headerBytes := container.CountHeaderBytes(s.video.Codec, head[lengthSize:])
		unit, err := reader.ReadRange(offset, min(length, int64(headerBytes)))
		if offset += length; err != nil {
			return nil, err
		} else if len(unit) > 0 {
			headers = container.AppendUnit(headers, s.video.Codec, unit)
		}
		if endsAtSlice && headerBytes == container.SliceHeadBytes {
			break
		}
	}
	return headers, nil
}
