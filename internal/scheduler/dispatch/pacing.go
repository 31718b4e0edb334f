package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// An admitted session can raise its rate or rendition. While the admitted sessions do not fit, such a session's
// work is urgent only at the pace of its admission, and the increase gets the capacity that the others leave.

// pacer is the state of one session. Its rates are in renditionWork per second, so they do not change with cost estimates.
type pacer struct {
	statedRate, admittedRate float64
	// confirmsAt is the time from which statedRate can become admittedRate.
	confirmsAt time.Duration
	// nextClaimAt is the time at which admittedRate has covered the claims so far.
	nextClaimAt time.Duration
}

func getRenditionWork(id segment.Track) float64 {
	if id.Kind() != segment.KindVideo {
		return 0
	}
	return renditionWork[findProfile(id)-kindCount]
}

func (s *session) computeStatedRate() (rate float64) {
	for _, member := range s.viewers {
		factor := member.getResumptionFactor(s.table.now)
		for _, id := range member.Tracks {
			rate = max(rate, getRenditionWork(id)*factor/member.computePlayTime(segment.Duration).Seconds())
		}
	}
	return rate
}

func (s *session) updatePacer() {
	now, rate := s.table.now, s.computeStatedRate()
	switch {
	case rate == 0:
		return
	// A request, which has no rate, can precede the first statement.
	case s.pacer.admittedRate == 0 || s.account.GetState() != demand.Admitted || s.stage != demand.Playing:
		s.pacer.admittedRate = rate
	case rate != s.pacer.statedRate || s.isPaced() || s.pacer.exceedsAdmission() && s.table.ledger.IsNearCapacity():
		s.pacer.confirmsAt = now + s.table.tuning.ConfirmationTime
	case now >= s.pacer.confirmsAt:
		s.pacer.admittedRate = rate
	}
	s.pacer.statedRate = rate
}

func (p *pacer) exceedsAdmission() bool { return p.statedRate > p.admittedRate }

func (s *session) isPaced() bool {
	return s.pacer.exceedsAdmission() && s.table.ledger.IsOvercommitted()
}

// isPaced is false for the must window of a play or seek.
func (c *cursor) isPaced() bool {
	owner := c.viewer
	return owner.session.isPaced() && c.track.id.Kind() == segment.KindVideo && owner.hasStarted && c.entersAt > owner.firstClaimAt
}

// recordClaim counts granted from now, so that a session owes nothing for spare capacity that it has used.
func (s *session) recordClaim(granted claim.Claim) {
	if s.isPaced() && granted.Tier != demand.Background {
		seconds := float64(granted.Segments.Len()) * getRenditionWork(granted.Track) / s.pacer.admittedRate
		s.pacer.nextClaimAt = max(s.pacer.nextClaimAt, s.table.now+time.Duration(seconds*float64(time.Second)))
	}
}
