package dispatch

import (
	"cmp"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// undiscountedSlack is the look-ahead that every viewer gets before any viewer gets more.
	undiscountedSlack = 2 * time.Second
	// steadySeekInterval is the time between seeks from which a viewer has no discount.
	steadySeekInterval = time.Minute
	// initialSeekInterval is assumed until a viewer's first seek.
	initialSeekInterval = 10 * time.Second
	// maxSeekRatio keeps a discounted slack far below claim.BackgroundSlack.
	maxSeekRatio = 6
)

// computeSeekDiscount returns the time by which look-ahead work with the given slack is
// deferred, because a seek is likely to waste it. The discount rises steeply with the
// seek rate, so spare capacity gives the steadiest viewers their whole soon window first.
//
// A viewer without a must window has no discount: it is a stock player that fetches
// ahead, whose seeks within its buffer are invisible.
func computeSeekDiscount(owner *viewer, slack time.Duration) time.Duration {
	if xDiscount == 0 || slack <= undiscountedSlack || owner.findTier(segment.IndexAt(owner.Position)) != demand.Must {
		return 0
	}
	seekInterval := max(cmp.Or(owner.SeekInterval, initialSeekInterval), owner.SinceSeek)
	ratio := min(max(float64(steadySeekInterval)/float64(seekInterval), 1), maxSeekRatio)
	return time.Duration(float64(min(slack-undiscountedSlack, demand.SoonHorizon)) * (ratio*ratio*ratio*ratio - 1))
}

func (d *Dispatcher) expireDiscounts() {
	for expired, isDue := d.discountExpiries.popDue(d.now); isDue; expired, isDue = d.discountExpiries.popDue(d.now) {
		d.updateCursor(expired)
	}
}
