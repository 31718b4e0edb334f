package ffmpeg

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
)

// maxChapterNameRunes and segment.MaxChapterCount bound the size of a manifest.
const maxChapterNameRunes = 200

// isChapterFile reports whether the tags of a sidecar are those of NAME.chapters.vtt.
func isChapterFile(tags subtitles.Tags) bool { return strings.EqualFold(tags.Label, "chapters") }

// listChapters returns the chapters of the first chapter file, or else of the container: sorted, disjoint and within duration.
func (p *titleProbe) listChapters(duration time.Duration) (chapters []segment.Chapter) {
	for _, cue := range p.chapterCues {
		chapters = append(chapters, segment.Chapter{Start: cue.Start, End: cue.End, Name: cue.GetPlainText()})
	}
	if origin := p.data.Description.Origin; chapters == nil {
		for _, chapter := range p.chapters {
			chapters = append(chapters, segment.Chapter{Start: chapter.Start - origin, End: duration, Name: chapter.Name})
		}
	}
	slices.SortStableFunc(chapters, func(a, b segment.Chapter) int { return cmp.Compare(a.Start, b.Start) })
	for index := range chapters {
		chapter := &chapters[index]
		if chapter.End <= chapter.Start {
			chapter.End = duration // Some tools write only start times.
		}
		if index+1 < len(chapters) {
			chapter.End = min(chapter.End, chapters[index+1].Start)
		}
		chapter.Start, chapter.End = max(chapter.Start, 0), min(chapter.End, duration)
		name := strings.ToValidUTF8(fmt.Sprintf("%.*s", maxChapterNameRunes, chapter.Name), string(unicode.ReplacementChar))
		words := strings.FieldsFunc(name, func(char rune) bool { return unicode.IsSpace(char) || unicode.IsControl(char) })
		chapter.Name = cmp.Or(strings.Join(words, " "), fmt.Sprint("Chapter ", index+1))
	}
	chapters = slices.DeleteFunc(chapters, func(empty segment.Chapter) bool { return empty.End-empty.Start < time.Millisecond })
	return chapters[:min(len(chapters), segment.MaxChapterCount)]
}
