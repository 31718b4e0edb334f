package viewer

import (
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// cmcdResolution is the rounding of CMCD durations (CTA-5004).
const cmcdResolution = 100 * time.Millisecond

// Player describes the software of the viewers. The zero value uses the demand API.
type Player struct {
	IsStock bool
	// HasCMCD adds the result of Viewer.FormatCMCD to each segment request.
	HasCMCD bool
}

// GetMode returns the mode of a population of such players.
func (p Player) GetMode() Mode {
	if p.IsStock {
		return ModeStock
	}
	return ModeAPI
}

// FormatCMCD returns the keys that hls.js would send now. As in hls.js, a pause does not show.
func (v *Viewer) FormatCMCD() string {
	bufferEnd := v.Position
	for offset := 0; offset < len(v.buffer) && v.buffer[offset].isReceived; offset++ {
		bufferEnd = min(segment.StartOf(v.buffer[offset].segment.Index+1), v.Title.Duration)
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
