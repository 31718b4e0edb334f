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
	spares      []*spare
	urgentCount int
	isClosed    bool
}

// spare is a requested process. child is nil until it is started.
type spare struct {
	command Command
	*child
}

func (s *spare) discard() {
	if s.child != nil {
		s.kill()
	}
}

func (p *pool) findSpareLocked(command Command) int {
	return slices.IndexFunc(p.spares, func(held *spare) bool { return slices.Equal(held.command.Arguments, command.Arguments) })
}

// takeChild returns the oldest spare for command, or starts a process.
func (p *pool) takeChild(command Command) (*child, error) {
	var taken *child
	p.mutex.Lock()
	if index := p.findSpareLocked(command); index >= 0 && p.spares[index].child != nil {
		taken = p.spares[index].child
		p.spares = slices.Delete(p.spares, index, index+1)
	}
	p.mutex.Unlock()
	if taken != nil {
		select {
		case <-taken.exited:
			taken.kill()
		default:
			return taken, nil
		}
	}
	return startChild(command)
}

// requestSpare adds a spare for command as soon as no urgent command runs. A full pool evicts its
// newest duplicate, so that frequent commands do not displace rare ones, or else its oldest spare.
func (p *pool) requestSpare(command Command) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.spares = append(p.spares, &spare{command: Command{IsProbe: command.IsProbe, Arguments: command.Arguments}})
	if len(p.spares) > maxSpareCount {
		evictedIndex := 0
		for index, held := range p.spares {
			if p.findSpareLocked(held.command) < index {
				evictedIndex = index
			}
		}
		p.spares[evictedIndex].discard()
		p.spares = slices.Delete(p.spares, evictedIndex, evictedIndex+1)
	}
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

// refillLocked starts the requested spares.
func (p *pool) refillLocked() {
	if p.isClosed || p.urgentCount > 0 {
		return
	}
	p.signalSparesLocked(syscall.SIGCONT)
	p.spares = slices.DeleteFunc(p.spares, func(held *spare) bool {
		if held.child == nil {
			held.child, _ = startChild(held.command) // takeChild reports an error if it persists.
		}
		return held.child == nil
	})
}

func (p *pool) signalSparesLocked(signal syscall.Signal) {
	for _, held := range p.spares {
		if held.child != nil {
			_ = held.process.Signal(signal) // Fails only if the process has exited.
		}
	}
}

func (p *pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, held := range p.spares {
		if held.discard(); held.child != nil {
			<-held.exited
		}
	}
	p.spares, p.isClosed = nil, true
}
