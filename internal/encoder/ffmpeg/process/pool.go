package process

import (
	"slices"
	"sync"
)

// maxSpareCount bounds the idle processes of a worker. Each holds about 12 MB of private memory.
const maxSpareCount = 6

// pool holds spare processes: ones that have loaded their libraries and wait
// for input. That takes ffmpeg about 100 ms, which a later command with the
// same arguments need not wait for.
type pool struct {
	mutex sync.Mutex
	// spares are ordered from oldest to newest.
	spares   []*child
	isClosed bool
}

func (p *pool) findSpareLocked(command Command) int {
	return slices.IndexFunc(p.spares, func(spare *child) bool { return slices.Equal(spare.arguments, command.Arguments) })
}

// takeChild returns the spare for command, or starts a process.
func (p *pool) takeChild(command Command) (*child, error) {
	var spare *child
	p.mutex.Lock()
	if index := p.findSpareLocked(command); index >= 0 {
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
	return startChild(command, nil)
}

// addSpare starts a spare for command unless there is one, and evicts the oldest.
func (p *pool) addSpare(command Command) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || p.findSpareLocked(command) >= 0 {
		return
	}
	spare, err := startChild(command, nil)
	if err != nil {
		return // takeChild reports the error if it persists.
	}
	if p.spares = append(p.spares, spare); len(p.spares) > maxSpareCount {
		p.spares[0].kill()
		p.spares = slices.Delete(p.spares, 0, 1)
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
