// Package grant decides which transfers may use one direction of a store node's link, and when.
//
// Transfers wait here, as small records in priority order, and not as bytes in the network, where they would
// delay heartbeats and urgent transfers alike. The constants are chosen in journal/store-grants.md.
package grant

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// The limit on the bytes in transit settles where the network queues a message for targetDelay,
	// or where a whole transfer takes its target duration, which also shows packet loss.
	targetDelay   = 40 * time.Millisecond
	minLimitBytes = 256 << 10
	maxLimitBytes = 32 << 20
	// While the node's own link has no queue, delays are those of the peers. Only a
	// transfer that takes peerDelayFactor times its target then counts, as a sign of packet loss.
	peerDelayFactor = 5
	// limitGain is the largest relative change of the limit in one round of transfers.
	limitGain = 0.5
	// A grant stops counting as in transit after expiryFactor target durations, since its peer may be paused.
	expiryFactor = 10
	// Repairs have a limit of their own, with repairShare of the target duration and of the other
	// bounds. So they use an idle link, but build little queue in front of the next publish.
	repairShare = 0.25
	// drainedShare of a limit that builds targetDelay still fills a link whose round trip is half of targetDelay.
	drainedShare = 1.0 / 3
	// maxHeldBytes bounds the data that has arrived and waits for the disk or the index.
	maxHeldBytes = 64 << 20
	// maxPeerSilence is twice the longest heartbeat interval.
	maxPeerSilence = 2 * time.Second
)

type transferState uint8

const (
	waiting transferState = iota
	inTransit
	expired
	finished
)

// Transfer is one request to move bytes.
type Transfer struct {
	ByteCount int
	Priority  storepb.Priority
	// DueTime orders the transfers of one priority alike on all nodes.
	DueTime time.Time
	// OnGranted must not block or call the Queue.
	OnGranted func()

	peer                                *Peer
	state                               transferState
	sequenceNumber                      uint64
	queueTime, grantTime, firstByteTime time.Time
}

func compareTransfers(left, right *Transfer) int {
	return cmp.Or(cmp.Compare(left.Priority, right.Priority), left.DueTime.Compare(right.DueTime),
		cmp.Compare(left.sequenceNumber, right.sequenceNumber))
}

func (t *Transfer) getTargetDuration() time.Duration {
	return targetDelay + time.Duration(t.ByteCount)*t.peer.queue.targetDurationPerByte
}

// getElapsedTime leaves out the round trip of an idle network.
func (t *Transfer) getElapsedTime() time.Duration {
	return max(time.Since(t.grantTime)-time.Duration(t.peer.minRoundTrip.Load()), 0)
}

// RecordFirstByte notes the arrival of the small message that precedes the data. The same goroutine calls Finish.
func (t *Transfer) RecordFirstByte() { t.firstByteTime = time.Now() }

// Queue grants transfers, most urgent first, while the bytes in transit are below a limit. It is safe for concurrent use.
type Queue struct {
	targetDurationPerByte time.Duration

	mutex                        sync.Mutex
	isLinkPrompt                 bool
	repairTransitBytes           int
	limitBytes, repairLimitBytes float64
	// limitBytes does not grow before drainEndTime.
	drainEndTime time.Time
	// reservedBytes is a lower bound of limitBytes.
	reservedBytes           float64
	transitBytes, heldBytes int
	grantedBytes            int64
	lastSequenceNumber      uint64
	transfersInTransit      map[*Transfer]struct{}
	// waitingPeers have a waiting transfer. eligiblePeers are those that may get a grant, ordered by that transfer.
	waitingPeers  map[*Peer]struct{}
	eligiblePeers []*Peer
	// activePeerCount counts the peers with an unfinished grant.
	activePeerCount int
	// waitingCount leaves repairs out.
	waitingCount int
	localPeer    *Peer
	// repairPeers have a waiting repair. The first is the next to spend repairCreditBytes.
	repairPeers       []*Peer
	repairCreditBytes int
}

