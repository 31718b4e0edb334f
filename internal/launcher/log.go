package launcher

import (
	"bytes"
	"io"
	"os"

	"gopkg.in/natefinch/lumberjack.v2"
)

const (
	maxLogMebibytes = 16
	logTailBytes    = 1024
)

// nodeLog is the log file of one node. It is rotated at maxLogMebibytes, and one older file is kept.
type nodeLog struct{ *lumberjack.Logger }

func newNodeLog(path string) nodeLog {
	return nodeLog{&lumberjack.Logger{Filename: path, MaxSize: maxLogMebibytes, MaxBackups: 1}}
}

// Write drops what a full disk refuses. An error would close the node's pipe, and SIGPIPE would end the node.
func (l nodeLog) Write(data []byte) (int, error) {
	_, _ = l.Logger.Write(data)
	return len(data), nil
}

func (l nodeLog) readLastLine() string {
	file, err := os.Open(l.Filename)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(file, max(size-logTailBytes, 0), logTailBytes))
	tail = bytes.TrimSpace(tail)
	return string(tail[bytes.LastIndexByte(tail, '\n')+1:])
}
