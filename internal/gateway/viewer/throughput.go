package viewer

import (
	"cmp"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

const (
	// minTransferGap is the shortest gap that a player can need. A shorter one means parallel requests.
	minTransferGap = 2 * time.Millisecond
	// maxSampleGap excludes the gaps of a player whose buffer is full, which would understate the throughput.
	maxSampleGap = 500 * time.Millisecond
	// maxTransferGap is the longest gap of a player that keeps up. A longer one means a slow link or a pause.
	maxTransferGap = segment.Duration * 8 / 5
	// turnaroundTime is the part of a gap that a player spends on the previous segment and the round trip.
	// Its subtraction raises a sample by at most maxTurnaroundGain.
	turnaroundTime     = 50 * time.Millisecond
	maxTurnaroundGain  = 16
	throughputLifetime = time.Minute
	// A player was idle if a gap exceeds maxSampleGap by idleMargin times the expected transfer time.
	idleMargin = 4
)

// throughputMeter estimates the bandwidth to a player from the gap between the start of one response and the
// next request. Unlike TCP statistics, that covers proxies, and unlike the player's own estimate, no encode wait.
type throughputMeter struct {
	latest, previous sentResponse
	hasGap           bool
	// bitsPerSecond is the highest value that a sample and its predecessor, if any, have reached, at measuredAt.
	latestSample, bitsPerSecond float64
	measuredAt                  time.Duration
}

type sentResponse struct {
	index, byteCount uint32
	startedAt        time.Duration
}

// measureThroughput returns the bits per second of r if its end has caused a request at requestedAt, or zero.
func (r sentResponse) measureThroughput(requestedAt time.Duration) float64 {
	if gap := requestedAt - r.startedAt; gap >= minTransferGap && gap <= maxSampleGap {
		return 8 * float64(r.byteCount) / max(gap-turnaroundTime, gap/maxTurnaroundGain).Seconds()
	}
	return 0
}

// addResponse records the start of a response that was held for wait, and reports whether the player was idle before it.
func (m *throughputMeter) addResponse(now, wait time.Duration, index uint32, byteCount int) (wasIdle bool) {
	gap, sample := now-wait-m.latest.startedAt, 0.0
	isNext, bitCount := index == m.latest.index+1, 8*float64(m.latest.byteCount)
	if isNext && gap >= minTransferGap {
		sample = m.latest.measureThroughput(now - wait)
	} else if isNext && index == m.previous.index+2 {
		sample = m.previous.measureThroughput(now - wait) // Shaka has two requests open while it waits for encodes.
	}
	wasIdle = isNext && gap <= maxTransferGap && (gap-maxSampleGap).Seconds()*m.bitsPerSecond > idleMargin*bitCount
	confirmed := min(sample, cmp.Or(m.latestSample, sample))
	if confirmed >= m.bitsPerSecond || gap > maxTransferGap || now-m.measuredAt > throughputLifetime {
		m.bitsPerSecond, m.measuredAt = confirmed, now
	}
	m.hasGap = bitCount > 0
	m.previous, m.latest, m.latestSample = m.latest, sentResponse{index, uint32(byteCount), now}, sample
	return wasIdle
}

// ObserveResponse records the start of a response that was held for wait. It returns the
// throughput to a stock player, which is zero while unknown, and false for any other viewer.
func (v *Viewer) ObserveResponse(now, wait time.Duration, key segment.Key, byteCount int) (bitsPerSecond float64, _ bool) {
	v.ObserveDelivery(key)
	if kind := key.Track.Kind(); kind == segment.KindAudio {
		v.audioMeter.addResponse(now, wait, key.Index, byteCount)
	} else if kind == segment.KindVideo && v.videoMeter.addResponse(now, wait, key.Index, byteCount) {
		v.observeFullBuffer()
	}
	if !v.videoMeter.hasGap {
		// Audio gives a less precise sample, but often before Shaka's first choice, which then holds for 8 s.
		return v.audioMeter.bitsPerSecond, v.IsStockPlayer()
	}
	return v.videoMeter.bitsPerSecond, v.IsStockPlayer()
}
