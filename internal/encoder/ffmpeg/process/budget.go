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