// NewQueue returns an empty Queue. The caller calls Tick several times a second.
// targetDurationPerByte is the inverse of the lowest speed that is expected of a peer.
func NewQueue(targetDurationPerByte time.Duration) *Queue {
	q := &Queue{
		targetDurationPerByte: targetDurationPerByte, limitBytes: minLimitBytes, repairLimitBytes: minLimitBytes,
		transfersInTransit: map[*Transfer]struct{}{}, waitingPeers: map[*Peer]struct{}{},
	}
	q.localPeer = q.NewPeer()
	return q
}

// AcquireForRepair waits until the link has room for byteCount bytes that this node's own repair requests from others or
// sends to them. The other nodes' grants cover only their links.
func (q *Queue) AcquireForRepair(ctx context.Context, byteCount int) (release func(), err error) {
	granted := wait.NewSignal()
	transfer := &Transfer{ByteCount: byteCount, Priority: storepb.Priority_REPAIR, DueTime: time.Now(), OnGranted: granted.Notify}
	q.localPeer.AddTransfer(transfer)
	select {
	case <-granted:
		return func() { transfer.Finish(true) }, nil
	case <-ctx.Done():
		transfer.Finish(false)
		return nil, ctx.Err()
	}
}

// AddHeldBytes accounts for received data that is in memory. A negative byteCount releases it.
func (q *Queue) AddHeldBytes(byteCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.heldBytes += byteCount
	q.grantTransfersLocked()
}

// ReserveBytes keeps the limit on the bytes in transit at byteCount or more, until the next call, except during a drain.
func (q *Queue) ReserveBytes(byteCount float64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if time.Now().After(q.drainEndTime) {
		q.reservedBytes = min(byteCount, maxLimitBytes)
		q.limitBytes = max(q.limitBytes, q.reservedBytes)
	}
}

// DrainLink shortens the queue of the link, if it has one, for duration.
func (q *Queue) DrainLink(duration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isLinkPrompt && time.Now().After(q.drainEndTime) {
		q.limitBytes, q.drainEndTime = max(drainedShare*q.limitBytes, minLimitBytes), time.Now().Add(duration)
		q.reservedBytes = 0
	}
}

func (q *Queue) hasRoomLocked(peer *Peer, priority storepb.Priority) bool {
	ignoredBytes := 0
	if peer != q.localPeer {
		// A local grant is held during a wait for remote ones, so the reverse wait would be a deadlock.
		ignoredBytes = q.localPeer.transitBytes
	}
	if priority == storepb.Priority_REPAIR &&
		(float64(q.repairTransitBytes-ignoredBytes) >= q.repairLimitBytes || q.heldBytes >= repairShare*maxHeldBytes) {
		return false
	}
	// Coordinators release held bytes only after their started transfers, so those must not wait for held bytes.
	return float64(q.transitBytes-ignoredBytes) < q.limitBytes &&
		(priority == storepb.Priority_STARTED || q.transitBytes+q.heldBytes < maxHeldBytes)
}

func (q *Queue) grantTransfersLocked() {
	for index := 0; index < len(q.eligiblePeers); {
		peer := q.eligiblePeers[index]
		transfer := peer.waiting[0]
		if hasRoom := q.hasRoomLocked(peer, transfer.Priority); !hasRoom && peer == q.localPeer {
			index++
			continue
		} else if !hasRoom {
			return
		}
		peer.clearEligibilityLocked()
		if peer.isSilent() {
			continue
		}
		if q.grantTransferLocked(transfer); transfer.Priority != storepb.Priority_REPAIR {
			q.grantReservedRepairsLocked(transfer.ByteCount)
		}
	}
}

// grantTransferLocked requires that the transfer's peer is not in eligiblePeers.
func (q *Queue) grantTransferLocked(transfer *Transfer) {
	transfer.peer.removeWaitingLocked(transfer)
	transfer.state, transfer.grantTime = inTransit, time.Now()
	q.transfersInTransit[transfer] = struct{}{}
	q.addTransitBytesLocked(transfer, transfer.ByteCount)
	q.grantedBytes += int64(transfer.ByteCount)
	transfer.peer.addGrantedBytesLocked(transfer.ByteCount)
	transfer.peer.restoreEligibilityLocked()
	transfer.OnGranted()
}

