package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// balancedLookupTimeout is the time after which a title is looked up on another gateway.
	balancedLookupTimeout = 2 * time.Second
	// downInterval is the time between the sessions that try a gateway that is down.
	downInterval = 5 * time.Second
)

// Balancer models a load balancer with passive health checks. A gateway is down from a statement of demand that times out
// until its next answer. With a nil Balancer, sessions take the gateways in turn.
type Balancer struct {
	prefersFirst bool
	// retryTimes holds a Unix time in nanoseconds for each gateway that is down, and 0 for the others.
	retryTimes []atomic.Int64
}

// NewBalancer returns a Balancer for gateways. If prefersFirst, the first one gets every new session while it is up.
func NewBalancer(gateways *Gateways, prefersFirst bool) *Balancer {
	return &Balancer{prefersFirst: prefersFirst, retryTimes: make([]atomic.Int64, len(gateways.clients))}
}

// chooseFirst returns the gateway of a new session, whose turn is index.
func (b *Balancer) chooseFirst(index int) int {
	if b == nil {
		return index
	} else if index %= len(b.retryTimes); b.prefersFirst {
		index = 0
	}
	retryTime, now := b.retryTimes[index].Load(), time.Now()
	nextRetryTime := now.Add(downInterval).UnixNano()
	if retryTime == 0 || retryTime < now.UnixNano() && b.retryTimes[index].CompareAndSwap(retryTime, nextRetryTime) {
		return index
	}
	return b.chooseNext(index)
}

// chooseNext returns a random gateway other than failedIndex, and prefers those that are up.
func (b *Balancer) chooseNext(failedIndex int) int {
	if b == nil {
		return failedIndex + 1
	}
	for _, index := range rand.Perm(len(b.retryTimes)) {
		if index != failedIndex && b.retryTimes[index].Load() == 0 {
			return index
		}
	}
	return (failedIndex + 1) % len(b.retryTimes)
}

func (b *Balancer) recordExchange(index int, exchange *Exchange) {
	if b != nil && exchange.Err == nil {
		b.retryTimes[index].Store(0)
	} else if b != nil && exchange.Method == http.MethodPut && errors.Is(exchange.Err, context.DeadlineExceeded) {
		b.retryTimes[index].Store(time.Now().Add(downInterval).UnixNano())
	}
}
