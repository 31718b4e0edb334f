package joined

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

const (
	// flvHeaderBytes includes the size of the preceding tag, as does each tag in this package.
	flvHeaderBytes, tagHeaderBytes, tagTrailerBytes = 13, 11, 4
	timestampOffset, timestampBytes                 = 4, 4
	audioTag, videoTag, scriptTag                   = 8, 9, 18
	// maxJitterMilliseconds is the largest fall of the timestamps of one stream that is no restart.
	maxJitterMilliseconds = 1000
	indexSearchBytes      = 4 << 10
)

var flvSignature = []byte("FLV\x01")

type flvTag struct {
	source.Range
	kind         byte
	milliseconds int64
	// format holds the codec and, for Sorenson H.263, the picture size. configuration is set for a sequence header.
	format, configuration []byte
	// declaredMilliseconds is the duration that a script tag states.
	declaredMilliseconds int64
}

// flvSplitter assigns the tags of a file to passages.
type flvSplitter struct {
	reader   *container.Reader
	passages []container.Passage
	// header is the latest file header, and configurations holds the latest sequence header of each kind.
	header         source.Range
	configurations map[byte]flvTag
	// previous holds the latest frame of each kind in the current passage. It is empty if the next frame starts a passage.
	previous  map[byte]flvTag
	hasRepair bool
	// declaredEnd is the timestamp at which the metadata ends the current file, or 0.
	declaredEnd int64
}

// FindFLVPassages splits a file wherever its timestamps restart or its codec configuration changes, which a seek would miss.
// In each passage, a timestamp that disagrees with both of its neighbours is replaced. The result is nil for a regular file.
// Unless readsAll, it takes a file with an index for a regular one.
func FindFLVPassages(reader *container.Reader, readsAll bool) ([]container.Passage, error) {
	head, err := reader.ReadAtMost(0, indexSearchBytes)
	// ffmpeg reads all of a file without an index anyway. A muxer that wrote one has seen the whole recording.
	if err != nil || !readsAll && bytes.Contains(head, []byte("filepositions")) {
		return nil, err
	}
	s := &flvSplitter{reader: reader}
	for offset := int64(0); offset < reader.Size(); {
		s.header = source.Range{Start: offset, End: offset + flvHeaderBytes}
		s.configurations, s.previous, s.declaredEnd = map[byte]flvTag{}, map[byte]flvTag{}, 0
		if offset, err = s.addTags(s.header.End); err != nil {
			return nil, err
		}
		offset, err = reader.FindSignature(offset, reader.Size(), flvSignature, flvHeaderBytes, func(header []byte) bool {
			return string(header[len(flvSignature)+1:]) == "\x00\x00\x00\x09\x00\x00\x00\x00"
		})
		if err != nil {
			return nil, err
		} else if len(s.previous) > 0 {
			s.extendPassage(offset) // ffmpeg can read on after damage.
		}
	}
	if len(s.passages) < 2 && !s.hasRepair {
		return nil, nil
	}
	return s.passages, nil
}

// FindFLVResumption returns the headers of prefix with the tags of reader after offset, or container.ErrUnsupported.
func FindFLVResumption(prefix, reader *container.Reader, offset int64) (container.Resumption, error) {
	s := &flvSplitter{
		reader: prefix, header: source.Range{End: flvHeaderBytes}, configurations: map[byte]flvTag{}, previous: map[byte]flvTag{},
	}
	_, err := s.addTags(flvHeaderBytes)
	for ; err == nil && offset < reader.Size(); offset++ {
		var isTag bool
		if isTag, err = startsTagSequence(reader, offset); isTag {
			s.startPassage(flvTag{Range: source.Range{Start: offset, End: reader.Size()}})
			return container.Resumption{Ranges: s.passages[len(s.passages)-1]}, nil
		}
	}
	return container.Resumption{}, cmp.Or(err, container.ErrUnsupported)
}

