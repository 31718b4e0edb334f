package mp4

import (
	"io"
	"slices"
)

// truncatedSampleCount is the number of samples of a track that ffprobe gets to see.
const truncatedSampleCount = 4096

// tableLimit is a chunk boundary at which the sample tables of a track can end.
type tableLimit struct {
	sampleCount, chunkCount, chunkRunCount, decodeTime int64
}

// truncateBox returns a copy of a box within a trak box whose sample tables end at
// limit. The stts box stays whole, because ffmpeg derives durations and frame rates from it.
func truncateBox(boxType string, payload box, limit tableLimit) []byte {
	truncateTable := func(countIndex, entryCount, wordsPerEntry int64) []byte {
		start, end := (countIndex+1)*wordBytes, (countIndex+1+entryCount*wordsPerEntry)*wordBytes
		if limit.sampleCount == 0 || entryCount >= payload.getWord(countIndex) || end > int64(len(payload)) {
			return buildBox(boxType, payload)
		}
		return buildBox(boxType, payload[:start-wordBytes], buildWords(entryCount), payload[start:end])
	}
	switch boxType {
	case "trak", "mdia", "minf", "stbl":
		var children [][]byte
		for childType, child := range payload.listAllChildren() {
			children = append(children, truncateBox(childType, child, limit))
		}
		return buildBox(boxType, children...)
	case "stsz":
		return truncateTable(2, limit.sampleCount, 1)
	case "ctts":
		return truncateTable(1, limit.sampleCount, 2)
	case "stsc":
		return truncateTable(1, limit.chunkRunCount, 3)
	case "stco":
		return truncateTable(1, limit.chunkCount, 1)
	case "co64":
		return truncateTable(1, limit.chunkCount, 2)
	default:
		return buildBox(boxType, payload)
	}
}

// TruncateTables returns a view of source in which long tracks end early, but ffprobe finds the
// same streams and first packets. It spares ffprobe 200 ms of table parsing for a 3-hour title.
func (t *Tables) TruncateTables(source *io.SectionReader) *io.SectionReader {
	var children [][]byte
	for boxType, child := range t.movie.listAllChildren() {
		var limit tableLimit
		if boxType == "trak" {
			limit = t.builders[child.findBox("tkhd").getWordAfterTimes()].limit
		}
		children = append(children, truncateBox(boxType, child, limit))
	}
	truncatedMovie := buildBox("moov", children...)
	freeBytes := t.movieSize - int64(len(truncatedMovie))
	if t.isFragmented || freeBytes < truncatedSampleCount {
		return source
	}
	patch := slices.Concat(truncatedMovie, buildWords(freeBytes), []byte("free"))
	return io.NewSectionReader(patchedReader{source: source, offset: t.movieOffset, patch: patch}, 0, source.Size())
}

// patchedReader replaces the bytes of source at offset.
type patchedReader struct {
	source io.ReaderAt
	offset int64
	patch  []byte
}

func (r patchedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.source.ReadAt(buffer, offset)
	if start := max(offset, r.offset); start < min(offset+int64(count), r.offset+int64(len(r.patch))) {
		copy(buffer[start-offset:count], r.patch[start-r.offset:])
	}
	return count, err
}
