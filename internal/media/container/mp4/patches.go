package mp4

import (
	"bytes"
	"io"
	"math"

	"github.com/dimora/playhead/internal/media/container"
)

// Patch replaces the bytes of a source at Offset. Its JSON form is stored.
type Patch struct {
	Offset int64
	Data   []byte
}

// ApplyPatches returns a view of source with patches.
func ApplyPatches(source *io.SectionReader, patches []Patch) *io.SectionReader {
	for _, patch := range patches {
		source = io.NewSectionReader(patchedReader{source: source, offset: patch.Offset, patch: patch.Data}, 0, source.Size())
	}
	return source
}

// closeOpenEdits gives each only edit of duration 0 the rest of its media, as players do. ffmpeg would present nothing.
// It changes the moov box, whose payload lies at payloadOffset, and records that in Patches.
func (t *Tables) closeOpenEdits(payloadOffset int64) {
	movieTimescale := float64(t.movie.findBox("mvhd").getWordAfterTimes())
	for track := range t.movie.listChildren("trak") {
		builder, edits := t.builders[track.findBox("tkhd").getWordAfterTimes()], track.findBox("edts", "elst")
		if len(builder.edits.starts) != 1 || !builder.edits.isOpen {
			continue
		}
		// The duration, or its low word, starts the last entry.
		entryWords := 3 + 2*edits.getVersion()
		position := (2 + (edits.getWord(1)-1)*entryWords + edits.getVersion()) * wordBytes
		ticks := max(builder.countPresentableTicks(), builder.endPTS-builder.edits.starts[0])
		if ticks <= 0 || position+wordBytes > int64(len(edits)) {
			continue
		}
		duration := math.Ceil(builder.getTimescale().ConvertToDuration(ticks).Seconds() * movieTimescale)
		patch := Patch{
			Offset: payloadOffset + int64(cap(t.movie)-cap(edits)) + position, Data: buildWords(min(int64(duration), math.MaxUint32)),
		}
		copy(edits[position:], patch.Data)
		t.Patches, builder.edits = append(t.Patches, patch), parseEditList(edits)
	}
}

// hideIncompleteBox takes the last fragment of a recording that was interrupted at endOffset.
// ffmpeg would reject the whole file for an incomplete moof or sidx box.
func (t *Tables) hideIncompleteBox(reader *container.Reader, offset, endOffset int64) error {
	for endOffset-offset >= boxHeaderBytes {
		header, err := reader.ReadAtMost(offset, maxBoxHeaderBytes)
		if err != nil {
			return err
		} else if _, _, size := parseBoxHeader(header, endOffset-offset); size > 0 {
			offset += size
			continue
		}
		boxType := string(header[wordBytes:boxHeaderBytes])
		if boxType != "moof" && boxType != "sidx" || endOffset-offset > maxPreloadedMovieBytes {
			return nil
		}
		rest, err := reader.ReadRange(offset, endOffset-offset)
		if err == nil && !bytes.Contains(rest, []byte("mdat")) { // Otherwise only the size of the box is damaged.
			t.Patches = append(t.Patches, Patch{Offset: offset, Data: append(buildWords(endOffset-offset), "free"...)})
		}
		return err
	}
	return nil
}
