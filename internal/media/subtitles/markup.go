package subtitles

import (
	"fmt"
	"html"
	"regexp"
	"strings"
)

const (
	maxCueRunes = 2000
	// tagEnd matches the WebVTT classes and HTML attributes after the name of a tag, but not the text "a<b and c>d".
	tagEnd = `(?:\.[^<>\n]*|[ \t]+[\w-]+=[^<>\n]*)?[ \t]*/?>`
)

var (
	eventReplacer = strings.NewReplacer(`\N`, "\n", `\n`, "\n", `\h`, "\u00a0",
		`{\i1}`, "<i>", `{\i0}`, "</i>", `{\b1}`, "<b>", `{\b0}`, "</b>", `{\u1}`, "<u>", `{\u0}`, "</u>")
	textEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;", "\r", "\n")

	// overrideCodes matches the override blocks of an event, with the vector drawing that one can start.
	overrideCodes = regexp.MustCompile(`\{[^}]*\\p[1-9][^}]*\}[^{]*|\{[^}]*\}`)
	// markup matches the tags of SubRip and WebVTT. The group holds the name of a tag that is kept.
	markup = regexp.MustCompile(`(?i)<(/?(?:[biu]|em|strong|br))` + tagEnd +
		`|</?(?:s|span|strike|su[bp]|small|big|r[bp])` + tagEnd + `|<a href=[^<>\n]*>|</a>` +
		`|</?(?:font|c|v|lang|ruby|rt)(?:[ \t.][^<>\n]*)?>|<\d+:[\d:.]+>|\{\\[^}]*\}`)
	// tagRenamer converts the HTML tags that SubRip files borrow.
	tagRenamer = strings.NewReplacer("<br>", "\n", "</br>", "\n", "em", "i", "strong", "b")
)

// convertEventText converts the text of a SubStation Alpha event.
func convertEventText(text string) string {
	return convertText(overrideCodes.ReplaceAllString(eventReplacer.Replace(text), ""))
}

// convertText keeps bold, italic and underline, removes other tags and blank lines, and escapes the rest.
func convertText(text string) string {
	text = fmt.Sprintf("%.*s", maxCueRunes, text)
	var converted strings.Builder
	tags := markup.FindAllStringSubmatch(text, -1)
	for index, literal := range markup.Split(text, -1) {
		converted.WriteString(textEscaper.Replace(html.UnescapeString(literal)))
		if index < len(tags) && tags[index][1] != "" {
			converted.WriteString(tagRenamer.Replace("<" + strings.ToLower(tags[index][1]) + ">"))
		}
	}
	var lines []string
	for line := range strings.Lines(converted.String()) {
		if line = strings.TrimSpace(line); line != "" {
			lines = append(lines, line)
		}
	}
	return strings.Join(lines, "\n")
}
