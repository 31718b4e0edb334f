// Package subtitles converts SubRip, WebVTT, SubStation Alpha and MP4 timed text to WebVTT segments.
package subtitles

import (
	"fmt"
	"time"
)

// maxSegmentBytes keeps a damaged source from producing a huge segment.
const maxSegmentBytes = 256 << 10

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
