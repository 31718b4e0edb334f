package subtitles

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/asticode/go-astisub"
)

var (
	eventsSection = regexp.MustCompile(`(?im)^[ \t]*\[events\][ \t]*$`)
	formatLine    = regexp.MustCompile(`(?im)^[ \t]*format:.*`)
	// numericField matches the unused fields of an event that astisub rejects if they are empty or fractional.
	numericField = regexp.MustCompile(`\bMargin[LRV]\b`)
	// timingLine matches a timing line of SubRip or WebVTT up to its settings.
	timingLine    = regexp.MustCompile(`^\s*-?\d+:\S+\s*-->\s*\S+`)
	counterLine   = regexp.MustCompile(`^\s*\d+\s*$`)
	errorLocation = regexp.MustCompile(`^astisub: line \d+`)
	// fractionReplacer also accepts milliseconds that were rounded up to 1000 without a carry.
	fractionReplacer = strings.NewReplacer(",1000", ".999", ",", ".")
	// markupMasker hides cue markup from astisub, which drops some spaces and brackets, and logs some cue text.
	markupMasker = strings.NewReplacer("&", "&amp;", "<", "&lt;", "-->", "--&amp;gt;", `{\`, "{\x00\\")
)

// ParseFile returns the cues of a SubRip, WebVTT or SubStation Alpha file, sorted by start.
// The format follows from text, because files often have the extension of another one.
func ParseFile(text string) ([]Cue, error) {
	var file *astisub.Subtitles
	var err error
	convert := convertSubRipText
	switch {
	case strings.HasPrefix(strings.TrimSpace(text), "WEBVTT"):
		file, err = astisub.ReadFromWebVTT(normalizeLines(text, true))
		convert = convertWebVTTText
	case eventsSection.MatchString(text):
		events := text[eventsSection.FindStringIndex(text)[0]:]
		events = formatLine.ReplaceAllStringFunc(events, func(line string) string {
			return numericField.ReplaceAllString(line, "Name")
		})
		file, err = astisub.ReadFromSSAWithOptions(strings.NewReader(events), astisub.SSAOptions{})
		convert = convertEventText
	default:
		file, err = astisub.ReadFromSRT(normalizeLines(text, false))
	}
	if err != nil {
		// The parser's message quotes the file, which can be confidential.
		location := strings.TrimPrefix(errorLocation.FindString(err.Error()), "astisub: ")
		return nil, fmt.Errorf("%s has an invalid time, setting or number of fields", cmp.Or(location, "an event or a header"))
	}
	if len(file.Items) == 0 {
		return nil, errors.New("it has no SubRip, WebVTT or SubStation Alpha cue")
	}
	var cues []Cue
	for _, item := range file.Items {
		cues = append(cues, Cue{Start: item.StartAt, End: item.EndAt, Text: convert(joinItemText(item))})
	}
	slices.SortStableFunc(cues, func(a, b Cue) int { return cmp.Compare(a.Start, b.Start) })
	return cues, nil
}

// ParseCaptions parses the SubRip that ffmpeg writes for CodecCEA608, whose spaces are escaped.
func ParseCaptions(output []byte) ([]Cue, error) {
	return ParseFile(strings.ReplaceAll(lineEndReplacer.Replace(string(output)), `\h`, " "))
}

// normalizeLines adapts SubRip or WebVTT to astisub, which ends a cue at any
// blank line and rejects a file for one unknown setting. It keeps line numbers.
func normalizeLines(text string, isWebVTT bool) *strings.Reader {
	const emptyMarkup = "<c></c>"
	original := strings.Split(text, "\n")
	lines := slices.Clone(original)
	for index, line := range lines {
		switch timing := timingLine.FindString(line); {
		case timing != "":
			lines[index] = fractionReplacer.Replace(timing)
		case !isWebVTT && isDetachedCounter(original, index):
			lines[index] = ""
		case strings.TrimSpace(line) != "":
			lines[index] = markupMasker.Replace(line)
		case isWebVTT && line == "", slices.ContainsFunc(lines[index:min(index+3, len(lines))], timingLine.MatchString):
			// The line ends a cue.
		default:
			lines[index] = emptyMarkup
		}
	}
	return strings.NewReader(strings.Join(lines, "\n"))
}

// isDetachedCounter reports whether the line at index is a number between blank lines, before a timing line.
func isDetachedCounter(lines []string, index int) bool {
	isBlank := func(line string) bool { return strings.TrimSpace(line) == "" }
	if !counterLine.MatchString(lines[index]) || index > 0 && !isBlank(lines[index-1]) {
		return false
	}
	next := index + 1
	for next < len(lines) && isBlank(lines[next]) {
		next++
	}
	return next > index+1 && next < len(lines) && timingLine.MatchString(lines[next])
}

// joinItemText returns the text of item with its original markup.
func joinItemText(item *astisub.Item) string {
	var text strings.Builder
	for _, line := range item.Lines {
		for _, span := range line.Items {
			if span.InlineStyle != nil {
				text.WriteString(span.InlineStyle.SSAEffect)
			}
			text.WriteString(strings.ReplaceAll(span.Text, "\x00", ""))
		}
		text.WriteByte('\n')
	}
	return text.String()
}
