package process

import (
	"fmt"
	"os"
	"slices"
	"syscall"
)

// LimitMemory ends a resident process after its encode if all of them then hold more than maxBytes. It must precede Run.
func (r *Runner) LimitMemory(maxBytes int64) { r.pool.maxBytes = maxBytes }

// measurePrivateBytes omits the libraries, which all processes share. It returns 0 for a process that has exited.
func (p *residentProcess) measurePrivateBytes() int64 {
	var mappedPageCount, residentPageCount, sharedPageCount int64
	statistics, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.command.Process.Pid))
	_, _ = fmt.Sscan(string(statistics), &mappedPageCount, &residentPageCount, &sharedPageCount)
	return (residentPageCount - sharedPageCount) * int64(os.Getpagesize())
}

// exceedsBudgetLocked adds process to the measured processes, and compares their memory with p.maxBytes.
func (p *pool) exceedsBudgetLocked(process *residentProcess) bool {
	if p.maxBytes == 0 {
		return false
	}
	p.measured = append(slices.DeleteFunc(p.measured, func(listed *residentProcess) bool {
		return listed == process || listed.command.Process.Signal(syscall.Signal(0)) != nil
	}), process)
	var totalBytes int64
	for _, listed := range p.measured {
		totalBytes += listed.measurePrivateBytes()
	}
	return totalBytes > p.maxBytes
}

// These are measured for a source of referencePixels. journal/bugs/worker-exceeds-1-gib.md has the values.
const (
	referencePixels = 1920 * 1080
	// encodeBaseBytes is the memory of a video encode with one thread, to which each further one adds encodeThreadBytes.
	encodeBaseBytes, encodeThreadBytes = 200 << 20, 40 << 20
	// sparedEncodeCount one-thread encodes must fit beside one with several threads, which they can preempt.
	sparedEncodeCount = 2
)

// ReserveVideoEncode returns the number of threads, up to maxThreadCount, whose memory the limit leaves to an encode of
// frames with pixelCount pixels. It ends the idle processes that no longer fit. The caller must call release after the encode.
func (r *Runner) ReserveVideoEncode(maxThreadCount, pixelCount int) (threadCount int, release func()) {
	p := &r.pool
	if p.maxBytes == 0 {
		return maxThreadCount, func() {}
	}
	pixels := int64(max(pixelCount, referencePixels/4))
	baseBytes, threadBytes := encodeBaseBytes*pixels/referencePixels, encodeThreadBytes*pixels/referencePixels
	p.mutex.Lock()
	defer p.mutex.Unlock()
	spareBytes := p.maxBytes - p.reservedBytes - baseBytes - sparedEncodeCount*encodeBaseBytes
	threadCount = int(max(min(1+spareBytes/threadBytes, int64(maxThreadCount)), 1))
	reservedBytes := baseBytes + int64(threadCount-1)*threadBytes
	p.reservedBytes += reservedBytes
	p.evictOverBudgetLocked()
	return threadCount, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.reservedBytes -= reservedBytes
	}
}

// evictOverBudgetLocked keeps the idle processes that were used last, as far as they fit beside the reservations.
func (p *pool) evictOverBudgetLocked() {
	totalBytes := p.reservedBytes
	for index, process := range slices.Backward(p.idle) {
		if totalBytes += process.measurePrivateBytes(); totalBytes > p.maxBytes {
			process.idleTimer.Stop()
			_ = process.kill()
			p.idle = slices.Delete(p.idle, index, index+1)
		}
	}
}
