package capacity

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/average"
)

// journal/transfer-window.md has the measurements behind these values.
const (
	// TargetTransferTime is the time for which a response may be in transit. The bytes in flight are those of that time.
	TargetTransferTime = 250 * time.Millisecond
	// A mean of up to promptTransferTime shows that the link has no queue.
	promptTransferTime = TargetTransferTime / 2
	// maxTransferSample lets the mean exceed the target only if most transfers do, and so not for a few slow workers.
	maxTransferSample = 2 * TargetTransferTime
	// minTransferCount responses may be in transit however long they take, so that large ones still fill the link.
	minTransferCount = 8
	// permitTimeout keeps calls that wait for a hung source or for a scan from filling the window.
	permitTimeout, overduePermitTimeout = 2 * time.Second, 8 * time.Second
	// The means cover about transferSpan calls, and are discarded after idleTimeout without any.
	transferSpan, idleTimeout = 16, 2 * time.Second
)

// Ingress bounds the open calls to workers while their responses queue for the gateway's link or CPU, and starts waiting
// calls in the order of their deadlines. The time that a call spends in its worker sets no bound.
// The zero value is ready, and safe for concurrent use.
type Ingress struct {
	mutex sync.Mutex
	// openCount includes overdueCount.
	openCount, overdueCount int
	// windowSize bounds openCount, unless it is zero.
	windowSize float64
	// waiters is sorted by deadline.
	waiters []*Permit
	// transferTime and callTime are in seconds. A call last started or ended at updatedAt.
	transferTime, callTime average.Moving
	updatedAt              time.Time
	// promptAt is the latest time at which transferTime was at most promptTransferTime.
	promptAt time.Time
}

// Permit is a result of AcquirePermit.
type Permit struct {
	deadline, grantedAt time.Time
	granted             chan struct{}
	// expiry is set when the permit is granted.
	expiry    *time.Timer
	isOverdue bool
}

// AcquirePermit waits until a call that should end by deadline may start. Unless it fails, the caller must call ReleasePermit.
func (i *Ingress) AcquirePermit(ctx context.Context, deadline time.Time) (*Permit, error) {
	permit := &Permit{deadline: deadline, granted: make(chan struct{})}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.resetIfIdleLocked()
	index, _ := slices.BinarySearchFunc(i.waiters, deadline, func(waiter *Permit, deadline time.Time) int {
		return min(2*waiter.deadline.Compare(deadline)-1, 1) // Equal deadlines keep their order.
	})
	i.waiters = slices.Insert(i.waiters, index, permit)
	if i.grantPermitsLocked(); permit.expiry == nil {
		i.mutex.Unlock()
		select {
		case <-permit.granted:
		case <-ctx.Done():
		}
		i.mutex.Lock()
	}
	if permit.expiry == nil {
		i.waiters = slices.DeleteFunc(i.waiters, func(waiter *Permit) bool { return waiter == permit })
		return nil, context.Cause(ctx)
	}
	return permit, nil
}

// MarkOverdue records that the response of a call has been arriving for TargetTransferTime.
// Responses that share a full link end late and together, so their ends alone would show it seconds later.
func (i *Ingress) MarkOverdue(permit *Permit) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !permit.isOverdue && permit.expiry.Stop() {
		permit.expiry.Reset(overduePermitTimeout)
		permit.isOverdue, i.overdueCount = true, i.overdueCount+1
		i.addTransferLocked(maxTransferSample, true)
	}
}

// ReleasePermit ends a call that has spent transferTime outside its worker. That is zero if it had no segments.
func (i *Ingress) ReleasePermit(permit *Permit, transferTime time.Duration) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if callTime := max(time.Since(permit.grantedAt), transferTime); transferTime > 0 {
		if i.updatedAt = time.Now(); !permit.isOverdue {
			// A pause of the gateway delays only the calls that were open, whereas a queue delays later ones too.
			i.addTransferLocked(transferTime, transferTime > TargetTransferTime && permit.grantedAt.After(i.promptAt))
		}
		i.callTime.AddSample(min(callTime, permitTimeout).Seconds(), transferSpan)
		// The calls of one window together scale it to the size that has the target time.
		transferCount := i.windowSize * transferTime.Seconds() / callTime.Seconds()
		if i.windowSize > 0 && (transferTime < TargetTransferTime || transferCount > minTransferCount) {
			i.windowSize += (TargetTransferTime - transferTime).Seconds() / max(callTime, promptTransferTime).Seconds()
		}
	}
	if permit.expiry.Stop() {
		i.closeCallLocked(permit)
	}
	i.grantPermitsLocked()
}

// addTransferLocked starts or ends the bound. With showsQueue, no pause explains transferTime.
func (i *Ingress) addTransferLocked(transferTime time.Duration, showsQueue bool) {
	i.transferTime.AddExponentialSample(min(transferTime, maxTransferSample).Seconds(), transferSpan)
	isWindowUnused := i.windowSize == 0 || i.windowSize > float64(i.openCount+len(i.waiters)+minTransferCount)
	switch {
	case i.transferTime.Mean <= promptTransferTime.Seconds():
		if i.promptAt = time.Now(); i.windowSize > float64(2*i.openCount+len(i.waiters)) {
			i.windowSize = 0
		}
	case i.transferTime.Mean > TargetTransferTime.Seconds() && showsQueue && isWindowUnused:
		i.windowSize = float64(max(i.openCount-i.overdueCount, minTransferCount))
	}
}

func (i *Ingress) closeCallLocked(permit *Permit) {
	if i.openCount--; permit.isOverdue {
		i.overdueCount--
	}
}

func (i *Ingress) grantPermitsLocked() {
	for len(i.waiters) > 0 && (i.windowSize == 0 || float64(i.openCount) < i.windowSize) {
		permit := i.waiters[0]
		i.waiters, i.updatedAt = slices.Delete(i.waiters, 0, 1), time.Now()
		i.openCount++
		permit.grantedAt, permit.expiry = i.updatedAt, time.AfterFunc(permitTimeout, func() {
			i.mutex.Lock()
			defer i.mutex.Unlock()
			i.closeCallLocked(permit)
			i.grantPermitsLocked()
		})
		close(permit.granted)
	}
}

func (i *Ingress) resetIfIdleLocked() {
	if len(i.waiters)+i.overdueCount == 0 && time.Since(i.updatedAt) > idleTimeout {
		i.windowSize, i.transferTime, i.callTime = 0, average.Moving{}, average.Moving{}
	}
}

// GetDelays returns the time in which all waiting calls will have started, and the mean time of recent transfers.
// That is at most promptTransferTime until a queue is confirmed.
func (i *Ingress) GetDelays() (queueTime, transferTime time.Duration) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.resetIfIdleLocked()
	if transferTime = time.Duration(i.transferTime.Mean * float64(time.Second)); i.windowSize == 0 {
		return 0, min(transferTime, promptTransferTime)
	}
	return time.Duration(float64(len(i.waiters)) / i.windowSize * i.callTime.Mean * float64(time.Second)), transferTime
}

// HasWaiters reports whether a further call would wait.
func (i *Ingress) HasWaiters() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return len(i.waiters) > 0
}
