package subtitles

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/asticode/go-astisub"
	"golang.org/x/text/unicode/norm"
)

const (
	// spacedTime matches a time whose fields have the separators and spaces that machine translation leaves.
	spacedTime = `(\d+(?:\s*[:;,.،]\s*\d+){1,3})`
	// spacedArrow matches "-->", and the forms that autocorrection and HTML escaping give it.
	spacedArrow = `(?:[\p{Pd}−=\s]*(?:>|&gt;|[→⟶])|[\p{Pd}−\s]+)`
	// fullTime matches a time with hours and a fraction, in any script.
	fullTime = `\p{Nd}+(?:\s*[:：]\s*\p{Nd}{2}){2}[^\pL\p{Nd}]{1,3}\p{Nd}{2,3}`
)

var (
	// timingLine matches a timing line of SubRip or WebVTT up to its settings.
	timingLine = regexp.MustCompile(`^\s*-?\d+:\S+\s*-->\s*\S+`)
	// irregularTimingLine can also start with the counter. Its groups are the start, the arrow and the end.
	irregularTimingLine = regexp.MustCompile(
		`^\s*(?:\d+\s+)?` + spacedTime + `\s*(` + spacedArrow + `)\s*` + spacedTime + `(?:\s|$)`)
	// damagedTimingLine matches a line that is no cue text, wherever it stands.
	damagedTimingLine = regexp.MustCompile(fullTime + `\s*[\p{Pd}\s]*>|[\p{Pd}]\s*>\s*` + fullTime)
	// timingFragment matches a line that is no cue text if it follows a counter.
	timingFragment  = regexp.MustCompile(fullTime + `|\p{Nd}\s*-->\s*\p{Nd}+:`)
	counterLine     = regexp.MustCompile(`^[\s\p{Cf}\p{Zs}]*\p{Nd}+[\s\p{Cf}\p{Zs}]*$`)
	formatCharacter = regexp.MustCompile(`\p{Cf}`)
	timeField       = regexp.MustCompile(`\d+`)
	// fractionReplacer also accepts milliseconds that were rounded up to 1000 without a carry.
	fractionReplacer = strings.NewReplacer(",1000", ".999", ",", ".")
	// markupMasker hides cue markup from astisub, which drops some spaces and brackets, and logs some cue text.
	markupMasker = strings.NewReplacer("&", "&amp;", "<", "&lt;", "-->", "--&amp;gt;", `{\`, "{\x00\\")
)

// parseLines adapts SubRip or WebVTT to parse, which ends a cue at any
// blank line and rejects a file for one unknown setting. It keeps line numbers.
func parseLines(text string, isWebVTT bool, parse func(io.Reader) (*astisub.Subtitles, error)) (*astisub.Subtitles, error) {
	const emptyMarkup = "<c></c>"
	original := strings.Split(text, "\n")
	lines, timings := slices.Clone(original), make([]string, len(original))
	for index, line := range original {
		timings[index] = normalizeTiming(line)
	}
	for index, line := range original {
		followsCounter := index > 0 && isCounter(original, index-1)
		switch {
		case timings[index] != "":
			lines[index] = timings[index]
		case damagedTimingLine.MatchString(line) && !strings.HasPrefix(line, "NOTE"),
			followsCounter && timingFragment.MatchString(line):
			return nil, fmt.Errorf("line %d is an invalid timing line", index+1)
		case !isWebVTT && isCounter(original, index) && precedesTiming(original[index+1:], timings[index+1:]):
			lines[index] = ""
		case !isBlank(line):
			lines[index] = markupMasker.Replace(line)
		case isWebVTT && line == "", strings.Join(timings[index:min(index+3, len(lines))], "") != "":
			// The line ends a cue.
		default:
			lines[index] = emptyMarkup
		}
	}
	return parse(strings.NewReader(strings.Join(lines, "\n")))
}

// normalizeTiming returns the times of a timing line in their standard form, or "" for another line.
func normalizeTiming(line string) string {
	line = formatCharacter.ReplaceAllString(norm.NFKC.String(line), "")
	if match := irregularTimingLine.FindStringSubmatch(line); match != nil {
		start, end := timeField.FindAllString(match[1], -1), timeField.FindAllString(match[3], -1)
		if len(start) == 4 && len(end) == 4 && (match[2] == "-->" && start[0] == "00" || strings.Count(match[1], ":") > 1) {
			line = fmt.Sprintf("%s,%s --> %s,%s", strings.Join(start[:3], ":"), start[3], strings.Join(end[:3], ":"), end[3])
		} else if match[2] == "-->" { // With another arrow, "10:00 - 11:00" is text.
			line = strings.Join(strings.Fields(match[1]), "") + " --> " + strings.Join(strings.Fields(match[3]), "")
		}
	}
	return fractionReplacer.Replace(timingLine.FindString(line))
}

func isBlank(line string) bool { return strings.TrimSpace(line) == "" }

// isCounter reports whether the line at index is a number at the start of a block.
func isCounter(lines []string, index int) bool {
	return (index == 0 || isBlank(lines[index-1])) && counterLine.MatchString(lines[index])
}

// precedesTiming reports whether lines starts with blank lines and then a timing line. timings holds their normalizeTiming.
func precedesTiming(lines, timings []string) bool {
	next := slices.IndexFunc(lines, func(line string) bool { return !isBlank(line) })
	return next > 0 && timings[next] != ""
}
