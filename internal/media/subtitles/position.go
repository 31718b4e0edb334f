package subtitles

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

const percentage = `(?:100(?:\.0+)?|\d{1,2}(?:\.\d{1,9})?)%`

var (
	// cueSetting matches the WebVTT settings that need no header. A region does.
	cueSetting = regexp.MustCompile(`^(?:vertical:(?:rl|lr)|align:(?:start|center|end|left|right)|size:` + percentage +
		`|line:(?:-?\d{1,3}|` + percentage + `)(?:,(?:start|center|end))?` +
		`|position:` + percentage + `(?:,(?:line-left|center|line-right))?)$`)
	// The first of each of these overrides applies to the whole event.
	alignmentCode = regexp.MustCompile(`\{[^{}]*?\\ *(an?) *(\d+)[^{}]*\}`)
	positionCode  = regexp.MustCompile(`\{[^{}]*?\\ *(?:pos|move) *\( *([-\d.]+) *, *([-\d.]+)[^{}]*\}`)
)

// filterSettings returns the valid WebVTT cue settings in text, with the last value of each name.
func filterSettings(text string) string {
	var settings []string
	for setting := range strings.FieldsSeq(text) {
		if name, _, _ := strings.Cut(setting, ":"); cueSetting.MatchString(setting) {
			settings = append(slices.DeleteFunc(settings, func(other string) bool { return strings.HasPrefix(other, name) }), setting)
		}
	}
	return strings.Join(settings, " ")
}

// Layout holds what the header of a track states about the positions of its cues. The zero value states nothing.
type Layout struct {
	// width and height are those of the picture, in the unit of positions.
	width, height float64
	// alignments maps the name of a style to its digit on a numeric keypad.
	alignments map[string]int
	// sampleEntry is the payload of the tx3g box of timed text.
	sampleEntry []byte
}

// ParseLayout takes the codec configuration of a stream, and the height of its video.
func ParseLayout(codec string, configuration []byte, videoHeight int) Layout {
	if codec == "mov_text" {
		return Layout{height: float64(videoHeight), sampleEntry: configuration}
	}
	layout, isLegacy, alignmentIndex := Layout{alignments: map[string]int{}}, false, -1
	for line := range strings.Lines(strings.ToLower(string(configuration))) {
		name, value, _ := strings.Cut(line, ":")
		fields := strings.Split(value, ",")
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
		switch number, _ := strconv.Atoi(fields[0]); strings.TrimSpace(name) {
		case "playresx":
			layout.width = float64(number)
		case "playresy":
			layout.height = float64(number)
		case "[v4 styles]":
			isLegacy = true
		case "format":
			alignmentIndex = slices.Index(fields, "alignment")
		case "style":
			if 0 <= alignmentIndex && alignmentIndex < len(fields) {
				layout.alignments[strings.TrimPrefix(fields[0], "*")] = parseAlignment(fields[alignmentIndex], isLegacy)
			}
		}
	}
	return layout
}

// parseAlignment returns a digit of a numeric keypad, or 0. The legacy values are 1 to 3, plus 4 for the top or 8 for the middle.
func parseAlignment(text string, isLegacy bool) int {
	number, _ := strconv.Atoi(text)
	if isLegacy {
		return map[int]int{1: 1, 2: 2, 3: 3, 5: 7, 6: 8, 7: 9, 9: 4, 10: 5, 11: 6}[number]
	} else if number < 1 || number > 9 {
		return 0
	}
	return number
}

