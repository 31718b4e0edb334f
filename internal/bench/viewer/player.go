package viewer

import (
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// cmcdResolution is the rounding of CMCD durations (CTA-5004).
const cmcdResolution = 100 * time.Millisecond

// Player describes the software of the viewers. The zero value states
// demand, and fetches each segment as it enters the must window.
type Player struct {
	// IsStock states no demand, and fetches one segment at a time up to StockLookAhead.
	IsStock bool
	// HasCMCD adds the result of Viewer.FormatCMCD to each segment request.
	HasCMCD bool
	// StartBuffer is the playback time that must have arrived before playback starts after a play
	// or seek. A threshold like real players' removes the brief stalls after a seek to the end of a
	// segment. It is zero by default, because reports are defined for a playhead that stops only at
	// a missing segment. Set it to count only the stalls that a policy causes. See journal/workloads.md.
	StartBuffer time.Duration
}

// FormatCMCD returns the keys that hls.js would send now. As in hls.js, a pause does not show.
func (v *Viewer) FormatCMCD() string {
	bufferEnd := v.Position
	for offset := 0; offset < len(v.buffer) && v.buffer[offset].isReceived; offset++ {
		bufferEnd = min(segment.GetStart(v.buffer[offset].segment.Index+1), v.Title.Duration)
	}
	keys := fmt.Sprintf("bl=%d", (bufferEnd - v.Position).Round(cmcdResolution).Milliseconds())
	if v.Rate != 0 && v.Rate != 1 {
		keys += fmt.Sprintf(",pr=%g", v.Rate)
	}
	if bufferEnd == v.Position {
		keys += ",su"
	}
	return keys
}
