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
// or that a client.Client has sent elsewhere, until its next answer. With a nil Balancer, sessions take the gateways in turn.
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
	for _, other := range rand.Perm(len(b.retryTimes)) {
		if b.retryTimes[other].Load() == 0 {
			return other
		}
	}
	return index
}

func (b *Balancer) recordExchange(index int, exchange *Exchange) {
	if b != nil && exchange.Err == nil {
		b.retryTimes[index].Store(0)
	} else if exchange.Method == http.MethodPut && errors.Is(exchange.Err, context.DeadlineExceeded) {
		b.markDown(index)
	}
}

func (b *Balancer) markDown(index int) {
	if b != nil {
		b.retryTimes[index].Store(time.Now().Add(downInterval).UnixNano())
	}
}
