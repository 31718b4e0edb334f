package replica

import "github.com/dimora/playhead/internal/failpoint"

// lagMeter measures the age of a voter's index. Every message of the leader carries the stable index, also to a follower
// that lacks its entries. The meter awaits one such index at a time, so it overstates the age by up to a factor of two.
type lagMeter struct {
	// awaitedIndex was the leader's stable index at awaitedTick.
	awaitedIndex uint64
	// The index holds every entry that was stable at currentTick.
	awaitedTick, currentTick int
}

func (v *voter) updateLag() {
	meter := &v.lag
	if v.state.AppliedIndex < meter.awaitedIndex && !failpoint.IsActive(failpoint.LagIgnoresIndex) {
		return
	}
	meter.currentTick = meter.awaitedTick
	if v.isLeader() {
		meter.awaitedIndex, meter.awaitedTick = v.stability.index, v.tick
	} else if v.getLeader() != 0 {
		meter.awaitedIndex, meter.awaitedTick = v.stability.index, v.election.contactTick
	}
}

func (r *Replica) measureLagTicks() int {
	if r.voter == nil {
		return r.tick
	}
	return r.tick - r.voter.lag.currentTick
}
