package exchange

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

// acquireHedges returns how many of count hedges may be sent now. Each costs the weight of byteCount.
func (b *hedgeBudget) acquireHedges(count, byteCount int) (acquiredCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spent = max(b.spent-hedgesPerSecond*time.Since(b.refillTime).Seconds(), 0)
	b.refillTime = time.Now()
	for ; acquiredCount < count && b.spent+1 <= maxHedgeBurst; acquiredCount++ {
		b.spent += float64(getWeight(byteCount))
	}
	return acquiredCount
}

func (b *hedgeBudget) recordSuccess(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spent = max(b.spent-hedgesPerSuccess*float64(getWeight(byteCount)), 0)
}
