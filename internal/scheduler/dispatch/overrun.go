package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// An encode that takes maxOverrunRatio times its estimate more probably waits for its source, which must not delay other titles.
const maxOverrunRatio = 4

// overrun is the largest load by which a title's first encode has exceeded its estimate. When that encode
// ends and corrects the charge, the session has video, and its admission can no longer be revoked.
type overrun struct {
	track *track
	slots float64
	// expiresAt outlasts the encode, which a revocation cancels. A slow read can be the cause too, so the title is then tried again.
	expiresAt time.Duration
}

func (o overrun) getSlots(now time.Duration) float64 {
	if now >= o.expiresAt || o.track.hasCostSample() || len(o.track.title.viewers) == 0 {
		return 0
	}
	return o.slots
}

func (m *costModel) recordOverrun(now time.Duration, held *lease) {
	if !held.IsBlocking || held.Track.Kind() != segment.KindVideo || held.track.hasCostSample() {
		return
	}
	elapsed, cost := now-held.progressedAt, m.estimateStepCost(held, held.holder)
	switch slots := float64(elapsed-cost) / float64(segment.Duration); {
	case elapsed <= maxOverrunRatio*cost && slots > m.overrun.getSlots(now):
		m.overrun = overrun{track: held.track, slots: slots, expiresAt: now + chargeHorizon}
	case elapsed > maxOverrunRatio*cost && m.overrun.track == held.track:
		m.overrun = overrun{}
	}
}
