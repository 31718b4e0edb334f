package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/store/model"
)

// A copy of a data directory has the cluster ID of the live store, and its index holds the live members' addresses.
// This file keeps a copy from reaching the live store by them, and from displacing a member that it is told about.

// duplicateTimeoutTicks of refusals end a duplicate. A node that has only moved is refused for at most silenceTicks.
const duplicateTimeoutTicks = 3 * silenceTicks

// hasMoved reports whether the index records no address for this node, or another than the configured one.
func (r *Replica) hasMoved() bool {
	self, _ := r.state.FindMember(r.ID)
	return self.Address != r.Peers[r.ID]
}

// getRecordedAddress returns the address of member id in the index, or "" if that may belong to the store that this
// one was copied from. A copy has moved, and commits only once each member has started in it or is declared lost.
func (r *Replica) getRecordedAddress(id model.NodeID) string {
	if r.hasMoved() || (r.state.LostNodes | r.writer.next.HardState.Lost).Contains(id) {
		return ""
	}
	member, _ := r.state.FindMember(id)
	return member.Address
}

func (r *Replica) getAddress(id model.NodeID) string {
	if address := r.peers[id].address; address != "" {
		return address
	}
	return cmp.Or(r.getRecordedAddress(id), r.state.RemovedAddresses[id])
}

// recordSenderAddress lets a running node ignore the address of a process that has yet to commit its start.
func (r *Replica) recordSenderAddress(message *consensuspb.Message) {
	peer := &r.peers[getSender(message)]
	member, isMember := r.state.FindMember(getSender(message))
	if message.GetAddress() == member.Address {
		peer.recordedAddress, peer.recordedAddressTick = member.Address, r.tick
	}
	if r.voter == nil || r.incarnation == 0 || !isMember || message.GetNonce() == member.Nonce || message.GetRaft() != nil {
		peer.address = message.GetAddress()
	}
}

// adoptCommittedAddresses takes the addresses of the members that have started since previous, and after this node.
func (r *Replica) adoptCommittedAddresses(previous *model.State) {
	for _, member := range r.state.Members {
		if old, _ := previous.FindMember(member.ID); r.incarnation > 0 && member.Incarnation > max(r.incarnation, old.Incarnation) {
			r.peers[member.ID].address = member.Address
		}
	}
}

// adoptConfirmedAddresses takes the recorded address of each member that has not been in contact, if a replier uses it.
func (c *recovery) adoptConfirmedAddresses() {
	for _, member := range c.state.Members {
		if peer := &c.peers[member.ID]; member.ID != c.ID && peer.lastMessageTick == 0 && member.Address != "" &&
			slices.Contains(c.listRepliedAddresses(member.ID), member.Address) {
			peer.address = member.Address
		}
	}
}

func (c *recovery) listRepliedAddresses(id model.NodeID) (addresses []string) {
	for reply := range c.iterateReplies() {
		if int(id) < len(reply.GetAddresses()) {
			addresses = append(addresses, reply.GetAddresses()[id])
		}
	}
	return addresses
}

// listOtherAddresses returns where a node may be if it was added or replaced
// after this node's configuration was written.
func (c *recovery) listOtherAddresses(id model.NodeID) []string {
	addresses := append(c.listRepliedAddresses(id), c.getRecordedAddress(id))
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == c.getAddress(id) })
}

// isDuplicate reports whether message is a poll from a used directory, for a member that is running at another address.
func (r *Replica) isDuplicate(message *consensuspb.Message) bool {
	member, _ := r.state.FindMember(getSender(message))
	peer := &r.peers[getSender(message)]
	isRunning := peer.recordedAddress == member.Address && r.tick-peer.recordedAddressTick < silenceTicks
	return isRunning && message.GetPoll() != nil && !message.GetPoll().GetIsBlank() && message.GetAddress() != member.Address
}

// handleDuplicateRefusal ends the replica once members have refused it for duplicateTimeoutTicks.
func (r *Replica) handleDuplicateRefusal(message *consensuspb.Message) {
	c := r.recovery
	if c == nil || message.GetIncarnation() == 0 {
		return
	}
	if c.duplicateTick = cmp.Or(c.duplicateTick, r.tick); r.tick-c.duplicateTick >= duplicateTimeoutTicks {
		r.err = fmt.Errorf("%w, and store node %d is in contact with it; to run a copy of the store, list only the copies in --peers",
			ErrSuperseded, getSender(message))
	}
}
