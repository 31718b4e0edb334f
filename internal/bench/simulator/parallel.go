package simulator

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// loopPool runs loops concurrently, in steps of one network delay: no message
// sent within a step can arrive in it. A step takes about 100 µs, which is less
// than waking a thread, so the pool's goroutines spin. See journal/simulator.md.
type loopPool struct {
	loops   []*Loop
	stepEnd time.Duration
	// unclaimedCount and unfinishedCount count the loops of the current step.
	unclaimedCount, unfinishedCount atomic.Int32
	isClosed                        atomic.Bool
	goroutines                      sync.WaitGroup
}

func startLoopPool(loops []*Loop) *loopPool {
	pool := &loopPool{loops: loops}
	for range min(len(loops), runtime.GOMAXPROCS(0)) - 1 {
		pool.goroutines.Go(func() {
			for !pool.isClosed.Load() {
				pool.runUnclaimedLoop()
			}
		})
	}
	return pool
}

// runStep runs every loop until end, and then delivers their messages in a fixed order.
func (p *loopPool) runStep(end time.Duration) {
	p.stepEnd = end
	p.unfinishedCount.Store(int32(len(p.loops)))
	p.unclaimedCount.Store(int32(len(p.loops)))
	for p.unfinishedCount.Load() > 0 {
		p.runUnclaimedLoop()
	}
	for _, loop := range p.loops {
		loop.flushOutbox()
	}
}

func (p *loopPool) runUnclaimedLoop() {
	if count := p.unclaimedCount.Load(); count == 0 {
		runtime.Gosched()
	} else if p.unclaimedCount.CompareAndSwap(count, count-1) {
		p.loops[len(p.loops)-int(count)].runUntil(p.stepEnd)
		p.unfinishedCount.Add(-1)
	}
}

func (p *loopPool) close() {
	p.isClosed.Store(true)
	p.goroutines.Wait()
}
