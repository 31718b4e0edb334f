package gateway

import (
	"bufio"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	accessLogBufferBytes = 64 << 10
	accessLogFlushDelay  = 200 * time.Millisecond
)

// bufferedLog saves a system call for each line.
type bufferedLog struct {
	file   *os.File
	logger *slog.Logger

	mutex            sync.Mutex
	buffer           *bufio.Writer
	isFlushScheduled bool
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
	log.buffer = bufio.NewWriterSize(log.file, accessLogBufferBytes)
	return slog.New(slog.NewJSONHandler(log, nil)), log.flushBuffer, nil
}

// Write keeps line in one system call, so that several gateways can share a file.
func (l *bufferedLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isFlushScheduled {
		l.isFlushScheduled = true
		time.AfterFunc(accessLogFlushDelay, l.flushBuffer)
	}
	if len(line) > l.buffer.Available() {
		_ = l.buffer.Flush() // The writer keeps the error for flushBuffer.
	}
	return l.buffer.Write(line)
}

func (l *bufferedLog) flushBuffer() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isFlushScheduled = false
	if err := l.buffer.Flush(); err != nil {
		l.logger.Error("access log lines were lost", "error", err)
		l.buffer.Reset(l.file)
	}
}