// startsTagSequence reports whether several consecutive tags with the stream ID 0 start at offset.
func startsTagSequence(reader *container.Reader, offset int64) (bool, error) {
	const tagCount = 3
	for range tagCount {
		if header, err := reader.ReadAtMost(offset, tagHeaderBytes); err != nil || !bytes.HasSuffix(header, []byte{0, 0, 0}) {
			return false, err
		}
		tag, err := readTag(reader, offset)
		if offset = tag.End; tag.kind == 0 {
			return false, err
		}
	}
	return true, nil
}

// addTags adds the tags from offset on, and returns the offset of the first bytes that are no complete tag.
func (s *flvSplitter) addTags(offset int64) (int64, error) {
	for {
		tag, err := readTag(s.reader, offset)
		if err != nil || tag.kind == 0 {
			return offset, err
		}
		s.declaredEnd = max(s.declaredEnd, tag.declaredMilliseconds)
		if offset = tag.End; tag.configuration != nil {
			if known, isKnown := s.configurations[tag.kind]; isKnown && !bytes.Equal(known.configuration, tag.configuration) {
				clear(s.previous)
			}
			s.configurations[tag.kind] = tag
		} else if tag.format != nil {
			if err := s.addFrame(tag); err != nil {
				return 0, err
			}
		}
	}
}

func (s *flvSplitter) addFrame(tag flvTag) error {
	previous, hasPrevious := s.previous[tag.kind]
	if distance := tag.milliseconds - previous.milliseconds; hasPrevious && max(distance, -distance) > maxJitterMilliseconds {
		next, err := s.findNextFrame(tag)
		if err != nil {
			return err
		}
		if step := next.milliseconds - previous.milliseconds; next.kind != 0 && step >= 0 && step <= maxJitterMilliseconds ||
			next.kind == 0 && s.exceedsDeclaredEnd(tag) {
			s.replaceTimestamp(tag, previous)
			return nil
		} else if distance < 0 {
			clear(s.previous)
		}
	}
	if len(s.previous) == 0 || hasPrevious && !bytes.Equal(tag.format, previous.format) {
		s.startPassage(tag)
	}
	if !hasPrevious {
		// The first frame of a stream has only one neighbour. After a restart, it can belong to the time before.
		if next, err := s.findNextFrame(tag); err != nil {
			return err
		} else if next.kind != 0 && tag.milliseconds-next.milliseconds > maxJitterMilliseconds {
			s.replaceTimestamp(tag, next)
			tag.milliseconds = next.milliseconds
		}
	}
	s.extendPassage(tag.End)
	s.previous[tag.kind] = tag
	return nil
}

// exceedsDeclaredEnd reports whether tag lies beyond the declared end, which the frames before it confirm.
func (s *flvSplitter) exceedsDeclaredEnd(tag flvTag) bool {
	distance := max(s.previous[audioTag].milliseconds, s.previous[videoTag].milliseconds) - s.declaredEnd
	return s.declaredEnd > 0 && max(distance, -distance) <= maxJitterMilliseconds &&
		tag.milliseconds > s.declaredEnd+maxJitterMilliseconds
}

func (s *flvSplitter) startPassage(first flvTag) {
	clear(s.previous)
	passage := container.Passage{s.header}
	for _, kind := range slices.Sorted(maps.Keys(s.configurations)) {
		passage = append(passage, s.configurations[kind].Range)
	}
	s.passages = append(s.passages, append(passage, first.Range))
}

func (s *flvSplitter) extendPassage(end int64) {
	passage := s.passages[len(s.passages)-1]
	passage[len(passage)-1].End = end
}

// replaceTimestamp adds tag to the current passage, with the bytes of the timestamp of neighbour.
func (s *flvSplitter) replaceTimestamp(tag, neighbour flvTag) {
	s.extendPassage(tag.Start + timestampOffset)
	last := len(s.passages) - 1
	s.hasRepair, s.passages[last] = true, append(s.passages[last],
		source.Range{Start: neighbour.Start + timestampOffset, End: neighbour.Start + timestampOffset + timestampBytes},
		source.Range{Start: tag.Start + timestampOffset + timestampBytes, End: tag.End})
}

