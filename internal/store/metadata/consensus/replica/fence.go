package replica

import (
	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/failpoint"
)

// A recovery covers what its node had acknowledged before the replies to its polls. A replaced process
// that still runs at another address could acknowledge more, or vote, until the barrier of its successor is applied.
// This file makes each poll a fence against that process. See journal/bugs/replaced-process-crashes-successor.md.

// isFenced reports whether message is a Raft message of a process whose ID a later one, at another address, has polled with.
func (r *Replica) isFenced(message *consensuspb.Message) bool {
	poll := r.peers[getSender(message)].poll
	return message.GetRaft() != nil && poll != nil && poll.GetAddress() != message.GetAddress() &&
		message.GetIncarnation() <= poll.GetPoll().GetPreviousIncarnation() && !failpoint.IsActive(failpoint.ReplacedProcessCounts)
}

// rejectFencedMessage reports whether message must be dropped. If the successor has fallen
// silent without a barrier, the sender is told to recover again, which in turn fences the successor.
func (r *Replica) rejectFencedMessage(message *consensuspb.Message) bool {
	peer := &r.peers[getSender(message)]
	if message.GetPoll() != nil || message.GetNonce() == peer.poll.GetNonce() {
		peer.pollerTick = r.tick
	}
	isFenced := r.isFenced(message)
	if isFenced && r.tick-peer.pollerTick >= silenceTicks {
		r.sendRefusal(message, consensuspb.Refusal_EXPELLED)
	}
	return isFenced
}