// formatSettings returns the Cue.Settings for text with the overrides of SubStation Alpha.
func (l Layout) formatSettings(styleName, text string) string {
	alignment := l.alignments[strings.TrimPrefix(strings.ToLower(strings.TrimSpace(styleName)), "*")]
	if code := alignmentCode.FindStringSubmatch(text); code != nil {
		alignment = cmp.Or(parseAlignment(code[2], code[1] == "a"), alignment)
	}
	row, column := (cmp.Or(alignment, 2)-1)/3, (cmp.Or(alignment, 2)-1)%3
	settings := []string{"", "line:50%,center", "line:0"}[row]
	if code := positionCode.FindStringSubmatch(text); code != nil && estimateTextWidth(text) <= 100 {
		textWidth := estimateTextWidth(text)
		x, _ := strconv.ParseFloat(code[1], 64)
		y, _ := strconv.ParseFloat(code[2], 64)
		// A script without a resolution has 384x288. filterSettings drops a coordinate outside the picture.
		x, y = 100*x/cmp.Or(l.width, l.height*4/3, 384), 100*y/cmp.Or(l.height, l.width*3/4, 288)
		if leftWidth := textWidth * float64(column) / 2; 0 <= x && x <= 100 {
			x = min(max(x, leftWidth), 100-textWidth+leftWidth) // A cue's box ends at the edge, and Chromium clips its text.
		}
		settings += fmt.Sprintf(" line:%.1f%%%s position:%.1f%%", y, []string{",end", ",center", ""}[row], x)
	}
	return filterSettings(settings + []string{" align:left", "", " align:right"}[column])
}

// estimateTextWidth returns the width of the longest line of text in a browser's default font, in percent of a 4:3 picture.
func estimateTextWidth(text string) (maxWidth float64) {
	const usualWidth, capitalWidth, wideWidth, firstWideCharacter = 2, 2.5, 4, '\u2E80'
	for line := range strings.Lines(Cue{Text: convertCues(nil, text)[0]}.GetPlainText()) {
		width := 0.0
		for _, character := range strings.TrimSpace(line) {
			switch {
			case character >= firstWideCharacter:
				width += wideWidth
			case unicode.IsUpper(character):
				width += capitalWidth
			default:
				width += usualWidth
			}
		}
		maxWidth = max(maxWidth, width)
	}
	return maxWidth
}

// ReadSettings returns the Cue.Settings of an embedded subtitle packet. addition is the BlockAdditional of CodecText.
func (l Layout) ReadSettings(codec string, packet, addition []byte) string {
	switch codec {
	case "ass", "ssa":
		styleName, _, _ := bytes.Cut(skipFields(packet, ",", 2), []byte(","))
		return l.formatSettings(string(styleName), string(skipFields(packet, ",", leadingFieldCount)))
	case "webvtt":
		addition = skipFields(packet, "\n", 1)
	case "wvtt":
		if _, addition, _ = joinCueBoxes(packet); bytes.Count(packet, []byte("payl")) > 1 {
			return ""
		}
	case "mov_text":
		return cmp.Or(Layout{}.formatSettings("", string(packet)), l.formatTextBox(packet))
	}
	settings, _, _ := bytes.Cut(addition, []byte("\n"))
	return cmp.Or(filterSettings(string(settings)), l.formatSettings("", string(packet)))
}

// formatTextBox returns the settings for the text box of a timed text sample (3GPP TS 26.245).
// Only the boxes of a track that covers the picture have its coordinates. Another track is a strip at the bottom.
func (l Layout) formatTextBox(packet []byte) string {
	const flagsOffset, justificationOffset, boxOffset, boxBytes, placementFlag, lowestShare = 8, 13, 18, 8, 0x20, 0.8
	if len(l.sampleEntry) < boxOffset+boxBytes || len(packet) < 2 {
		return ""
	}
	getEdges := func(box []byte) (top, bottom float64) {
		return float64(int16(binary.BigEndian.Uint16(box))) / l.height, float64(int16(binary.BigEndian.Uint16(box[4:]))) / l.height
	}
	top, bottom := getEdges(l.sampleEntry[boxOffset:])
	if l.sampleEntry[flagsOffset]&placementFlag == 0 && bottom < lowestShare {
		return ""
	} else if box := findSampleBox(packet[min(2+int(binary.BigEndian.Uint16(packet)), len(packet)):], "tbox"); len(box) >= boxBytes {
		top, bottom = getEdges(box)
	}
	switch justification := l.sampleEntry[justificationOffset]; {
	case justification == 0:
		return filterSettings(fmt.Sprintf("line:%.1f%%", 100*top))
	case justification == 1:
		return filterSettings(fmt.Sprintf("line:%.1f%%,center", 50*(top+bottom)))
	case 0 < bottom && bottom < lowestShare:
		return fmt.Sprintf("line:%.1f%%,end", 100*bottom)
	}
	return ""
}
