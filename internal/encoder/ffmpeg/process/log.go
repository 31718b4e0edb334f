package process

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"syscall"
)

const maxLogBytes = 1024

// logArguments make a process tag each line with its level, and write every repetition of it.
var logArguments = []string{"-v", "repeat+level+warning"}

// ListFrameLogArguments returns the options with which ffmpeg passes the lines of a showinfo filter to Command.VisitLogLine.
func ListFrameLogArguments() []string {
	return []string{"-v", "repeat+level+info", "-hide_banner", "-nostats"}
}

// TaggedShowinfo is a showinfo filter whose lines reach Command.VisitLogLine after this name.
const TaggedShowinfo = "showinfo@tagged"

// infoPrefix matches the start of a line below the level of warnings.
var infoPrefix = regexp.MustCompile(`^(\[[^]]* @ \w+\] )*\[info\] `)

// logInternals matches the parts of a log that mean nothing to a viewer.
var logInternals = regexp.MustCompile(
	`\[[^]]* @ \w+\] |\[(warning|error|fatal|panic)\] |http://\S+ |pipe:0: |Format not on whitelist '.*'`)

// logReader reads the standard error stream of a process.
type logReader struct {
	pipe    syscall.RawConn
	process *os.Process

	mutex       sync.Mutex
	partialLine []byte
	// errorTail holds the last maxLogBytes of the lines that are not warnings.
	errorTail []byte
	hasLines  bool
	// isInInfo means that the last line was below the level of warnings, and isLineOpen that it had no end.
	isInInfo, isLineOpen bool
	detector             faultDetector
	// fault is the first error of detector.
	fault     error
	visitLine func(line string)
}

func newLogReader(pipe *os.File, process *os.Process, visitLine func(line string)) *logReader {
	connection, _ := pipe.SyscallConn() // Fails only for a nil file.
	return &logReader{pipe: connection, process: process, visitLine: visitLine}
}

// readToEnd returns when the command has ended.
func (l *logReader) readToEnd() { _ = l.pipe.Read(l.drainPipe) }

// catchUp returns once every line that the process has written so far was visited.
func (l *logReader) catchUp() (hasFault bool) {
	_ = l.pipe.Control(func(descriptor uintptr) { l.drainPipe(descriptor) }) // Fails only after readToEnd.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.fault != nil
}

// drainPipe reads until the pipe, which is non-blocking, is empty.
func (l *logReader) drainPipe(descriptor uintptr) (hasEnded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for {
		var buffer [maxLogBytes]byte
		count, err := syscall.Read(int(descriptor), buffer[:])
		if count <= 0 {
			return !errors.Is(err, syscall.EAGAIN)
		}
		for part := range bytes.Lines(buffer[:count]) {
			if l.partialLine = append(l.partialLine, part...); part[len(part)-1] == '\n' || len(l.partialLine) > maxLogBytes {
				l.addLine(string(l.partialLine))
				l.partialLine = l.partialLine[:0]
			}
		}
	}
}

// skipInfo reports whether line is below the level of warnings, or continues such a message, which can quote the source.
func (l *logReader) skipInfo(line string) bool {
	prefix := infoPrefix.FindString(line)
	l.isInInfo = prefix != "" || l.isInInfo && (l.isLineOpen || strings.HasPrefix(line, " "))
	l.isLineOpen = !strings.HasSuffix(line, "\n")
	isConcealment := strings.HasPrefix(prefix, "[h264 @") && strings.HasPrefix(line[len(prefix):], "concealing ")
	if (isConcealment || strings.HasPrefix(prefix, "[Parsed_showinfo")) && l.visitLine != nil {
		l.visitLine(strings.TrimSpace(line[len(prefix):]))
	} else if strings.HasPrefix(prefix, "["+TaggedShowinfo) && l.visitLine != nil {
		l.visitLine(TaggedShowinfo + " " + strings.TrimSpace(line[len(prefix):]))
	}
	return l.isInInfo
}

func (l *logReader) addLine(line string) {
	if l.skipInfo(line) {
		return
	}
	message := logInternals.ReplaceAllString(line, "")
	if l.visitLine != nil {
		l.visitLine(strings.TrimSpace(message))
	}
	if l.hasLines = true; l.fault == nil {
		if l.fault = l.detector.checkLine(line); l.fault != nil {
			_ = l.process.Kill() // Fails only if the process has exited.
		}
	}
	if !strings.Contains(line, "[warning]") {
		l.errorTail = append(l.errorTail, message...)
		l.errorTail = l.errorTail[max(len(l.errorTail)-maxLogBytes, 0):]
	}
}

// summarizeErrors returns one short line that can be shown to a viewer. It must follow readToEnd.
func (l *logReader) summarizeErrors() string {
	return fmt.Sprintf("%.200s", strings.ReplaceAll(strings.TrimSpace(string(l.errorTail)), "\n", "; "))
}

// fixedMessages matches the common messages of ffmpeg that quote nothing.
var fixedMessages = regexp.MustCompile(`EBML header parsing failed|Invalid data found when processing input|End of file|` +
	`Invalid (argument|color space)|(moov atom|Decoder|Filter|Option|Stream) not found|(Function not|Not yet) implemented`)

type confidentialKey struct{}

// MarkConfidential keeps the messages of ffmpeg, which can quote a source, out of the errors of commands run with the result.
func MarkConfidential(ctx context.Context, isConfidential bool) context.Context {
	return context.WithValue(ctx, confidentialKey{}, isConfidential)
}

func redactExitError(ctx context.Context, err error) error {
	isConfidential, _ := ctx.Value(confidentialKey{}).(bool)
	if exit, isExit := errors.AsType[*ExitError](err); isExit && isConfidential {
		return &ExitError{Log: cmp.Or(fixedMessages.FindString(exit.Log), "the message is withheld, because the title is encrypted")}
	}
	return err
}
