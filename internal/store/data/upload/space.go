package upload

import (
	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
)

// updateSpaceWait makes a publish keep its code and wait for full nodes while the store moves objects to its cold tier.
// Leaving them out would abandon shards, and those would fill the space that the moves free. See journal/cold-tier.md.
//
// A full minority beside nodes with space has a fault of its own, and is left out.
func (u *Upload) updateSpaceWait(policy *placement.Policy, view *transport.View) {
	u.awaitedForSpace, u.retriedIfFull = 0, 0
	switch {
	case u.object.Priority == storepb.Priority_REPAIR || !view.HasWritableColdTier:
	case policy.NearlyFull.HasMajorityOf(policy.Active & view.Live):
		u.awaitedForSpace, u.retriedIfFull, policy.Full = policy.Full, policy.Active, 0
	default:
		u.retriedIfFull = policy.Active &^ policy.Full // Their reports lag.
	}
}
