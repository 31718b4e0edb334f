package process

import (
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// maxSpareCount bounds the idle processes of a worker. Each holds about 12 MB of private memory.
	maxSpareCount = 8
	// refillDelay lets the worker send the result of an urgent command before spares compete for the core.
	refillDelay = 50 * time.Millisecond
)

// pool holds spare processes: ones that have loaded their libraries and wait
// for input. That takes ffmpeg about 100 ms of CPU, which a later command with
// the same arguments need not wait for. No spare loads while an urgent command runs.
type pool struct {
	mutex sync.Mutex
	// spares are ordered from oldest to newest.
	spares []*child
	// requests holds a command for each spare that is yet to be started.
	requests    []Command
	urgentCount int
	isClosed    bool
}

// takeChild returns the oldest spare for command, or starts a process.
func (p *pool) takeChild(command Command) (*child, error) {
	var spare *child
	p.mutex.Lock()
	if index := slices.IndexFunc(p.spares, command.canUse); index >= 0 {
		spare = p.spares[index]
		p.spares = slices.Delete(p.spares, index, index+1)
	}
	p.mutex.Unlock()
	if spare != nil {
		select {
		case <-spare.exited:
			spare.kill()
		default:
			return spare, nil
		}
	}
	return startChild(command)
}

func (c Command) canUse(spare *child) bool { return slices.Equal(spare.arguments, c.Arguments) }

// requestSpare adds a spare for command as soon as no urgent command runs.
func (p *pool) requestSpare(command Command) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requests = append(p.requests, Command{IsProbe: command.IsProbe, Arguments: command.Arguments})
	p.requests = p.requests[max(len(p.requests)-maxSpareCount, 0):]
	p.refillLocked()
}

// pauseRefill stops the spares that are still loading, until refillDelay after the call of resume.
func (p *pool) pauseRefill() (resume func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.urgentCount++
	p.signalSparesLocked(syscall.SIGSTOP)
	return func() {
		time.AfterFunc(refillDelay, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.urgentCount--
			p.refillLocked()
		})
	}
}

// refillLocked starts the requested spares. It evicts the oldest ones, first those that have a duplicate.
func (p *pool) refillLocked() {
	if p.isClosed || p.urgentCount > 0 {
		return
	}
	p.signalSparesLocked(syscall.SIGCONT)
	for _, command := range p.requests {
		// takeChild reports an error if it persists.
		if spare, err := startChild(command); err == nil {
			p.spares = append(p.spares, spare)
		}
	}
	p.requests = nil
	for len(p.spares) > maxSpareCount {
		index := max(slices.IndexFunc(p.spares, p.hasDuplicateLocked), 0)
		p.spares[index].kill()
		p.spares = slices.Delete(p.spares, index, index+1)
	}
}

func (p *pool) hasDuplicateLocked(spare *child) bool {
	return slices.ContainsFunc(p.spares, func(other *child) bool {
		return other != spare && slices.Equal(other.arguments, spare.arguments)
	})
}

func (p *pool) signalSparesLocked(signal syscall.Signal) {
	for _, spare := range p.spares {
		_ = spare.process.Signal(signal) // Fails only if the process has exited.
	}
}

func (p *pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, spare := range p.spares {
		spare.kill()
		<-spare.exited
	}
	p.spares, p.isClosed = nil, true
}
