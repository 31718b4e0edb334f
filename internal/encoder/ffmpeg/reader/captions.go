package reader

import (
	"slices"
	"time"
)

// DistantCaptions holds what the searches of a job can miss in a CEA-608 stream. Its JSON form is stored.
type DistantCaptions struct {
	// Spans holds the timestamps from the loading of each such caption up to its end.
	Spans []CaptionSpan `json:",omitempty"`
	// Modes holds the changes of the mode that distant text inherits, in order.
	Modes []CaptionMode `json:",omitempty"`
}

// CaptionSpan is a range of timestamps.
type CaptionSpan struct{ Start, End time.Duration }

// CaptionMode is a CEA-608 command that selects a mode at the timestamp Start.
type CaptionMode struct {
	Start   time.Duration
	Command uint16
}

// IsEmpty reports whether d has neither spans nor modes.
func (d DistantCaptions) IsEmpty() bool { return d.Spans == nil && d.Modes == nil }

// FindMode returns the latest of Modes up to instant, or 0.
func (d DistantCaptions) FindMode(instant time.Duration) uint16 {
	for _, mode := range slices.Backward(d.Modes) {
		if mode.Start <= instant {
			return mode.Command
		}
	}
	return 0
}
