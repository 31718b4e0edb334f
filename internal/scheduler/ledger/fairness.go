package ledger

import (
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
)

// ComputeClientQuota returns the number of sessions or requests beyond which a client yields to other clients.
func (l *Ledger) ComputeClientQuota(slotCount int) int {
	return l.tuning.MinClientQuota + slotCount/l.tuning.SlotsPerQuota
}

// clientEntry holds the sessions of one token subject or network address.
type clientEntry struct {
	// admitted has the latest arrival first.
	admitted     timeheap.Heap[*Account]
	waitingCount int
	// queuedAt is the arrival of the session since which waitingCount has been nonzero.
	queuedAt time.Duration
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
		if owner.waitingCount++; owner.waitingCount == 1 {
			owner.queuedAt = changed.arrivedAt
		}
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
	admittedCount := len(l.clients[waiting.clientHash].admitted) * l.CountSchedulers()
	return time.Duration(min(admittedCount, l.tuning.MinClientQuota)) * l.tuning.DelayPerSession
}

// yieldsTo reports whether a client beyond its quota gives up its latest session. A small client can have any. One with
// a much shorter queue can have those that arrived with the queue, so a tool cannot displace the viewers behind a proxy.
func (c *clientEntry) yieldsTo(other *clientEntry, minClientQuota int) bool {
	return other.countSessions() <= minClientQuota && len(c.admitted) > len(other.admitted)+1 ||
		c.waitingCount > minClientQuota+2*other.waitingCount && c.admitted[0].Value.arrivedAt > c.queuedAt-recentPeriod
}

// displaceFor gives a waiting account the admission of the latest session of a client that yields, and reports whether it did.
func (l *Ledger) displaceFor(favoured *Account) bool {
	// The three largest clients are within the first three levels of the heap.
	const searchedNodeCount = 7
	own, schedulerCount := l.clients[favoured.clientHash], len(l.peers)+1
	var victim *clientEntry
	for _, node := range l.largestClients[:min(len(l.largestClients), searchedNodeCount)] {
		candidate := node.Value
		if candidate != own && len(candidate.admitted)*schedulerCount > l.ComputeClientQuota(int(l.capacity[Workers])) &&
			(victim == nil || candidate.waitingCount > victim.waitingCount) {
			victim = candidate
		}
	}
	if victim == nil || l.capacity[Workers] == 0 || !victim.yieldsTo(own, l.tuning.MinClientQuota) {
		return false
	}
	displaced := victim.admitted[0].Value
	displaced.isDisplaced = true
	l.enqueueAccount(displaced)
	l.admitAccount(favoured)
	return true
}
