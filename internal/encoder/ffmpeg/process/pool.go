package process

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
)

const (
	// startTimeout bounds the loading of the libraries.
	startTimeout = 30 * time.Second
	// cancelTimeout is the time in which a resident process must finish its frame and end a cancelled encode.
	cancelTimeout = time.Second
	// idleTimeout ends an idle process beyond pool.minIdleCount, which holds the memory of its largest encode.
	idleTimeout = time.Minute
)

// residentProcess is a running playhead-encoder.
type residentProcess struct {
	command   *exec.Cmd
	socket    *net.UnixConn
	idleTimer *time.Timer
}

// startResidentProcess returns once the process has loaded its libraries, which takes about 80 ms of CPU.
func startResidentProcess(path string, needsZscale bool) (*residentProcess, error) {
	syscall.ForkLock.RLock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptors[0])
		syscall.CloseOnExec(descriptors[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, err
	}
	childSocket := os.NewFile(uintptr(descriptors[1]), "socket")
	p := &residentProcess{command: newExecCommand(path, resident.ProtocolArgument)}
	var log strings.Builder
	p.command.ExtraFiles, p.command.Stderr = []*os.File{childSocket}, &log
	if p.socket, err = resident.OpenSocket(os.NewFile(uintptr(descriptors[0]), "socket")); err == nil {
		if err = p.command.Start(); err != nil {
			p.socket.Close()
		}
	}
	if childSocket.Close(); err != nil {
		return nil, err
	}
	defer time.AfterFunc(startTimeout, func() { p.socket.Close() }).Stop()
	greeting, err := p.readReply()
	if err == nil && needsZscale && greeting != resident.GreetingZscale {
		err = errors.New("unlike ffmpeg, it lacks zscale")
	}
	if err != nil {
		exitErr := p.kill()
		return nil, fmt.Errorf("%w: %w: %.200s", err, exitErr, log.String())
	}
	return p, nil
}

func (p *residentProcess) readReply() (byte, error) {
	var reply [1]byte
	_, err := io.ReadFull(p.socket, reply[:])
	return reply[0], err
}

// kill returns the cause of the exit.
func (p *residentProcess) kill() error {
	_ = p.command.Process.Kill() // Fails only if the process has exited.
	p.socket.Close()
	return p.command.Wait()
}

// pool holds the idle resident processes.
type pool struct {
	path         string
	minIdleCount int
	// maxBytes is 0 without a limit.
	maxBytes int64

	mutex sync.Mutex
	// idle ends with the process that was used last, whose memory is still mapped.
	idle     []*residentProcess
	isClosed bool
	// measured holds the processes, idle or not, that count towards maxBytes.
	measured []*residentProcess
	// reservedBytes is the estimated memory of the video encodes in progress, also of those that launch ffmpeg.
	reservedBytes int64
}

// takeIdle returns nil if no process is idle.
func (p *pool) takeIdle() (taken *residentProcess) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		taken, p.idle = p.idle[last], p.idle[:last]
		taken.idleTimer.Stop()
	}
	return taken
}

func (p *pool) addIdle(process *residentProcess) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || p.exceedsBudgetLocked(process) {
		_ = process.kill()
	} else {
		p.idle, process.idleTimer = append(p.idle, process), time.AfterFunc(idleTimeout, func() { p.evictIdle(process) })
	}
}

func (p *pool) evictIdle(process *residentProcess) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.idle, process); index >= 0 && len(p.idle) > p.minIdleCount {
		p.idle = slices.Delete(p.idle, index, index+1)
		go func() { _ = process.kill() }()
	}
}

// startEncode passes request to an idle process that is still alive, or else to a new one.
func (p *pool) startEncode(request *resident.Request, streams resident.Streams, needsZscale bool) (_ child, err error) {
	for isNew := false; !isNew; {
		process := p.takeIdle()
		if isNew = process == nil; isNew {
			if process, err = startResidentProcess(p.path, needsZscale); err != nil {
				break
			}
		}
		if err = resident.SendRequest(process.socket, request, streams); err == nil {
			return &residentEncode{residentProcess: process, pool: p}, nil
		}
		_ = process.kill()
	}
	return nil, err
}

func (p *pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, process := range p.idle {
		_ = process.kill()
	}
	p.idle, p.isClosed = nil, true
}

// residentEncode implements child.
type residentEncode struct {
	*residentProcess
	pool       *pool
	hasCrashed bool
}

func (e *residentEncode) getProcess() *os.Process { return e.command.Process }

func (e *residentEncode) waitForStatus() (hasFailed bool, _ error) {
	status, err := e.readReply()
	if e.hasCrashed = err != nil; e.hasCrashed {
		return false, fmt.Errorf("%s has crashed: %w", resident.ProgramName, errors.Join(e.kill(), err))
	}
	return status != resident.StatusSuccess, nil
}

func (e *residentEncode) stop(ended <-chan struct{}) {
	_ = e.getProcess().Signal(syscall.SIGCONT) // Fails only if the process has exited.
	timer := time.AfterFunc(cancelTimeout, func() { _ = e.getProcess().Kill() })
	<-ended
	if isInTime := timer.Stop(); isInTime && !e.hasCrashed {
		e.pool.addIdle(e.residentProcess)
	} else if !e.hasCrashed {
		_ = e.kill()
	}
}
