package mpeg

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	// A program map section (ISO/IEC 13818-1, section 2.4.4.8) has these bytes before its descriptors, and a checksum at its end.
	mapHeaderBytes, checksumBytes, entryHeaderBytes = 12, 4, 5
	// maxMapSpanBytes covers the packets of a section, and those of other streams between them.
	maxMapSpanBytes = 8 << 10
	// mapSampleCount is the number of evenly spaced program maps that the probe reads of a large source.
	mapSampleCount = intervalCount / 2
)

// ErrProgramChanged means that a transport stream replaces one of its streams at an offset that the probe has not read.
var ErrProgramChanged = errors.New("the program map of the transport stream changes")

// mapSignature is a pointer field of 0 and the table ID of a program map.
var mapSignature = []byte{0, 2}

// packetSizes are those of plain, Blu-ray and error-corrected transport streams.
var packetSizes = []int{transportPacketBytes, 192, 204}

// Program identifies the streams of a passage of a transport stream. Its JSON form is stored.
type Program struct {
	// Number is 0 if the source has only one program, whose number can then change.
	Number uint16 `json:",omitempty"`
	// Streams holds the stream type, shifted left by 16 bits, and the PID of each stream that can be video or audio.
	Streams []uint32
	// EndOffset, if set, is where the map of the next passage starts within this one.
	EndOffset int64 `json:",omitempty"`
}

// isReplacedBy reports whether other, a later map of the program, both removes and adds a stream.
func (p Program) isReplacedBy(other Program) bool {
	hasMore := func(a, b []uint32) bool {
		return slices.ContainsFunc(a, func(stream uint32) bool { return !slices.Contains(b, stream) })
	}
	return (p.Number == 0 || p.Number == other.Number) && hasMore(p.Streams, other.Streams) && hasMore(other.Streams, p.Streams)
}

// programMap is a Program and the offset of the packet that starts its section.
type programMap struct {
	Program
	offset int64
}

// listMaps returns the program maps with a valid checksum in data, which lies at offset.
func listMaps(data []byte, offset int64) (programMaps []programMap) {
	for position := 0; ; position++ {
		distance := bytes.Index(data[position:], mapSignature)
		if position += distance; distance < 0 || position+1+mapHeaderBytes > len(data) {
			return programMaps
		}
		start := -1
		if data[position+2]&0xCC == 0x80 { // The syntax indicator, and a length of at most 10 bits.
			start = findPacketStart(data, position)
		}
		if start < 0 {
			continue
		}
		for _, packetSize := range packetSizes {
			if section := joinSection(data[start:], position+1-start, packetSize); section != nil {
				programMaps = append(programMaps, programMap{Program: parseMap(section), offset: offset + int64(start)})
				break
			}
		}
	}
}

// joinSection returns the section at position of the first packet of data, or nil if it is incomplete or damaged.
func joinSection(data []byte, position, packetSize int) []byte {
	const packetHeaderBytes, lengthEnd = 4, 3
	size := lengthEnd + int(binary.BigEndian.Uint16(data[position+1:])&0x0FFF)
	section := slices.Clone(data[position:min(max(transportPacketBytes, position), len(data))])
	lastStart := min(len(data), maxMapSpanBytes) - transportPacketBytes
	for start := packetSize; len(section) < size && start <= lastStart; start += packetSize {
		if packet := data[start:][:transportPacketBytes]; packet[0] == transportSyncByte && parsePID(packet) == parsePID(data) {
			section = append(section, packet[packetHeaderBytes:]...)
		}
	}
	if len(section) < size || size < mapHeaderBytes+checksumBytes || computeChecksum(section[:size]) != 0 {
		return nil
	}
	return section[:size]
}

// computeChecksum returns the CRC of annex A.
func computeChecksum(section []byte) uint32 { return container.UpdateCRC(^uint32(0), section) }

func parseMap(section []byte) Program {
	program := Program{Number: binary.BigEndian.Uint16(section[3:])}
	readLength := func(field []byte) int { return int(binary.BigEndian.Uint16(field) & 0x0FFF) }
	entries := section[:len(section)-checksumBytes]
	entries = entries[min(mapHeaderBytes+readLength(section[mapHeaderBytes-2:]), len(entries)):]
	for len(entries) >= entryHeaderBytes {
		end := min(entryHeaderBytes+readLength(entries[3:]), len(entries))
		if mayBeMedia(entries[0], entries[entryHeaderBytes:end]) {
			program.Streams = append(program.Streams, uint32(entries[0])<<16|uint32(parsePID(entries)))
		}
		entries = entries[end:]
	}
	return program
}

// mayBeMedia is false for the types and descriptors of tables, carousels, metadata, splice messages, subtitles and teletext.
func mayBeMedia(streamType byte, descriptors []byte) bool {
	for ; len(descriptors) >= 2; descriptors = descriptors[min(2+int(descriptors[1]), len(descriptors)):] {
		if slices.Contains([]byte{0x45, 0x46, 0x56, 0x59}, descriptors[0]) {
			return false
		}
	}
	return !slices.Contains([]byte{0x05, 0x0A, 0x0B, 0x0C, 0x0D, 0x15, 0x86, 0x90, 0x91, 0x92}, streamType)
}

// passageSearch finds the offsets at which the streams of one program are replaced.
type passageSearch struct {
	source *io.SectionReader
	// firstOffset is that of the program's first map.
	firstOffset int64
	// programs holds the streams of each passage so far, and offsets the start of each but the first.
	programs []Program
	offsets  []int64
}

