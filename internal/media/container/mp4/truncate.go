package mp4

import (
	"io"
	"slices"
)

// truncatedSampleCount is the number of samples of a track that ffprobe gets to see.
const truncatedSampleCount = 4096

const (
	// inspectedSampleCount exceeds the packets of a stream that a description reads.
	inspectedSampleCount = 2048
	// maxFragmentHeaderBytes bounds fragmentHeaders.data.
	maxFragmentHeaderBytes = 32 << 20
)

// fragmentHeaders holds the moof boxes of a file, each with an empty mdat box.
type fragmentHeaders struct {
	data []byte
	// offsets holds the offset of each moof box in the file, and positions that in data.
	offsets, positions []int64
	// hasLeadingIndex means that a sidx box precedes the first fragment.
	hasLeadingIndex bool
}

func (f *fragmentHeaders) addFragment(payload box, offset int64) {
	if len(f.data) <= maxFragmentHeaderBytes {
		f.offsets, f.positions = append(f.offsets, offset), append(f.positions, int64(len(f.data)))
		f.data = append(append(f.data, buildBox("moof", payload)...), buildBox("mdat")...)
	}
}

func (b *trackBuilder) isAudioOrVideo() bool {
	return b.media.findBox("minf", "vmhd") != nil || b.media.findBox("minf", "smhd") != nil
}

// omitLaterPackets is TruncateTables for a fragmented file, of which ffprobe reads every moof box unless a sidx box lists them.
func (t *Tables) omitLaterPackets(source *io.SectionReader) *io.SectionReader {
	var inspectedEnd int64
	for _, builder := range t.builders {
		inspectedEnd = max(inspectedEnd, builder.inspectedEnd)
	}
	fragments := t.fragments
	first, _ := slices.BinarySearch(fragments.offsets, inspectedEnd+1)
	if first == len(fragments.offsets) || len(fragments.data) > maxFragmentHeaderBytes ||
		fragments.hasLeadingIndex || t.laterFiles != nil {
		return source
	}
	offset, headers := fragments.offsets[first], fragments.data[fragments.positions[first]:]
	return io.NewSectionReader(patchedReader{source: source, offset: offset, patch: headers}, 0, offset+int64(len(headers)))
}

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
	if t.isFragmented {
		return t.omitLaterPackets(source)
	}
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
	if freeBytes < truncatedSampleCount {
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
	if start := offset - r.offset; start >= 0 && start+int64(len(buffer)) <= int64(len(r.patch)) {
		return copy(buffer, r.patch[start:]), nil
	}
	count, err := r.source.ReadAt(buffer, offset)
	if start := max(offset, r.offset); start < min(offset+int64(count), r.offset+int64(len(r.patch))) {
		copy(buffer[start-offset:count], r.patch[start-r.offset:])
	}
	return count, err
}
