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
	numericField  = regexp.MustCompile(`\bMargin[LRV]\b`)
	errorLocation = regexp.MustCompile(`^(astisub: )?line \d+`)
)

// ParseFile returns the cues of a SubRip, WebVTT or SubStation Alpha file, sorted by start.
// The format follows from text, because files often have the extension of another one.
func ParseFile(text string) ([]Cue, error) {
	var file *astisub.Subtitles
	var err error
	markup := subRipMarkup
	switch {
	case strings.HasPrefix(strings.TrimSpace(text), "WEBVTT"):
		file, err = parseLines(text, true, astisub.ReadFromWebVTT)
		markup = webVTTMarkup
	case eventsSection.MatchString(text):
		events := text[eventsSection.FindStringIndex(text)[0]:]
		events = formatLine.ReplaceAllStringFunc(events, func(line string) string {
			return numericField.ReplaceAllString(line, "Name")
		})
		file, err = astisub.ReadFromSSAWithOptions(strings.NewReader(events), astisub.SSAOptions{})
		markup = nil
	default:
		file, err = parseLines(text, false, astisub.ReadFromSRT)
	}
	if err != nil {
		// The parser's message quotes the file, which can be confidential.
		location := strings.TrimPrefix(errorLocation.FindString(err.Error()), "astisub: ")
		return nil, fmt.Errorf("%s has an invalid time, setting or number of fields", cmp.Or(location, "an event or a header"))
	}
	if len(file.Items) == 0 {
		return nil, errors.New("it has no SubRip, WebVTT or SubStation Alpha cue")
	}
	var texts []string
	for _, item := range file.Items {
		texts = append(texts, joinItemText(item))
	}
	var cues []Cue
	for index, text := range convertCues(markup, texts...) {
		cues = append(cues, Cue{Start: file.Items[index].StartAt, End: file.Items[index].EndAt, Text: text})
	}
	slices.SortStableFunc(cues, func(a, b Cue) int { return cmp.Compare(a.Start, b.Start) })
	return cues, nil
}

// ParseCaptions parses the SubRip that ffmpeg writes for CodecCEA608, whose spaces are escaped.
func ParseCaptions(output []byte) ([]Cue, error) {
	return ParseFile(strings.ReplaceAll(lineEndReplacer.Replace(string(output)), `\h`, " "))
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