// FindPassages splits a transport stream wherever the program that description plays moves a stream to another PID or
// codec. It returns no passages for a regular source. Without a survey it samples the source, and also returns
// the program of each passage, or of the source, unless that has no map: see WatchProgram.
func FindPassages(
	source *io.SectionReader, description *media.Description, survey *Survey,
) ([]container.Passage, []Program, error) {
	if survey != nil && survey.passages != nil {
		return container.SplitAt(survey.passages.offsets, source.Size()), nil, nil
	}
	s, err := newPassageSearch(source, description)
	if s == nil {
		return nil, nil, err
	}
	err = s.sampleSource(s.firstOffset)
	return container.SplitAt(s.offsets, source.Size()), s.programs, err
}

// newPassageSearch returns nil if the start of source has no map of the program that description plays.
func newPassageSearch(source *io.SectionReader, description *media.Description) (*passageSearch, error) {
	s, streamID := &passageSearch{source: source}, description.ListMediaStreams()[0].ID
	head, err := s.readFirstMaps()
	first := slices.IndexFunc(head, func(current programMap) bool {
		return slices.ContainsFunc(current.Streams, func(stream uint32) bool { return int64(uint16(stream)) == streamID })
	})
	if first < 0 || err != nil {
		return nil, err
	}
	program := head[first].Program
	isOtherProgram := func(other programMap) bool { return other.Number != program.Number }
	if description.ProgramCount <= 1 && !slices.ContainsFunc(head, isOtherProgram) {
		program.Number = 0
	}
	s.programs, s.firstOffset = []Program{program}, head[first].offset
	return s, nil
}

func (s *passageSearch) readMaps(start, end int64) ([]programMap, error) {
	data, err := readRange(s.source, start, end+maxMapSpanBytes)
	return slices.DeleteFunc(listMaps(data, start), func(current programMap) bool { return current.offset >= end }), err
}

// readFirstMaps returns so many maps that those of every program are among them. A recording of one program can keep the others.
func (s *passageSearch) readFirstMaps() (programMaps []programMap, _ error) {
	const minMapCount = 6
	for start := int64(0); start < min(s.source.Size(), maxInterleaveBytes) && len(programMaps) < minMapCount; start += scanBytes {
		more, err := s.readMaps(start, start+scanBytes)
		if programMaps = append(programMaps, more...); err != nil {
			return nil, err
		}
	}
	return programMaps, nil
}

func (s *passageSearch) isReplacement(current programMap) bool {
	return s.programs[len(s.programs)-1].isReplacedBy(current.Program)
}

// scanRange adds the passages that start in [start, end).
func (s *passageSearch) scanRange(start, end int64) error {
	for ; start < end; start += scanBytes {
		programMaps, err := s.readMaps(start, min(start+scanBytes, end))
		if err != nil {
			return err
		}
		for _, current := range programMaps {
			s.addMap(current)
		}
	}
	return nil
}

func (s *passageSearch) addMap(current programMap) {
	if s.isReplacement(current) {
		current.Number = s.programs[0].Number
		s.programs, s.offsets = append(s.programs, current.Program), append(s.offsets, current.offset)
	}
}

// findMap returns the program's first map after start, which has no streams if there is none nearby.
func (s *passageSearch) findMap(start int64) (programMap, error) {
	for offset := start; offset < min(start+maxSearchBytes, s.source.Size()); offset += searchBytes {
		programMaps, err := s.readMaps(offset, offset+searchBytes)
		for _, current := range programMaps {
			if number := s.programs[0].Number; number == 0 || number == current.Number {
				return current, nil
			}
		}
		if err != nil {
			return programMap{}, err
		}
	}
	return programMap{}, nil
}

// sampleSource bisects the range between each two samples whose maps differ.
func (s *passageSearch) sampleSource(low int64) error {
	samples := make([]programMap, mapSampleCount)
	var group errgroup.Group
	for index := range int64(len(samples)) {
		group.Go(func() (err error) {
			samples[index], err = s.findMap(min(s.source.Size()*(index+1)/mapSampleCount, s.source.Size()-scanBytes))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, sample := range samples {
		for s.isReplacement(sample) {
			high := sample.offset
			for end := high; end-low > scanBytes; {
				switch middle, err := s.findMap((low + end) / 2); {
				case err != nil:
					return err
				case s.isReplacement(middle):
					end, high = (low+end)/2, min(middle.offset, high)
				default:
					low = (low + end) / 2
				}
			}
			if err := s.scanRange(low, high+1); err != nil {
				return err
			}
			low = high
		}
		low = max(low, sample.offset)
	}
	return nil
}

// WatchProgram returns a view of source whose reads fail with ErrProgramChanged at a map that replaces program, if that is set.
func WatchProgram(source *io.SectionReader, program *Program) *io.SectionReader {
	if program == nil {
		return source
	}
	return io.NewSectionReader(programWatcher{source, *program}, 0, source.Size())
}

type programWatcher struct {
	source  io.ReaderAt
	program Program
}

func (w programWatcher) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := w.source.ReadAt(buffer, offset)
	for _, current := range listMaps(buffer[:count], offset) {
		if w.program.isReplacedBy(current.Program) && (w.program.EndOffset == 0 || current.offset < w.program.EndOffset) {
			return 0, ErrProgramChanged
		}
	}
	return count, err
}
