package executor

import (
	"context"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/stage"
)

// minBlockedTime is the duration from which a read is taken to wait for I/O. Cache hits take less.
const minBlockedTime = 2 * time.Millisecond

// inputMonitor calls Task.OnBlocked. A nil pointer does nothing. It is safe for concurrent use.
type inputMonitor struct {
	onBlocked func(isBlocked bool)

	mutex     sync.Mutex
	timer     *time.Timer
	readCount int
	isBlocked bool
}

func newInputMonitor(onBlocked func(isBlocked bool)) *inputMonitor {
	if onBlocked == nil {
		return nil
	}
	monitor := &inputMonitor{onBlocked: onBlocked}
	monitor.timer = time.AfterFunc(minBlockedTime, func() {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		monitor.reportStateLocked()
	})
	return monitor
}

// newRemuxMonitor returns a monitor without a timer, which counts all the time of reads as stage.RemuxRead.
func newRemuxMonitor(trace *stage.Trace) *inputMonitor {
	return &inputMonitor{onBlocked: func(isBlocked bool) {
		if isBlocked {
			trace.ReplaceStage(stage.Remux, stage.RemuxRead)
		} else {
			trace.ReplaceStage(stage.RemuxRead, stage.Remux)
		}
	}}
}

// addReads changes the number of reads in progress.
func (m *inputMonitor) addReads(count int) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch m.readCount += count; {
	case m.timer == nil:
		m.reportStateLocked()
	case m.readCount == 0:
		m.timer.Stop()
		m.reportStateLocked()
	case m.readCount == count:
		m.timer.Reset(minBlockedTime)
	}
}

func (m *inputMonitor) reportStateLocked() {
	if isBlocked := m.readCount > 0; isBlocked != m.isBlocked {
		m.isBlocked = isBlocked
		m.onBlocked(isBlocked)
	}
}

func monitorRead[Result any](monitor *inputMonitor, read func() (Result, error)) (Result, error) {
	monitor.addReads(1)
	defer monitor.addReads(-1)
	return read()
}

// monitoredFile is the source that the encoder reads.
type monitoredFile struct {
	source.File
	monitor *inputMonitor
}

func (t Task) getEncoderFile() source.File { return monitoredFile{t.file, t.monitor} }

func (f monitoredFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return monitorRead(f.monitor, func() (int, error) { return f.File.ReadAt(ctx, buffer, offset) })
}