// adjustLimitLocked is the controller of LEDBAT (RFC 6817). The clamp keeps a minority of slow peers from lowering the limit.
func (q *Queue) adjustLimitLocked(delivered *Transfer) {
	limitBytes, scale, hasDemand := &q.limitBytes, 1.0, q.waitingCount > 0 && time.Now().After(q.drainEndTime)
	if delivered.Priority == storepb.Priority_REPAIR {
		limitBytes, scale, hasDemand = &q.repairLimitBytes, repairShare, len(q.waitingPeers) > 0
	}
	elapsed := delivered.getElapsedTime()
	targetRatio := float64(elapsed) / float64(delivered.getTargetDuration())
	if q.isLinkPrompt && delivered.Priority != storepb.Priority_REPAIR {
		targetRatio /= peerDelayFactor
	} else if !delivered.firstByteTime.IsZero() {
		targetRatio = max(targetRatio, float64(elapsed-time.Since(delivered.firstByteTime))/float64(targetDelay))
	}
	offTarget := max(1-targetRatio/scale, -1)
	if offTarget < 0 {
		// An unused limit says nothing about the link (RFC 7661), and would take many rounds to shrink.
		*limitBytes = min(*limitBytes, 2*float64(q.transitBytes+delivered.ByteCount))
	}
	if offTarget < 0 || hasDemand {
		*limitBytes = min(max(*limitBytes+limitGain*offTarget*float64(delivered.ByteCount), scale*minLimitBytes), scale*maxLimitBytes)
	}
	q.limitBytes = max(q.limitBytes, q.reservedBytes)
}

func (q *Queue) addTransitBytesLocked(transfer *Transfer, byteCount int) {
	q.transitBytes += byteCount
	transfer.peer.transitBytes += byteCount
	if transfer.Priority == storepb.Priority_REPAIR {
		q.repairTransitBytes += byteCount
	}
}

func (q *Queue) endTransitLocked(transfer *Transfer) {
	delete(q.transfersInTransit, transfer)
	q.addTransitBytesLocked(transfer, -transfer.ByteCount)
	transfer.state = expired
}

// Statistics describes a Queue.
type Statistics struct {
	// GrantedBytes is the total since the creation of the queue.
	GrantedBytes int64
	LimitBytes   int
	HeldBytes    int
	// TransitBytes leaves repairs out.
	TransitBytes int
	// Delay is the longest current wait of a transfer other than a repair. It is zero if only slow peers cause waits.
	Delay time.Duration
}

// Tick expires overdue grants, and returns the current statistics.
// linkDelay is an upper bound of the queueing delay in the node's own link.
func (q *Queue) Tick(linkDelay time.Duration) Statistics {
	q.localPeer.RecordContact(0)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	q.isLinkPrompt = linkDelay < targetDelay/2
	for transfer := range q.transfersInTransit {
		if transfer.getElapsedTime() > expiryFactor*transfer.getTargetDuration() {
			q.endTransitLocked(transfer)
		}
	}
	q.grantTransfersLocked()
	statistics := Statistics{
		GrantedBytes: q.grantedBytes, LimitBytes: int(q.limitBytes), HeldBytes: q.heldBytes,
		TransitBytes: q.transitBytes - q.repairTransitBytes,
	}
	isBlocking := len(q.eligiblePeers) > 0 && !q.hasRoomLocked(nil, storepb.Priority_URGENT)
	if !isBlocking && (len(q.waitingPeers) < 2 || float64(q.transitBytes) < q.limitBytes/2) {
		return statistics
	}
	for peer := range q.waitingPeers {
		if peer.isSilent() {
			continue
		}
		for _, transfer := range peer.waiting {
			if transfer.Priority != storepb.Priority_REPAIR {
				statistics.Delay = max(statistics.Delay, now.Sub(transfer.queueTime))
			}
		}
	}
	return statistics
}
