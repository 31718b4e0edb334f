package avi

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/problem"
)

// A file over 1 GiB has an OpenDML super index for each stream, which lists its standard indexes.
// ffmpeg omits the frames of their zero-filled entries, and does not count the bytes of such audio.
const (
	indexHeaderBytes, superEntryBytes, standardEntryBytes = 32, 16, 8
	// The fields of both kinds of index, from the start of the chunk.
	entryWordsOffset, entryCountOffset, chunkIDOffset, baseOffsetOffset = 8, 12, 16, 20
	deltaFrameFlag                                                      = 1 << 31
	// maxStandardEntryCount bounds the memory for the entries of a stream. It covers 9 h at 60 fps.
	maxStandardEntryCount = 2 << 20
)

// standardEntry is an entry of a standard index, which is stored at position.
type standardEntry struct {
	chunk
	position, baseOffset int64
	isZero               bool
}

// repairStandardIndexes returns patches that rebuild zero-filled entries or, if that fails, hide all OpenDML indexes.
func repairStandardIndexes(reader *container.Reader) (patches []mp4.Patch, _ error) {
	superIndexes, movie, err := listSuperIndexes(reader)
	if err != nil {
		return nil, ignoreDamage(err)
	}
	var hidingPatches []mp4.Patch
	for _, superIndex := range superIndexes {
		hidingPatches = append(hidingPatches, mp4.Patch{Offset: superIndex.offset, Data: []byte("JUNK")})
	}
	for _, superIndex := range superIndexes {
		entries, err := readStandardEntries(reader, superIndex)
		if err != nil {
			return nil, err
		}
		own, isRebuilt, err := rebuildStandardEntries(reader, movie, entries, maxPatchBytes/standardEntryBytes/len(superIndexes))
		if !isRebuilt {
			return hidingPatches, err
		}
		patches = append(patches, own...)
	}
	return patches, nil
}

// ignoreDamage leaves truncation and missing chunks to ffmpeg.
func ignoreDamage(err error) error {
	if errors.Is(err, container.ErrUnsupported) || problem.GetCode(err) == problem.SourceDamaged {
		return nil
	}
	return err
}

func listSuperIndexes(reader *container.Reader) (superIndexes []chunk, movie chunk, _ error) {
	const maxHeaderChunkCount = 1024
	current, err := readChunk(reader, 0)
	for count := 0; err == nil && count < maxHeaderChunkCount; count++ {
		switch current, err = readChunk(reader, findNextOffset(current)); current.id {
		case "indx":
			superIndexes = append(superIndexes, current)
		case "movi":
			return superIndexes, current, nil
		}
	}
	return nil, movie, err
}

// readIndexChunk returns the header and the entries of the index at offset, or nil unless those have size bytes each.
func readIndexChunk(reader *container.Reader, offset, size int64) (header, entries []byte, err error) {
	if header, err = reader.CopyRange(offset, indexHeaderBytes); err != nil || 4*int64(header[entryWordsOffset]) != size {
		return nil, nil, ignoreDamage(err)
	}
	length := min(size*int64(binary.LittleEndian.Uint32(header[entryCountOffset:])),
		int64(binary.LittleEndian.Uint32(header[idBytes:]))+headerBytes-indexHeaderBytes)
	entries, err = reader.CopyRange(offset+indexHeaderBytes, length-length%size)
	return header, entries, ignoreDamage(err)
}

func readStandardEntries(reader *container.Reader, superIndex chunk) (entries []standardEntry, _ error) {
	_, superEntries, err := readIndexChunk(reader, superIndex.offset, superEntryBytes)
	var position int64
	for superEntry := range slices.Chunk(superEntries, superEntryBytes) {
		offset := int64(binary.LittleEndian.Uint64(superEntry))
		if offset < position {
			continue
		}
		header, data, err := readIndexChunk(reader, offset, standardEntryBytes)
		if header == nil || len(entries)+len(data)/standardEntryBytes > maxStandardEntryCount {
			return entries, err // ffmpeg stops at a damaged header too.
		}
		id, baseOffset := string(header[chunkIDOffset:][:idBytes]), int64(binary.LittleEndian.Uint64(header[baseOffsetOffset:]))
		position = offset + indexHeaderBytes
		for fields := range slices.Chunk(data, standardEntryBytes) {
			entry := standardEntry{position: position, baseOffset: baseOffset, isZero: bytes.Count(fields, []byte{0}) == len(fields)}
			entry.id, entry.offset = id, baseOffset+int64(binary.LittleEndian.Uint32(fields))-headerBytes
			entries, position = append(entries, entry), position+standardEntryBytes
		}
	}
	return entries, err
}

// rebuildStandardEntries returns a patch for each run of zeros in the entries of one stream, for up to maxCount entries.
func rebuildStandardEntries(
	reader *container.Reader, movie chunk, entries []standardEntry, maxCount int,
) (patches []mp4.Patch, isRebuilt bool, _ error) {
	for end := 0; end < len(entries); end++ {
		start := end
		for end < len(entries) && entries[end].isZero {
			end++
		}
		if start == end {
			continue
		}
		// The damage can begin and end within an entry. The intact entries around it confirm the result.
		run, offset := entries[max(start-2, 0):min(end+2, len(entries))], movie.offset
		if start >= 2 {
			offset = run[0].offset
		}
		chunks, err := listStreamChunks(reader, offset, run[0].id, min(len(run), max(maxCount, 3)))
		if next := min(start, 2); err != nil {
			return nil, false, err
		} else if len(chunks) == next && end == len(entries) ||
			len(chunks) > next && end < len(entries) && chunks[next].offset == entries[end].offset {
			break // The muxer has written zeros for dropped frames, which have no chunk.
		}
		if len(chunks) < len(run) || end+2 <= len(entries) && chunks[len(run)-1].offset != run[len(run)-1].offset {
			return nil, false, nil
		}
		patches, maxCount = append(patches, buildEntryPatches(run, chunks, start <= 2)...), maxCount-len(run)
	}
	return patches, true, nil
}

// buildEntryPatches makes entries describe chunks. Only the index flags video keyframes, so a seek starts before them.
func buildEntryPatches(entries []standardEntry, chunks []chunk, startsStream bool) (patches []mp4.Patch) {
	for index, entry := range entries {
		if index == 0 || entry.position != entries[index-1].position+standardEntryBytes {
			patches = append(patches, mp4.Patch{Offset: entry.position})
		}
		patch, size := &patches[len(patches)-1], chunks[index].size
		if entry.id[2:] != "wb" && (index > 0 || !startsStream) {
			size |= deltaFrameFlag
		}
		patch.Data = binary.LittleEndian.AppendUint32(patch.Data, uint32(chunks[index].offset+headerBytes-entry.baseOffset))
		patch.Data = binary.LittleEndian.AppendUint32(patch.Data, uint32(size))
	}
	return patches
}

// listStreamChunks returns up to count chunks with id from offset on. It stops at damage and at the end of the file.
func listStreamChunks(reader *container.Reader, offset int64, id string, count int) (chunks []chunk, _ error) {
	for len(chunks) < count {
		current, err := readChunk(reader, offset)
		if err != nil || current.id[0] == 0 {
			return chunks, ignoreDamage(err)
		} else if current.id == id {
			chunks = append(chunks, current)
		}
		offset = findNextOffset(current)
	}
	return chunks, nil
}
