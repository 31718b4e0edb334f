package mp4

import (
	"encoding/binary"
	"math"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// ReadChapters returns the starts and names in the Nero chapter list or, if that is absent or full, in the QuickTime track.
func (t *Tables) ReadChapters(reader *container.Reader) ([]segment.Chapter, error) {
	chapters := parseChapterList(t.movie.findBox("udta", "chpl"))
	if len(chapters) > 0 && len(chapters) < math.MaxUint8 {
		return chapters, nil
	}
	for track := range t.movie.listChildren("trak") {
		references := track.findBox("tref", "chap")
		for index := range int64(len(references) / wordBytes) {
			// A video track among them holds a picture for each chapter.
			if builder := t.builders[references.getWord(index)]; builder != nil && !builder.isAudioOrVideo() {
				return builder.readChapters(reader)
			}
		}
	}
	return chapters, nil
}

// parseChapterList parses a chpl box.
func parseChapterList(list box) (chapters []segment.Chapter) {
	const startBytes, startUnit = 8, 100 * time.Nanosecond
	headerBytes := wordBytes*(1+min(int(list.getVersion()), 1)) + 1
	for rest := list[min(headerBytes, len(list)):]; len(rest) > startBytes && len(chapters) < int(list[headerBytes-1]); {
		end := min(startBytes+1+int(rest[startBytes]), len(rest))
		chapters = append(chapters, segment.Chapter{
			Start: time.Duration(rest.getDoubleWord(0)) * startUnit, Name: string(rest[startBytes+1 : end]),
		})
		rest = rest[end:]
	}
	return chapters
}

// readChapters takes each sample for a length and a name, in UTF-8 or with a byte order mark.
func (b *trackBuilder) readChapters(reader *container.Reader) (chapters []segment.Chapter, _ error) {
	const lengthBytes, maxSampleBytes = 2, 1024
	var samples []container.Sample
	for _, page := range b.encoders {
		for sample := range container.DecodeSamples(page.Page) {
			if sample.Size = min(sample.Size, maxSampleBytes); sample.Size >= lengthBytes && len(samples) < segment.MaxChapterCount {
				samples = append(samples, sample)
			}
		}
	}
	reader.PlanReads(samples...)
	timescale := container.Timescale(max(b.media.findBox("mdhd").getWordAfterTimes(), 1))
	for _, sample := range samples {
		data, err := reader.ReadRange(sample.Offset, sample.Size)
		if err != nil {
			return nil, err
		}
		text := data[lengthBytes:min(lengthBytes+int(binary.BigEndian.Uint16(data)), len(data))]
		name, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), text) // Neither decoder rejects input.
		chapters = append(chapters, segment.Chapter{Start: timescale.ConvertToDuration(sample.PTS), Name: string(name)})
	}
	return chapters, nil
}
