// Package subtitles converts SubRip, WebVTT, SubStation Alpha and MP4 timed text to WebVTT segments.
package subtitles

import (
	"fmt"
	"html"
	"strings"
	"time"
)

// maxSegmentBytes keeps a damaged source from producing a huge segment.
const maxSegmentBytes = 256 << 10

// Cue is text that is shown during [Start, End). Its JSON form is stored.
type Cue struct {
	Start, End time.Duration
	// Text is a WebVTT cue payload whose only markup is <b>, <i> and <u>.
	Text string
	// Settings holds valid WebVTT cue settings. It is empty for the usual position.
	Settings string `json:",omitempty"`
}

var styleRemover = strings.NewReplacer("<b>", "", "</b>", "", "<i>", "", "</i>", "", "<u>", "", "</u>", "")

// NewPlainCue returns a cue that shows text, which is one line, literally.
func NewPlainCue(start, end time.Duration, text string) Cue {
	return Cue{Start: start, End: end, Text: textEscaper.Replace(text)}
}

// GetPlainText returns the text that the cue shows.
func (c Cue) GetPlainText() string { return html.UnescapeString(styleRemover.Replace(c.Text)) }

// AppendTo appends the cue to a WebVTT file.
func (c Cue) AppendTo(file []byte) []byte {
	timing := fmt.Sprintf("%s --> %s %s", formatTimestamp(max(c.Start, 0)), formatTimestamp(c.End), c.Settings)
	return fmt.Appendf(file, "%s\n%s\n\n", strings.TrimSpace(timing), c.Text)
}

// BuildSegment returns a WebVTT file with the cues that overlap [start, end).
// A cue keeps its full times in each segment, by which players recognize the copies.
func BuildSegment(cues []Cue, start, end time.Duration) []byte {
	output := []byte("WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:0\n\n")
	for _, cue := range cues {
		if cue.Text != "" && max(cue.Start, start) < min(cue.End, end) && len(output) < maxSegmentBytes {
			output = cue.AppendTo(output)
		}
	}
	return output
}

func formatTimestamp(instant time.Duration) string {
	total := instant.Round(time.Millisecond).Milliseconds()
	return fmt.Sprintf("%02d:%02d:%02d.%03d", total/3_600_000, total/60_000%60, total/1000%60, total%1000)
}
