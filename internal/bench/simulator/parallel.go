package simulator

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// loopPool runs loops concurrently, in steps of one network delay: no message
// sent within a step can arrive in it. A step is about as short as waking a
// thread, so the pool's goroutines spin, each on its own loop to keep that loop
// in one core's cache. See journal/simulator.md.
type loopPool struct {
	loops   []*Loop
	stepEnd time.Duration
	// isUnclaimed is indexed like loops. It and unfinishedCount describe the current step.
	isUnclaimed     []atomic.Bool
	unfinishedCount atomic.Int32
	isClosed        atomic.Bool
	goroutines      sync.WaitGroup
}

func startLoopPool(loops []*Loop) *loopPool {
	pool := &loopPool{loops: loops, isUnclaimed: make([]atomic.Bool, len(loops))}
	for index := range min(len(loops), runtime.GOMAXPROCS(0)) - 1 {
		pool.goroutines.Go(func() {
			for !pool.isClosed.Load() {
				pool.runIfUnclaimed(index)
			}
		})
	}
	return pool
}

// runStep runs every loop until end, and then delivers their messages in a fixed
// order. The caller runs the loops whose goroutine is missing or descheduled.
func (p *loopPool) runStep(end time.Duration) {
	p.stepEnd = end
	p.unfinishedCount.Store(int32(len(p.loops)))
	for index := range p.loops {
		p.isUnclaimed[index].Store(true)
	}
	for index := range slices.Backward(p.loops) {
		p.runIfUnclaimed(index)
	}
	for p.unfinishedCount.Load() > 0 {
		continue
	}
	for _, loop := range p.loops {
		loop.flushOutbox()
	}
}

func (p *loopPool) runIfUnclaimed(index int) {
	if p.isUnclaimed[index].Load() && p.isUnclaimed[index].Swap(false) {
		p.loops[index].runUntil(p.stepEnd)
		p.unfinishedCount.Add(-1)
	}
}

func (p *loopPool) close() {
	p.isClosed.Store(true)
	p.goroutines.Wait()
}
