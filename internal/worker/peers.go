package worker

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/dimora/playhead/api/schedulerpb"
)

// peerList is the union of the connected shards' lists of healthy workers. It is safe for concurrent use.
type peerList struct {
	// onChange is Config.OnPeers.
	onChange func(ownAddress string, addresses []string)

	mutex      sync.Mutex
	ownAddress string
	byShard    map[int]map[string]bool
}

func (l *peerList) applyChanges(shard int, message *schedulerpb.Assignment) {
	if len(message.GetPeerChanges()) == 0 || l.onChange == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byShard[shard] == nil || message.GetOwnAddress() != "" {
		l.byShard[shard] = map[string]bool{}
	}
	l.ownAddress = cmp.Or(message.GetOwnAddress(), l.ownAddress)
	maps.Copy(l.byShard[shard], message.GetPeerChanges())
	maps.DeleteFunc(l.byShard[shard], func(_ string, isListed bool) bool { return !isListed })
	union := map[string]bool{}
	for _, addresses := range l.byShard {
		maps.Copy(union, addresses)
	}
	l.onChange(l.ownAddress, slices.Sorted(maps.Keys(union)))
}

// removeShard takes effect with the next change, so the workers keep their peers while no shard is up.
func (l *peerList) removeShard(shard int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.byShard, shard)
}
