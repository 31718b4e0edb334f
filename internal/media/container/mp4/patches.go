package mp4

import (
	"bytes"
	"io"
	"math"
	"time"

	"github.com/dimora/playhead/internal/media"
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
func (t *Tables) closeOpenEdits() {
	for track := range t.movie.listChildren("trak") {
		if builder := t.builders[track.findBox("tkhd").getWordAfterTimes()]; len(builder.edits.starts) == 1 && builder.edits.isOpen {
			if ticks := max(builder.countPresentableTicks(), builder.endPTS-builder.edits.starts[0]); ticks > 0 {
				t.patchLastEdit(track, editDurationField, t.convertToMovieTicks(builder, ticks))
			}
		}
	}
}

// RevealReorderedFrames starts the only edit of video at its first frame, if it hides only the delay of a reordering that
// the timestamps ignore. ffmpeg writes such an edit when it copies a raw stream. It reports whether it has added to Patches.
func (t *Tables) RevealReorderedFrames(video *media.Video) bool {
	builder, patchCount := t.builders[video.ID], len(t.Patches)
	if !video.HasUnorderedTimestamps || t.isFragmented || builder == nil || len(builder.edits.starts) != 1 {
		return false
	}
	start, movieRange := builder.edits.starts[0], builder.edits.ranges[0]
	maxHiddenDuration := time.Duration(2*video.ReorderDepth+1) * video.SourceFrameDuration / 2
	for track := range t.movie.listChildren("trak") {
		if track.findBox("tkhd").getWordAfterTimes() == video.ID && start > 0 &&
			builder.getTimescale().ConvertToDuration(start) < maxHiddenDuration {
			t.patchLastEdit(track, editDurationField, movieRange[1]-movieRange[0]+t.convertToMovieTicks(builder, start))
			t.patchLastEdit(track, editStartField, 0)
		}
	}
	return len(t.Patches) > patchCount
}

// convertToMovieTicks rounds up.
func (t *Tables) convertToMovieTicks(builder *trackBuilder, ticks int64) int64 {
	return int64(math.Ceil(builder.getTimescale().ConvertToDuration(ticks).Seconds() * float64(t.getMovieTimescale())))
}

// The fields of an entry of an elst box.
const editDurationField, editStartField = 0, 1

// patchLastEdit sets the low word of a field in the last edit of track. It changes the moov box, and records that in Patches.
func (t *Tables) patchLastEdit(track box, field, value int64) {
	edits := track.findBox("edts", "elst")
	fieldWords := 1 + edits.getVersion()
	position := (1 + (edits.getWord(1)-1)*(2*fieldWords+1) + (field+1)*fieldWords) * wordBytes
	if position+wordBytes > int64(len(edits)) {
		return
	}
	payloadOffset := t.movieOffset + t.movieSize - int64(len(t.movie))
	patch := Patch{Offset: payloadOffset + int64(cap(t.movie)-cap(edits)) + position, Data: buildWords(min(value, math.MaxUint32))}
	copy(edits[position:], patch.Data)
	t.Patches, t.builders[track.findBox("tkhd").getWordAfterTimes()].edits = append(t.Patches, patch), parseEditList(edits)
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
