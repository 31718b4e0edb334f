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

// clientEntry holds the sessions of one token subject or network address.
type clientEntry struct {
	// admitted has the latest arrival first.
	admitted     timeheap.Heap[*Account]
	waitingCount int
	// node is in Ledger.largestClients.
	node timeheap.Node[*clientEntry]
}

func (c *clientEntry) countSessions() int { return len(c.admitted) + c.waitingCount }

func (l *Ledger) updateClient(changed *Account, wasWaiting bool) {
	owner := l.clients[changed.clientHash]
	if owner == nil {
		owner = &clientEntry{}
		owner.node.Value, l.clients[changed.clientHash] = owner, owner
	}
	if wasWaiting {
		owner.waitingCount--
	} else if changed.state == demand.Waiting {
		owner.waitingCount++
	}
	if changed.clientNode.Remove(); changed.state == demand.Admitted {
		owner.admitted.Set(&changed.clientNode, -changed.arrivedAt)
	}
	if l.largestClients.Set(&owner.node, -time.Duration(len(owner.admitted))); owner.countSessions() == 0 {
		owner.node.Remove()
		delete(l.clients, changed.clientHash)
	}
}

func (l *Ledger) computeClientDelay(waiting *Account) time.Duration {
	return time.Duration(min(len(l.clients[waiting.clientHash].admitted)*(len(l.peers)+1), minClientQuota)) * delayPerSession
}

// yieldsTo reports whether a client beyond its quota gives up a session: to a small client, or to
// one with a much shorter queue. Without the second condition, a tool could displace the viewers behind a proxy.
func (c *clientEntry) yieldsTo(other *clientEntry) bool {
	isLarger := len(c.admitted) > len(other.admitted)+1
	return isLarger && other.countSessions() <= minClientQuota ||
		c.waitingCount > minClientQuota+2*other.waitingCount && (isLarger || other.waitingCount <= minClientQuota)
}

// displaceFor gives a waiting account the admission of the latest session of a client that yields, and reports whether it did.
func (l *Ledger) displaceFor(favoured *Account) bool {
	// The three largest clients are within the first three levels of the heap.
	const searchedNodeCount = 7
	own, shardCount := l.clients[favoured.clientHash], len(l.peers)+1
	var victim *clientEntry
	for _, node := range l.largestClients[:min(len(l.largestClients), searchedNodeCount)] {
		candidate := node.Value
		if candidate != own && len(candidate.admitted)*shardCount > ComputeClientQuota(int(l.capacity[Workers])) &&
			(victim == nil || candidate.waitingCount > victim.waitingCount) {
			victim = candidate
		}
	}
	if victim == nil || l.capacity[Workers] == 0 || !victim.yieldsTo(own) {
		return false
	}
	displaced := victim.admitted[0].Value
	displaced.isDisplaced = true
	l.enqueueAccount(displaced)
	l.admitAccount(favoured)
	return true
}
