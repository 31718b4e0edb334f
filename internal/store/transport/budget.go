package transport

import (
	"sync"
	"time"
)

const (
	maxHedgeBurst    = 8
	hedgesPerSuccess = 0.1
	// hedgesPerSecond lets light traffic hedge every request.
	hedgesPerSecond = 2
)

// hedgeBudget limits the hedges that are sent with no evidence against a node. When
// all nodes are slow, such hedges only add load. The zero value is a full budget.
type hedgeBudget struct {
	mutex      sync.Mutex
	spent      float64
	refillTime time.Time
}

// acquireHedges returns how many of count hedges may be sent now.
func (b *hedgeBudget) acquireHedges(count int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spent = max(b.spent-hedgesPerSecond*time.Since(b.refillTime).Seconds(), 0)
	b.refillTime = time.Now()
	count = min(count, int(maxHedgeBurst-b.spent))
	b.spent += float64(count)
	return count
}

func (b *hedgeBudget) recordSuccess() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spent = max(b.spent-hedgesPerSuccess, 0)
}
