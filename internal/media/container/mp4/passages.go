package mp4

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

// maxFragmentOverlap is the largest fall of the decode time between two fragments that is no restart.
const maxFragmentOverlap = time.Second

// laterFile starts with an ftyp box after the first moov box.
type laterFile struct {
	offset   int64
	hasMovie bool
	// isSeparate means that the tracks of the first file cannot hold its samples.
	isSeparate bool
}

// addLaterMovie takes the moov box of the latest file. A live stream can repeat it before each fragment.
func (t *Tables) addLaterMovie(movie box) {
	listFormats := func(movie box) (formats [][]byte) {
		for track := range movie.listChildren("trak") {
			timescale := track.findBox("mdia", "mdhd").getWordAfterTimes()
			formats = append(formats, buildWords(timescale), track.findBox("mdia", "minf", "stbl", "stsd"))
		}
		return formats
	}
	t.laterFiles[len(t.laterFiles)-1].hasMovie = true
	if movie.findBox("mvex") == nil || movie.findBox("trak", "mdia", "minf", "stbl", "stsz").getWord(2) > 0 ||
		!slices.EqualFunc(listFormats(movie), listFormats(t.movie), bytes.Equal) {
		t.separateLaterFile()
	}
}

func (t *Tables) separateLaterFile() {
	if last := len(t.laterFiles) - 1; last >= 0 && t.laterFiles[last].hasMovie {
		t.laterFiles[last].isSeparate = true
	}
}

// findFileAfterTruncation returns the offset of a file that starts within the fragment at fragmentOffset,
// after which invalidOffset has no box. Without one, it returns the size of the source.
func (t *Tables) findFileAfterTruncation(reader *container.Reader, fragmentOffset, invalidOffset int64) (int64, error) {
	end := min(invalidOffset+container.ReadBudgetBytes, reader.Size())
	offset, err := findFileType(reader, fragmentOffset+wordBytes, end)
	if err != nil {
		return 0, err
	} else if offset == end {
		return reader.Size(), t.hideIncompleteBox(reader, fragmentOffset, reader.Size())
	}
	t.truncationOffset = offset - wordBytes
	return t.truncationOffset, t.hideIncompleteBox(reader, fragmentOffset, t.truncationOffset)
}

// findFileType returns the offset of the type of the first ftyp box in [start, end), or end.
func findFileType(reader *container.Reader, start, end int64) (int64, error) {
	const contextBytes = 256
	return reader.FindSignature(start, end, []byte("ftyp"), contextBytes, func(data []byte) bool {
		return bytes.Contains(data, []byte("moov")) || bytes.Contains(data, []byte("mdat"))
	})
}

// readBoxHeader is parseBoxHeader for a top-level box. After a fragment, a box within which another file starts is invalid.
func readBoxHeader(reader *container.Reader, offset int64, hasFragment bool) (boxType string, headerSize, size int64, _ error) {
	header, err := reader.ReadAtMost(offset, maxBoxHeaderBytes)
	if err != nil {
		return "", 0, 0, err
	}
	boxType, headerSize, size = parseBoxHeader(header, reader.Size()-offset)
	if hasFragment && boxType != "" && boxType != "mdat" && boxType != "ftyp" {
		if isIncomplete, err := containsFileStart(reader, offset, size); isIncomplete || err != nil {
			return "", 0, 0, err
		}
	}
	return boxType, headerSize, size, nil
}

// containsFileStart reports whether another file starts within the box of size bytes at offset.
func containsFileStart(reader *container.Reader, offset, size int64) (bool, error) {
	const maxSearchBytes = 64 << 10
	reader.PlanReads()
	data, err := reader.ReadRange(offset, min(size, maxSearchBytes))
	if err != nil || !bytes.Contains(data, []byte("ftyp")) {
		return false, err
	}
	typeOffset, err := findFileType(reader, offset, offset+size)
	return typeOffset < offset+size, err
}

// ListPassages returns the files that were joined in the source, or nil.
func (t *Tables) ListPassages() []container.Passage {
	var offsets []int64
	for _, file := range t.laterFiles {
		if file.isSeparate {
			offsets = append(offsets, file.offset)
		}
	}
	return container.SplitAt(offsets, t.fileSize)
}

// setDecodeTime applies a tfdt box. After a restart of the timestamps, all tracks continue where the longest has ended.
func (b *trackBuilder) setDecodeTime(id fragmentID, ticks int64) {
	timescale := b.getTimescale()
	if b.checkDecodeTime(id, timescale.ConvertToDuration(ticks-b.decodeTime)+b.restartDelay) {
		return
	}
	isRestart := func() bool {
		return timescale.ConvertToDuration(b.decodeTime-b.lastDuration-ticks)-b.restartDelay > maxFragmentOverlap
	}
	if isRestart() {
		b.tables.separateLaterFile()
		if b.restartDelay = b.tables.restartDelay; isRestart() {
			for _, other := range b.tables.builders {
				end := other.getTimescale().ConvertToDuration(other.decodeTime)
				b.restartDelay = max(b.restartDelay, end-timescale.ConvertToDuration(ticks))
			}
			b.tables.restartDelay = b.restartDelay
		}
	}
	b.decodeTime = ticks + int64(math.Round(b.restartDelay.Seconds()*float64(timescale)))
}

func (b *trackBuilder) getTimescale() container.Timescale {
	return container.Timescale(max(b.media.findBox("mdhd").getWordAfterTimes(), 1))
}

// FindResumption returns the moov box of t with the fragments of reader after offset, or container.ErrUnsupported.
func (t *Tables) FindResumption(reader *container.Reader, offset int64) (container.Resumption, error) {
	if !t.isFragmented {
		return container.Resumption{}, container.ErrUnsupported
	}
	signature := []byte("moof\x00\x00\x00\x10mfhd")
	offset, err := reader.FindSignature(offset+wordBytes, reader.Size(), signature, len(signature),
		func([]byte) bool { return true })
	if err != nil || offset == reader.Size() {
		return container.Resumption{}, cmp.Or(err, container.ErrUnsupported)
	}
	padding := container.Padding{Range: source.Range{Start: t.movieOffset + t.movieSize, End: offset - wordBytes}}
	padding.Header = slices.Concat(buildWords(1), []byte("free"), buildWords(padding.Length()>>32, padding.Length()))
	return container.Resumption{Ranges: container.Passage{{End: reader.Size()}}, Padding: padding}, nil
}
