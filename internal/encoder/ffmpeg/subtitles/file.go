package subtitles

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"
)

const timestampPattern = `((?:\d{1,3}:)?\d{1,2}:\d{1,2}(?:[.,]\d{1,3})?)`

var (
	// cueBlock matches a timing line of SubRip or WebVTT and the lines up to the next blank one.
	cueBlock = regexp.MustCompile(`(?m)^[ \t]*` + timestampPattern + `[ \t]*-->[ \t]*` + timestampPattern + `.*((?:\n.*\S.*)*)`)
	// eventLine matches a SubStation Alpha event with the standard order of fields.
	eventLine = regexp.MustCompile(`(?m)^Dialogue:[^,\n]*,` + timestampPattern + `,` + timestampPattern + `,(?:[^,\n]*,){6}(.*)`)
)

// ParseFile returns the cues of a SubRip, WebVTT or SubStation Alpha file,
// sorted by start. It ignores everything that is not a cue.
func ParseFile(data []byte) []Cue {
	text := decodeText(data)
	matches, convert := cueBlock.FindAllStringSubmatch(text, -1), convertText
	if len(matches) == 0 {
		matches, convert = eventLine.FindAllStringSubmatch(text, -1), convertEventText
	}
	var cues []Cue
	for _, match := range matches {
		cues = append(cues, Cue{Start: parseTimestamp(match[1]), End: parseTimestamp(match[2]), Text: convert(match[3])})
	}
	slices.SortStableFunc(cues, func(a, b Cue) int { return cmp.Compare(a.Start, b.Start) })
	return cues
}

// parseTimestamp parses a match of timestampPattern.
func parseTimestamp(text string) time.Duration {
	fields := strings.Split("0:"+strings.ReplaceAll(text, ",", "."), ":")
	fields = fields[len(fields)-3:]
	instant, _ := time.ParseDuration(fields[0] + "h" + fields[1] + "m" + fields[2] + "s") // The pattern ensures validity.
	return instant
}
