// Package subtitles converts SubRip, WebVTT, SubStation Alpha and MP4 timed text to WebVTT segments.
package subtitles

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"html"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits that keep a damaged source from producing a huge segment.
const (
	maxCueRunes     = 2000
	maxSegmentBytes = 256 << 10
)

// Cue is text that is shown during [Start, End). Its JSON form is stored.
type Cue struct {
	Start, End time.Duration
	// Text is a WebVTT cue payload whose only markup is <b>, <i> and <u>.
	Text string
}

// BuildSegment returns a WebVTT file with the cues that overlap [start, end).
// A cue keeps its full times in each segment, by which players recognize the copies.
func BuildSegment(cues []Cue, start, end time.Duration) []byte {
	output := []byte("WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:0\n\n")
	for _, cue := range cues {
		if cue.Text != "" && max(cue.Start, start) < min(cue.End, end) && len(output) < maxSegmentBytes {
			output = fmt.Appendf(output, "%s --> %s\n%s\n\n", formatTimestamp(max(cue.Start, 0)), formatTimestamp(cue.End), cue.Text)
		}
	}
	return output
}

func formatTimestamp(instant time.Duration) string {
	total := instant.Round(time.Millisecond).Milliseconds()
	return fmt.Sprintf("%02d:%02d:%02d.%03d", total/3_600_000, total/60_000%60, total/1000%60, total%1000)
}

// DecodePacket returns the Cue.Text of an embedded subtitle packet. codec is ffmpeg's name.
func DecodePacket(codec string, packet []byte) string {
	switch codec {
	case "mov_text":
		if len(packet) < 2 {
			return ""
		}
		packet = packet[2:min(2+int(binary.BigEndian.Uint16(packet)), len(packet))]
	case "ass", "ssa":
		const fieldCount = 9
		fields := bytes.SplitN(packet, []byte(","), fieldCount)
		return convertEventText(decodeText(fields[len(fields)-1]))
	}
	return convertText(decodeText(packet))
}

// decodeText follows a byte order mark. Without one, data is UTF-8 if it is valid as such, and Windows-1252 otherwise.
func decodeText(data []byte) string {
	fallback := unicode.UTF8.NewDecoder()
	if !utf8.Valid(data) {
		fallback = charmap.Windows1252.NewDecoder()
	}
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(fallback), data) // These decoders replace invalid input.
	return lineEndReplacer.Replace(string(decoded))
}

var (
	lineEndReplacer = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\x00", "")
	eventReplacer   = strings.NewReplacer(`\N`, "\n", `\n`, "\n", `\h`, "\u00a0",
		`{\i1}`, "<i>", `{\i0}`, "</i>", `{\b1}`, "<b>", `{\b0}`, "</b>", `{\u1}`, "<u>", `{\u0}`, "</u>")
	textEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;", "\r", "\n")

	// overrideCodes matches the override blocks of an event, with the vector drawing that one can start.
	overrideCodes = regexp.MustCompile(`\{[^}]*\\p[1-9][^}]*\}[^{]*|\{[^}]*\}`)
	// markup matches the tags of SubRip and WebVTT. The group holds the name of a tag that is kept.
	markup = regexp.MustCompile(`(?i)<(/?[biu])>|</?(?:font|c|v|lang|ruby|rt)(?:[ .][^<>\n]*)?>|<\d+:[\d:.]+>|\{\\[^}]*\}`)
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
			converted.WriteString(strings.ToLower(tags[index][0]))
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
