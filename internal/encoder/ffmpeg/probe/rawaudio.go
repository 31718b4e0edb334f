package probe

import (
	"math"
	"time"

	"github.com/dimora/playhead/internal/media"
)

// untimedAudioFormats have no timestamps, so ffmpeg adds up frame durations that it has rounded down to 90 kHz.
// They have no index either, so a seek reads all earlier frames.
var untimedAudioFormats = []string{"ac3", "eac3", "dts"}

// driftRecorder builds Audio.Drifts from all packets of a source in one of untimedAudioFormats.
type driftRecorder struct {
	drifts        []media.TimestampDrift
	previousTicks float64
}

func (r *driftRecorder) addPacket(timestamp, duration time.Duration) {
	// Frames have a multiple of blockSamples, so only those at 44.1 kHz, or at a fraction of it, are rounded.
	const tickRate, sampleRate, blockSamples, maxDriftCount = 90_000, 44_100, 256, 10_000
	const blockTicks = float64(blockSamples) * tickRate / sampleRate
	ticks := math.Round(duration.Seconds() * tickRate)
	if exactTicks := math.Round(ticks/blockTicks) * blockTicks; ticks > 0 && math.Floor(exactTicks) == ticks {
		if ticks != r.previousTicks && len(r.drifts) < maxDriftCount {
			r.drifts = append(r.drifts, media.TimestampDrift{Start: timestamp, Rate: exactTicks/ticks - 1})
		}
		r.drifts[len(r.drifts)-1].End = timestamp + duration
	}
	r.previousTicks = ticks
}
