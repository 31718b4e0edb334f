package worker

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
)

// maxSchedulerSilence is three idle heartbeats. The stream to a scheduler in a lost zone outlasts it by over 10 s.
const maxSchedulerSilence = 1500 * time.Millisecond

// peerList is the union of the answering schedulers' lists of healthy workers. It is safe for concurrent use.
type peerList struct {
	// onChange is Config.OnPeers.
	onChange func(ownAddress string, addresses []string)

	mutex       sync.Mutex
	ownAddress  string
	byScheduler map[int]*schedulerPeers
}

type schedulerPeers struct {
	addresses   map[string]bool
	messageTime time.Time
	isSilent    bool
}

// applyChanges must receive every message. Only a message changes the union, so it stays while no scheduler is up.
func (l *peerList) applyChanges(scheduler int, message *schedulerpb.Assignment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byScheduler[scheduler] == nil || message.GetOwnAddress() != "" {
		l.byScheduler[scheduler] = &schedulerPeers{addresses: map[string]bool{}}
	}
	sender, hasChanges := l.byScheduler[scheduler], len(message.GetPeerChanges()) > 0
	l.ownAddress, sender.messageTime = cmp.Or(message.GetOwnAddress(), l.ownAddress), time.Now()
	for address, isListed := range message.GetPeerChanges() {
		if sender.addresses[address] = true; !isListed {
			delete(sender.addresses, address)
		}
	}
	for _, listed := range l.byScheduler {
		isSilent := sender.messageTime.Sub(listed.messageTime) > maxSchedulerSilence
		hasChanges, listed.isSilent = hasChanges || isSilent != listed.isSilent, isSilent
	}
	if !hasChanges || l.onChange == nil {
		return
	}
	union := map[string]bool{}
	for _, listed := range l.byScheduler {
		if !listed.isSilent {
			maps.Copy(union, listed.addresses)
		}
	}
	l.onChange(l.ownAddress, slices.Sorted(maps.Keys(union)))
}

// removeScheduler makes the next message of another scheduler drop the list of this one.
func (l *peerList) removeScheduler(scheduler int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if listed := l.byScheduler[scheduler]; listed != nil {
		listed.messageTime = time.Time{}
	}
}
