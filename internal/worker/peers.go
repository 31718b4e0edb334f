package worker

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/dimora/playhead/api/schedulerpb"
)

// peerList is the union of the connected schedulers' lists of healthy workers. It is safe for concurrent use.
type peerList struct {
	// onChange is Config.OnPeers.
	onChange func(ownAddress string, addresses []string)

	mutex       sync.Mutex
	ownAddress  string
	byScheduler map[int]map[string]bool
}

func (l *peerList) applyChanges(scheduler int, message *schedulerpb.Assignment) {
	if len(message.GetPeerChanges()) == 0 || l.onChange == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byScheduler[scheduler] == nil || message.GetOwnAddress() != "" {
		l.byScheduler[scheduler] = map[string]bool{}
	}
	l.ownAddress = cmp.Or(message.GetOwnAddress(), l.ownAddress)
	maps.Copy(l.byScheduler[scheduler], message.GetPeerChanges())
	maps.DeleteFunc(l.byScheduler[scheduler], func(_ string, isListed bool) bool { return !isListed })
	union := map[string]bool{}
	for _, addresses := range l.byScheduler {
		maps.Copy(union, addresses)
	}
	l.onChange(l.ownAddress, slices.Sorted(maps.Keys(union)))
}

// removeScheduler takes effect with the next change, so the workers keep their peers while no scheduler is up.
func (l *peerList) removeScheduler(scheduler int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.byScheduler, scheduler)
}
