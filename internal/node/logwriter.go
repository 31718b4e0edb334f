package node

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	logWriteTimeout    = 100 * time.Millisecond
	maxLogBacklogBytes = 1 << 20
)

// logWriter keeps a stopped reader of the log, such as a suspended `playhead up`, from blocking the node. Writes are
// synchronous until one takes logWriteTimeout. Later lines wait in memory, and are dropped beyond maxLogBacklogBytes.
type logWriter struct {
	output io.Writer

	mutex        sync.Mutex
	backlog      []byte
	droppedCount int
	// flushed is nil while no flush runs. Writes wait for it until flushDeadline.
	flushed       chan struct{}
	flushDeadline time.Time
}

func (w *logWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if len(w.backlog) < maxLogBacklogBytes {
		w.backlog = append(w.backlog, line...)
	} else {
		w.droppedCount++
	}
	if w.flushed == nil {
		w.flushed, w.flushDeadline = make(chan struct{}), time.Now().Add(logWriteTimeout)
		go w.flushBacklog()
	}
	flushed, deadline := w.flushed, w.flushDeadline
	w.mutex.Unlock()
	select {
	case <-flushed:
	case <-time.After(time.Until(deadline)):
	}
	return len(line), nil
}

func (w *logWriter) flushBacklog() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.backlog) > 0 {
		lines := w.backlog
		if w.droppedCount > 0 {
			lines = fmt.Appendf(lines, `{"time":%q,"level":"WARN","msg":"dropped log lines that were not read","line_count":%d}`+"\n",
				time.Now().Format(time.RFC3339Nano), w.droppedCount)
		}
		w.backlog, w.droppedCount = nil, 0
		w.mutex.Unlock()
		_, _ = w.output.Write(lines) // There is nowhere to report the error.
		w.mutex.Lock()
	}
	close(w.flushed)
	w.flushed = nil
}
