package store

import (
	"sync"
	"time"

	"github.com/dimora/playhead/internal/store/model"
)

// watchPeriod is the time since the start of this node or the latest removal of a member.
// Each of those can lose watch times that were not committed yet.
type watchPeriod struct {
	mutex        sync.Mutex
	startTime    time.Time
	removedNodes model.NodeSet
}

// updateLength starts a new period if removedNodes has changed, and returns the length of the current one.
func (p *watchPeriod) updateLength(removedNodes model.NodeSet) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startTime.IsZero() || removedNodes != p.removedNodes {
		p.startTime, p.removedNodes = time.Now(), removedNodes
	}
	return time.Since(p.startTime)
}
