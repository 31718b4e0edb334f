package gateway

import (
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	// maxAccessLogBacklogBytes holds about 50,000 lines while a write is stalled.
	maxAccessLogBacklogBytes = 16 << 20
	accessLogExitTimeout     = 2 * time.Second
	accessLogFlushDelay      = 200 * time.Millisecond
)

// bufferedLog saves a system call for each line.
type bufferedLog struct {
	file   *os.File
	logger *slog.Logger
	// fileMutex keeps the writes of file in order.
	fileMutex sync.Mutex

	mutex        sync.Mutex
	backlog      []byte
	droppedCount int
}

// openAccessLog returns a nil logger for an empty path, and one for standard output for "-".
func openAccessLog(path string, logger *slog.Logger) (accessLog *slog.Logger, flush func(), err error) {
	log := &bufferedLog{file: os.Stdout, logger: logger}
	if path == "" {
		return nil, func() {}, nil
	} else if path != "-" {
		if log.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return nil, nil, fmt.Errorf("--access-log: %w", err)
		}
	}
	return slog.New(slog.NewJSONHandler(log, nil)), log.flushBeforeExit, nil
}

// Write never waits for the file.
func (l *bufferedLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.backlog) == 0 {
		time.AfterFunc(accessLogFlushDelay, l.flushBuffer)
	}
	if len(l.backlog) < maxAccessLogBacklogBytes {
		l.backlog = append(l.backlog, line...)
	} else if l.droppedCount++; l.droppedCount == 1 {
		go l.logger.Error("a write of the access log has stalled, so lines are dropped", "path", l.file.Name())
	}
	return len(line), nil
}

// flushBuffer writes whole lines with one system call, so that several gateways can share a file.
func (l *bufferedLog) flushBuffer() {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.mutex.Lock()
	lines, droppedCount := l.backlog, l.droppedCount
	l.backlog, l.droppedCount = nil, 0
	l.mutex.Unlock()
	if len(lines) == 0 {
		return
	}
	if _, err := l.file.Write(lines); err != nil || droppedCount > 0 {
		l.logger.Error("access log lines were lost", "error", err, "dropped_line_count", droppedCount)
	}
}

func (l *bufferedLog) flushBeforeExit() {
	flushed := make(chan struct{})
	go func() {
		defer close(flushed)
		l.flushBuffer()
	}()
	select {
	case <-flushed:
	case <-time.After(accessLogExitTimeout):
		l.logger.Error("access log lines were lost", "error", os.ErrDeadlineExceeded)
	}
}
