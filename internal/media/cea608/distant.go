package cea608

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// Distant holds what the searches of a job can miss in a CEA-608 stream. Its JSON form is stored.
type Distant struct {
	// Spans holds the timestamps from the loading of each such caption up to its end.
	Spans []Span `json:",omitempty"`
	// Modes holds the changes of the mode that distant text inherits, in order.
	Modes []Mode `json:",omitempty"`
}

// Span is a range of timestamps.
type Span struct{ Start, End time.Duration }

// Mode is a command that selects a mode at the timestamp Start.
type Mode struct {
	Start   time.Duration
	Command uint16
}

// IsEmpty reports whether d has neither spans nor modes.
func (d Distant) IsEmpty() bool { return d.Spans == nil && d.Modes == nil }

// FindMode returns the latest of Modes up to instant, or 0.
func (d Distant) FindMode(instant time.Duration) uint16 {
	for _, mode := range slices.Backward(d.Modes) {
		if mode.Start <= instant {
			return mode.Command
		}
	}
	return 0
}

// ExtendTimeRange makes decoded include the spans that overlap shown.
func (d Distant) ExtendTimeRange(decoded *media.TimeRange, shown media.TimeRange) {
	for _, span := range d.Spans {
		if span.Start < shown.End && shown.Start < span.End {
			decoded.Start, decoded.End = min(decoded.Start, span.Start-Margin), max(decoded.End, span.End+time.Second)
		}
	}
}

// captionScan holds the samples of a track that are no padding.
type captionScan struct {
	track   *container.Excerpt
	samples []captionSample
}

type captionSample struct {
	// index refers to the samples of the track.
	index int
	pairs []uint16
}

func (s *captionScan) getTime(index int) time.Duration {
	return s.track.Timescale.ConvertToDuration(s.track.Samples[index].PTS)
}

// isDistant reports whether a job at one of two samples of the track does not read the other.
func (s *captionScan) isDistant(earlier, later int) bool {
	return s.getTime(later)-s.getTime(earlier) > Margin && ExceedsSearch(s.track.Samples, earlier, later)
}

// findShownText returns the track's index of the first sample whose text is shown or loaded after samples, or -1.
func findShownText(samples []captionSample) int {
	textIndex := -1
	var pairs []uint16
	for _, sample := range slices.Backward(samples) {
		for _, pair := range slices.Backward(sample.pairs) {
			if pairs = append(pairs, pair); pair >= MinTextPair {
				textIndex = sample.index
			} else if pair == EraseDisplayedMemory && !slices.Contains(pairs, EndOfCaption) || IsContextComplete(pairs, -1) {
				return textIndex
			}
		}
		if len(pairs) >= captionContextPairCount {
			break
		}
	}
	return textIndex
}

func (s *captionScan) listDistantSpans() (spans []Span) {
	for position := range s.samples {
		end := len(s.track.Samples) - 1
		if position+1 < len(s.samples) {
			end = s.samples[position+1].index
		}
		start := findShownText(s.samples[:position+1])
		if start < 0 || !s.isDistant(start, end) {
			continue
		} else if last := len(spans) - 1; last >= 0 && spans[last].Start == s.getTime(start) {
			spans = spans[:last]
		}
		spans = append(spans, Span{Start: s.getTime(start), End: s.getTime(end)})
	}
	return spans
}

func (s *captionScan) listDistantModes() (modes []Mode) {
	// assumedCommand is the result of findMode beyond its limits.
	var command, assumedCommand uint16
	var commandIndex int
	for _, sample := range s.samples {
		for _, pair := range sample.pairs {
			if IsMode(pair) {
				command, assumedCommand, commandIndex = pair, cmp.Or(assumedCommand, pair), sample.index
			} else if pair >= MinTextPair && command != assumedCommand && s.isDistant(commandIndex, sample.index) {
				assumedCommand, modes = command, append(modes, Mode{Start: s.getTime(commandIndex), Command: command})
			}
		}
	}
	return modes
}

// FindDistant takes all samples of a track, and the pairs of those that are no padding, by offset.
func FindDistant(track *container.Excerpt, pairs map[int64][]uint16) Distant {
	scan := captionScan{track: track}
	for index, sample := range track.Samples {
		if pairs[sample.Offset] != nil {
			scan.samples = append(scan.samples, captionSample{index, pairs[sample.Offset]})
		}
	}
	return Distant{Spans: scan.listDistantSpans(), Modes: scan.listDistantModes()}
}
