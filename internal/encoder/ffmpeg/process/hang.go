package process

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

const (
	// supervisionInterval is the time between two checks of a process.
	supervisionInterval = 500 * time.Millisecond
	// hungCheckCount consecutive checks without progress prove a hang.
	hungCheckCount = 6
)

var errHung = fmt.Errorf("the encoder process has hung: it had its input, and none of its threads has run for %s",
	hungCheckCount*supervisionInterval)

// hangDetector finds a process that sleeps although the worker waits for it on both of its pipes.
// A process that is short of CPU time or memory has a thread that is runnable or waits for a disk.
type hangDetector struct {
	// isInputOffered is set during a write to the standard input, and after its end.
	isInputOffered, isOutputAwaited atomic.Bool
	transferCount                   atomic.Int64
	// sourceReadCount is the number of reads of Command.Source in progress.
	sourceReadCount atomic.Int32

	// Only checkProcess uses these.
	previousProgress string
	idleCheckCount   int
}

// trackTransfer sets isActive until the result is called.
func (d *hangDetector) trackTransfer(isActive *atomic.Bool) (end func()) {
	isActive.Store(true)
	return func() {
		isActive.Store(false)
		d.transferCount.Add(1)
	}
}

// trackSource returns a view of source, during whose reads the process is not hung.
func (d *hangDetector) trackSource(source *io.SectionReader) *io.SectionReader {
	return io.NewSectionReader(trackedSource{source, d}, 0, source.Size())
}

type trackedSource struct {
	source io.ReaderAt
	hangs  *hangDetector
}

func (s trackedSource) ReadAt(buffer []byte, offset int64) (int, error) {
	s.hangs.sourceReadCount.Add(1)
	defer s.hangs.sourceReadCount.Add(-1)
	defer s.hangs.transferCount.Add(1)
	return s.source.ReadAt(buffer, offset)
}

// checkProcess must be called every supervisionInterval.
func (d *hangDetector) checkProcess(pid int, isSuspended bool) (isHung bool) {
	progress := ""
	if !isSuspended && d.isInputOffered.Load() && d.isOutputAwaited.Load() && d.sourceReadCount.Load() == 0 {
		if times, isAsleep := readSleepingThreadTimes(pid); isAsleep {
			progress = fmt.Sprint(d.transferCount.Load(), " ", times)
		}
	}
	if d.idleCheckCount++; progress == "" || progress != d.previousProgress {
		d.idleCheckCount, d.previousProgress = 0, progress
	}
	return d.idleCheckCount >= hungCheckCount
}

// readSleepingThreadTimes returns the CPU times of the threads of a process, if procfs shows that all of them sleep.
func readSleepingThreadTimes(pid int) (times string, isAsleep bool) {
	const userTimeIndex, systemTimeIndex = 11, 12 // Counted from the state, which follows the name.
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range paths {
		stat, err := os.ReadFile(path)
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if err != nil || len(fields) <= systemTimeIndex || !bytes.ContainsAny(fields[0], "St") {
			return "", false
		}
		times += fmt.Sprintf("%s %s ", fields[userTimeIndex], fields[systemTimeIndex])
	}
	return times, len(paths) > 0
}
