// Package avi repairs the index of AVI files. ffmpeg takes the timestamp of a seek from the number of
// entries before it, and skips damaged entries, so all later timestamps would be too low.
package avi

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
)

const (
	idBytes, headerBytes, listHeaderBytes, entryBytes = 4, 8, 12, 16
	keyframeFlag                                      = 0x10
	// maxPatchBytes bounds the rebuilt entries, which the manifest stores.
	maxPatchBytes = 80 << 10
	// maxTopLevelChunkCount bounds the search for the index.
	maxTopLevelChunkCount = 32
)

// chunk is the header of a RIFF chunk. The id of a list is its type.
type chunk struct {
	id           string
	offset, size int64
}

func (c chunk) getEnd() int64 { return c.offset + headerBytes + c.size + c.size%2 }

func readChunk(reader *container.Reader, offset int64) (chunk, error) {
	if offset+listHeaderBytes > reader.Size() {
		return chunk{}, fmt.Errorf("%w: no chunk at offset %d", container.ErrUnsupported, offset)
	}
	data, err := reader.ReadRange(offset, listHeaderBytes)
	if err != nil {
		return chunk{}, err
	}
	header := chunk{id: string(data[:idBytes]), offset: offset, size: int64(binary.LittleEndian.Uint32(data[idBytes:]))}
	if header.id == "RIFF" || header.id == "LIST" {
		header.id = string(data[headerBytes:])
	}
	return header, nil
}

// isIndexedID reports whether id is that of a stream's chunk, or of a list of such chunks.
func isIndexedID(id string) bool {
	return id == "rec " || min(id[0], id[1]) >= '0' && max(id[0], id[1]) <= '9'
}

// index is an idx1 chunk.
type index struct {
	chunk
	reader  *container.Reader
	movie   chunk
	entries []byte
}

// RepairIndex returns patches for all indexes of a file. It returns container.ErrUnsupported for other formats.
func RepairIndex(reader *container.Reader) ([]mp4.Patch, error) {
	if file, err := readChunk(reader, 0); file.id != "AVI " {
		return nil, cmp.Or(err, container.ErrUnsupported)
	}
	patches, err := repairFirstIndex(reader)
	if err != nil && !errors.Is(err, container.ErrUnsupported) {
		return nil, err
	}
	others, err := repairStandardIndexes(reader)
	return append(patches, others...), err
}

// repairFirstIndex returns patches that rebuild the overwritten entries of the idx1 chunk or, if that fails, hide the chunk.
func repairFirstIndex(reader *container.Reader) (patches []mp4.Patch, _ error) {
	table, err := readIndex(reader)
	if err != nil {
		return nil, err
	}
	patchBytes := 0
	for start, end := 0, 0; end < len(table.entries)/entryBytes; end++ {
		// Some muxers also index padding, so only a zero byte in an ID is damage.
		if bytes.IndexByte(table.entries[end*entryBytes:][:2], 0) >= 0 {
			continue
		}
		if start < end {
			start = max(start-1, 0) // The damage can begin after the ID of an entry.
			var entries []byte
			if patchBytes += (end - start) * entryBytes; patchBytes <= maxPatchBytes {
				entries, err = table.rebuildEntries(start, end)
			}
			if entries == nil {
				return []mp4.Patch{{Offset: table.offset, Data: []byte("JUNK")}}, err
			}
			patches = append(patches, mp4.Patch{Offset: table.offset + headerBytes + int64(start)*entryBytes, Data: entries})
			copy(table.entries[start*entryBytes:], entries)
		}
		start = end + 1
	}
	return patches, nil
}

func readIndex(reader *container.Reader) (*index, error) {
	var err error
	table, offset := &index{reader: reader}, int64(listHeaderBytes)
	for count := 0; err == nil && count < maxTopLevelChunkCount; count++ {
		if table.chunk, err = readChunk(reader, offset); table.id == "movi" {
			table.movie = table.chunk
		} else if table.id == "idx1" {
			entries, err := reader.ReadAtMost(offset+headerBytes, table.size)
			table.entries = bytes.Clone(entries)
			return table, err
		}
		offset = table.getEnd()
	}
	if err == nil {
		err = fmt.Errorf("%w: no AVI index", container.ErrUnsupported)
	}
	return nil, err
}

// getEntry returns the chunk that an entry describes, if offsets count from baseOffset.
func (i *index) getEntry(entryIndex int, baseOffset int64) chunk {
	entry := i.entries[entryIndex*entryBytes:]
	return chunk{
		id: string(entry[:idBytes]), offset: baseOffset + int64(binary.LittleEndian.Uint32(entry[8:])),
		size: int64(binary.LittleEndian.Uint32(entry[12:])),
	}
}

// rebuildEntries returns the entries from start up to end, or nil unless the chunks lead to the entry at end.
func (i *index) rebuildEntries(start, end int) (entries []byte, _ error) {
	for _, baseOffset := range []int64{i.movie.offset + headerBytes, 0} {
		offset := i.movie.offset + listHeaderBytes
		if start > 0 {
			offset = findNextOffset(i.getEntry(start-1, baseOffset))
		}
		chunks, err := i.listChunks(offset, end-start+1)
		if errors.Is(err, container.ErrUnsupported) || err == nil && chunks[end-start] != i.getEntry(end, baseOffset) {
			continue
		} else if err != nil {
			return nil, err
		}
		isSeen := map[string]bool{}
		for _, current := range chunks[:end-start] {
			// Only the index flags video keyframes, so a seek starts before the rebuilt entries.
			var flags int64
			if current.id[2:] == "wb" || start == 0 && !isSeen[current.id] {
				flags, isSeen[current.id] = keyframeFlag, true
			}
			entries = append(entries, current.id...)
			for _, field := range []int64{flags, current.offset - baseOffset, current.size} {
				entries = binary.LittleEndian.AppendUint32(entries, uint32(field))
			}
		}
		break
	}
	return entries, nil
}

// findNextOffset returns the offset of the header after that of current, which for a list is its first child.
func findNextOffset(current chunk) int64 {
	if slices.Contains([]string{"AVI ", "AVIX", "hdrl", "strl", "movi", "rec "}, current.id) {
		return current.offset + listHeaderBytes
	}
	return current.getEnd()
}

// listChunks returns the first count chunks from offset on that need an entry.
func (i *index) listChunks(offset int64, count int) (chunks []chunk, _ error) {
	for len(chunks) < count {
		current, err := readChunk(i.reader, offset)
		switch {
		case err != nil:
			return nil, err
		case isIndexedID(current.id):
			chunks = append(chunks, current)
		case current.id != "JUNK" && current.id[:2] != "ix":
			return nil, fmt.Errorf("%w: unknown chunk at offset %d", container.ErrUnsupported, offset)
		}
		offset = findNextOffset(current)
	}
	return chunks, nil
}
