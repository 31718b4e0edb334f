package ledger

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
)

const (
	// A client's quota is minClientQuota sessions, plus one for each slotsPerQuota slots.
	minClientQuota, slotsPerQuota = 4, 4
	// delayPerSession is the waiting time that each admitted session of its client, up to minClientQuota, costs a newcomer.
	delayPerSession = time.Minute
)

// ComputeClientQuota returns the number of sessions or requests beyond which a client yields to other clients.
func ComputeClientQuota(slotCount int) int { return minClientQuota + slotCount/slotsPerQuota }

// clientEntry holds the admitted sessions of one token subject or network address.
type clientEntry struct {
	// admitted has the latest arrival first.
	admitted timeheap.Heap[*Account]
	// node is in Ledger.largestClients.
	node timeheap.Node[*clientEntry]
}

func (l *Ledger) countAdmitted(clientHash uint64) int {
	if found := l.clients[clientHash]; found != nil {
		return len(found.admitted)
	}
	return 0
}

func (l *Ledger) updateClient(changed *Account) {
	owner := l.clients[changed.clientHash]
	if owner == nil {
		owner = &clientEntry{}
		owner.node.Value, l.clients[changed.clientHash] = owner, owner
	}
	if changed.clientNode.Remove(); changed.state == demand.Admitted {
		owner.admitted.Set(&changed.clientNode, -changed.arrivedAt)
	}
	if l.largestClients.Set(&owner.node, -time.Duration(len(owner.admitted))); len(owner.admitted) == 0 {
		owner.node.Remove()
		delete(l.clients, changed.clientHash)
	}
}

func (l *Ledger) computeClientDelay(waiting *Account) time.Duration {
	return time.Duration(min(l.countAdmitted(waiting.clientHash)*(len(l.peers)+1), minClientQuota)) * delayPerSession
}

// displaceFor gives favoured the admission of the latest session of the largest client, if that
// client exceeds this shard's part of its quota and remains larger. It reports whether it did.
func (l *Ledger) displaceFor(favoured *Account) bool {
	if len(l.largestClients) == 0 {
		return false
	}
	largest := l.largestClients[0].Value.admitted
	if len(largest)*(len(l.peers)+1) <= ComputeClientQuota(int(l.capacity[Workers])) ||
		len(largest) <= l.countAdmitted(favoured.clientHash)+1 {
		return false
	}
	displaced := largest[0].Value
	displaced.isDisplaced = true
	l.enqueueAccount(displaced)
	l.admitAccount(favoured)
	return true
}
