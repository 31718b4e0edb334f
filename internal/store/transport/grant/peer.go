package grant

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/api/storepb"
)

// Peer holds the transfers of one stream. Its unfinished grants are
// limited to a fair share, so that a slow or paused peer cannot block the others.
type Peer struct {
	queue        *Queue
	creationTime time.Time
	// contactAge is the age of the peer at its latest message.
	contactAge   atomic.Int64
	minRoundTrip atomic.Int64
	isWaiting    atomic.Bool

	// The queue's mutex guards the remaining fields. waiting is sorted by compareTransfers.
	waiting []*Transfer
	// grantedBytes also counts expired grants.
	grantedBytes, transitBytes int
	isEligible                 bool
}

// NewPeer returns a peer without transfers. It needs no cleanup once all its transfers are finished or cancelled.
func (q *Queue) NewPeer() *Peer { return &Peer{queue: q, creationTime: time.Now()} }

// IsWaiting reports whether a transfer of the peer waits for its grant.
func (p *Peer) IsWaiting() bool { return p.isWaiting.Load() }

func (p *Peer) isSilent() bool {
	return time.Since(p.creationTime)-time.Duration(p.contactAge.Load()) > maxPeerSilence
}

// RecordContact notes a message from the peer. A silent peer gets no grants.
func (p *Peer) RecordContact(minRoundTrip time.Duration) {
	p.minRoundTrip.Store(int64(minRoundTrip))
	p.contactAge.Store(int64(time.Since(p.creationTime)))
	if p.IsWaiting() {
		p.applyChange(func() {})
	}
}

// AddTransfer queues transfer, whose ByteCount is positive. OnGranted may run before it returns.
func (p *Peer) AddTransfer(transfer *Transfer) {
	p.applyChange(func() {
		p.queue.lastSequenceNumber++
		transfer.peer, transfer.sequenceNumber, transfer.queueTime = p, p.queue.lastSequenceNumber, time.Now()
		if transfer.Priority == storepb.Priority_REPAIR && !p.hasWaitingRepairLocked() {
			p.queue.repairPeers = append(p.queue.repairPeers, p)
		}
		index, _ := slices.BinarySearchFunc(p.waiting, transfer, compareTransfers)
		p.waiting = slices.Insert(p.waiting, index, transfer)
		if transfer.Priority != storepb.Priority_REPAIR {
			p.queue.waitingCount++
		}
		p.queue.waitingPeers[p] = struct{}{}
		p.isWaiting.Store(true)
	})
}

// Finish ends the transfer in any state. isDelivered means that its bytes have just arrived.
func (t *Transfer) Finish(isDelivered bool) {
	t.peer.applyChange(func() {
		if t.state == inTransit {
			t.peer.queue.endTransitLocked(t)
		}
		switch t.state {
		case waiting:
			t.peer.removeWaitingLocked(t)
		case expired:
			t.peer.addGrantedBytesLocked(-t.ByteCount)
			if isDelivered {
				t.peer.queue.adjustLimitLocked(t)
			}
		}
		t.state = finished
	})
}

// Withdraw ends the transfer only if it has no grant yet, and reports whether it did.
func (t *Transfer) Withdraw() (isWithdrawn bool) {
	t.peer.applyChange(func() {
		if isWithdrawn = t.state == waiting; isWithdrawn {
			t.peer.removeWaitingLocked(t)
			t.state = finished
		}
	})
	return isWithdrawn
}

// applyChange calls change with the mutex held, and grants what has become possible.
func (p *Peer) applyChange(change func()) {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	p.clearEligibilityLocked()
	change()
	p.restoreEligibilityLocked()
	p.queue.grantTransfersLocked()
}

func (p *Peer) removeWaitingLocked(transfer *Transfer) {
	index, _ := slices.BinarySearchFunc(p.waiting, transfer, compareTransfers)
	if p.waiting = slices.Delete(p.waiting, index, index+1); len(p.waiting) == 0 {
		delete(p.queue.waitingPeers, p)
		p.isWaiting.Store(false)
	}
	if transfer.Priority != storepb.Priority_REPAIR {
		p.queue.waitingCount--
	} else if !p.hasWaitingRepairLocked() {
		p.queue.repairPeers = slices.DeleteFunc(p.queue.repairPeers, func(peer *Peer) bool { return peer == p })
	}
}

func (p *Peer) addGrantedBytesLocked(byteCount int) {
	if p.grantedBytes == 0 {
		p.queue.activePeerCount++
	}
	if p.grantedBytes += byteCount; p.grantedBytes == 0 {
		p.queue.activePeerCount--
	}
}

func (p *Peer) searchEligibleLocked() int {
	index, _ := slices.BinarySearchFunc(p.queue.eligiblePeers, p, func(left, right *Peer) int {
		return compareTransfers(left.waiting[0], right.waiting[0])
	})
	return index
}

func (p *Peer) clearEligibilityLocked() {
	if p.isEligible {
		index := p.searchEligibleLocked()
		p.queue.eligiblePeers, p.isEligible = slices.Delete(p.queue.eligiblePeers, index, index+1), false
	}
}

// restoreEligibilityLocked leaves one share free for a peer that is not active yet.
func (p *Peer) restoreEligibilityLocked() {
	if len(p.waiting) > 0 && float64(p.grantedBytes) < p.queue.limitBytes/float64(p.queue.activePeerCount+1) {
		p.queue.eligiblePeers, p.isEligible = slices.Insert(p.queue.eligiblePeers, p.searchEligibleLocked(), p), true
	}
}