// findNextFrame returns the frame that follows tag in its stream, or a zero tag if none follows closely.
func (s *flvSplitter) findNextFrame(tag flvTag) (next flvTag, err error) {
	const maxTagCount = 100
	next = tag
	for range maxTagCount {
		if next, err = readTag(s.reader, next.End); err != nil || next.kind == 0 || next.kind == tag.kind && next.format != nil {
			return next, err
		}
	}
	return flvTag{}, nil
}

// readTag returns a zero tag unless a complete one starts at offset.
func readTag(reader *container.Reader, offset int64) (tag flvTag, _ error) {
	header, err := reader.ReadAtMost(offset, tagHeaderBytes)
	if err != nil || len(header) < tagHeaderBytes || header[0] != audioTag && header[0] != videoTag && header[0] != scriptTag {
		return tag, err
	}
	size := int64(container.ParseUint(header[1:timestampOffset]))
	tag = flvTag{
		Range: source.Range{Start: offset, End: offset + tagHeaderBytes + size + tagTrailerBytes}, kind: header[0],
		milliseconds: int64(int32(header[7])<<24) | int64(container.ParseUint(header[timestampOffset:7])),
	}
	if tag.End > reader.Size() {
		return flvTag{}, nil
	}
	body, err := reader.ReadRange(offset+tagHeaderBytes, size+tagTrailerBytes)
	// Some muxers leave the header out of the size in the trailer, or write 0.
	if err != nil || !slices.Contains([]int64{size + tagHeaderBytes, size, 0}, int64(container.ParseUint(body[size:]))) {
		return flvTag{}, err
	}
	tag.parseBody(body[:size])
	return tag, nil
}

// parseBody sets format for a frame, configuration for a sequence header, and declaredMilliseconds for metadata.
func (t *flvTag) parseBody(body []byte) {
	const aacCodec, sorensonCodec, avcCodec, hevcCodec, extendedFlag, commandFrame, sorensonHeaderBytes = 10, 2, 7, 12, 0x80, 5, 10
	if t.kind == scriptTag {
		if _, number, _ := bytes.Cut(body, []byte("\x00\x08duration\x00")); len(number) >= 8 {
			t.declaredMilliseconds = int64(1000 * math.Float64frombits(binary.BigEndian.Uint64(number)))
		}
		return
	} else if len(body) < 2 {
		return
	}
	codec, packetType, hasPacketType := body[0]>>4, body[1], body[0]>>4 == aacCodec
	if t.kind == videoTag {
		codec = body[0] & 0x0F
		if hasPacketType = codec == avcCodec || codec == hevcCodec; body[0]&extendedFlag != 0 {
			codec, packetType, hasPacketType = extendedFlag, map[byte]byte{0: 0, 1: 1, 3: 1, 2: 2, 4: 2, 5: 2}[codec], true
		}
	}
	switch {
	case hasPacketType && packetType == 0 && len(body) == 2: // ffmpeg writes this before it has seen an ADTS frame.
	case hasPacketType && packetType == 0:
		t.configuration = bytes.Clone(body[1:])
	case hasPacketType && packetType != 1 || t.kind == videoTag && body[0]>>4&7 == commandFrame:
	case t.kind == videoTag && codec == sorensonCodec && len(body) >= sorensonHeaderBytes:
		// The size code is bits 30 to 32 of the picture header. The codes 0 and 1 precede a width and a height of 8 or 16 bits.
		bits := container.ParseUint(body[4:sorensonHeaderBytes]) << 22
		bits >>= 61 - map[uint64]int{0: 16, 1: 32}[bits>>61]
		t.format = binary.BigEndian.AppendUint64([]byte{codec}, bits)
	default:
		t.format = []byte{codec}
	}
}
