package transport

import (
	"context"
	"slices"

	"github.com/dimora/playhead/api/storepb"
)

// A restore restarts a majority of the members. So a pool's epoch lasts while a majority are witnesses: processes that have
// run since its start, or that could commit while a majority of witnesses still answered. See journal/cost-of-a-title.md.

// confirmationTimeout bounds the time for which a new stream waits for the witnesses. The epoch then ends.
const confirmationTimeout = (silentTicks + 1) * TickInterval

// poolEpoch is a period in which the store was not restored. ctx is done after it.
type poolEpoch struct {
	number uint64
	ctx    context.Context
	cancel context.CancelFunc
}

func newPoolEpoch(number uint64) *poolEpoch {
	ctx, cancel := context.WithCancel(context.Background())
	return &poolEpoch{number, ctx, cancel}
}

// GetEpoch changes before a restored store answers, so whatever was read from the store during an
// epoch is still stored for as long as that epoch lasts. Restarts of a minority at a time do not change it.
func (p *Pool) GetEpoch() uint64 { return p.epoch.Load().number }

// AfterEpoch calls onEnd in its own goroutine once epoch has ended, as context.AfterFunc does.
func (p *Pool) AfterEpoch(epoch uint64, onEnd func()) (stop func() bool) {
	current := p.epoch.Load()
	if current.number != epoch {
		current = newPoolEpoch(epoch)
		current.cancel()
	}
	return context.AfterFunc(current.ctx, onEnd)
}

// endEpoch does nothing if epoch has already ended. All open streams are witnesses of the next one.
func (p *Pool) endEpoch(epoch *poolEpoch) {
	p.epoch.CompareAndSwap(epoch, newPoolEpoch(epoch.number+1))
	epoch.cancel()
}

// listWitnesses returns the witnesses of epoch, and the size of a majority of the members.
func (p *Pool) listWitnesses(epoch *poolEpoch) (witnesses []Member, majorityCount int) {
	members := p.GetMembers()
	return slices.DeleteFunc(slices.Clone(members), func(member Member) bool {
		return member.state.Load().GetClusterId() == 0 || member.HasReconnectedSince(epoch.number)
	}), len(members)/2 + 1
}

// endEpochWithoutMajority follows the end of a stream.
func (p *Pool) endEpochWithoutMajority() {
	epoch := p.epoch.Load()
	if witnesses, majorityCount := p.listWitnesses(epoch); len(witnesses) < majorityCount {
		p.endEpoch(epoch)
	}
}

// checkContinuity precedes the use of each state that has a cluster ID. It ends the epoch unless the
// witnesses confirm it, both before the first request to a new stream and before the first commit.
func (p *Pool) checkContinuity(connection *Connection, state *storepb.NodeState, isNewStream bool) {
	epoch, canCommit := p.epoch.Load(), state.WaitingFor == ""
	if isNewStream {
		connection.streamEpoch.Store(epoch.number + 1)
	} else if !canCommit || !connection.HasReconnectedSince(epoch.number) {
		return
	}
	// A store node's own pool has no user of epochs.
	if p.config.Local != nil || !p.confirmEpoch(epoch, state) {
		p.endEpoch(epoch)
	} else if canCommit {
		connection.streamEpoch.Store(epoch.number)
	}
}

// confirmEpoch reports whether a majority of the members are witnesses that share the history of state, and answer now.
// An open stream is no evidence, because that of a stopped machine ends only with a timeout.
func (p *Pool) confirmEpoch(epoch *poolEpoch, state *storepb.NodeState) bool {
	witnesses, majorityCount := p.listWitnesses(epoch)
	witnesses = slices.DeleteFunc(witnesses, func(member Member) bool {
		witnessState := member.GetReachableState()
		return witnessState == nil || haveDiverged(witnessState, state)
	})
	if len(witnesses) < majorityCount {
		return false
	}
	ctx, cancel := context.WithTimeout(epoch.ctx, confirmationTimeout)
	defer cancel()
	completed := make(chan *Call, len(witnesses))
	for offset, member := range witnesses {
		// A node rejects a request without a key at once, even if its disk has stalled.
		member.StartCall(&storepb.Request{Operation: storepb.Operation_LOOKUP}, offset, completed)
	}
	for range witnesses {
		select {
		case <-ctx.Done():
			return false
		case call := <-completed:
			if call.IsDisconnected || witnesses[call.Offset].HasReconnectedSince(epoch.number) {
				continue
			} else if majorityCount--; majorityCount == 0 {
				return true
			}
		}
	}
	return false
}
