package probe

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
)

const (
	// wholeSource is a read interval of ffprobe.
	wholeSource = "%"
)

// scanRecord is a packet or frame in ffprobe's compact output.
type scanRecord string

func (r scanRecord) isFrame() bool { return strings.HasPrefix(string(r), "frame|") }

func (r scanRecord) getField(name string) string {
	_, rest, _ := strings.Cut(string(r), "|"+name+"=")
	value, _, _ := strings.Cut(rest, "|")
	return value
}

// getTime returns the first of the named fields that has a value.
func (r scanRecord) getTime(names ...string) (instant time.Duration, isKnown bool) {
	for _, name := range names {
		if value := seconds(0); value.UnmarshalText([]byte(r.getField(name))) == nil {
			return time.Duration(value), true
		}
	}
	return 0, false
}

// Scanner examines more of a video stream than Describe does. Each call starts a process.
type Scanner struct {
	Runner      *process.Runner
	Source      *io.SectionReader
	Description *media.Description
}

func formatPositions(positions []time.Duration, packetCount int) string {
	var intervals []string
	for _, position := range positions {
		intervals = append(intervals, fmt.Sprintf("%f%%+#%d", position.Seconds(), packetCount))
	}
	return strings.Join(intervals, ",")
}

// scanVideo calls visit for each packet or frame that ffprobe reports when given arguments.
func (s Scanner) scanVideo(ctx context.Context, visit func(scanRecord), arguments ...string) error {
	return s.scanStream(ctx, &s.Description.Video.Stream, visit, arguments...)
}

func (s Scanner) scanStream(ctx context.Context, stream *media.Stream, visit func(scanRecord), arguments ...string) error {
	return scanRecords(ctx, s.Runner, s.newStreamCommand(stream, arguments...), visit)
}

func (s Scanner) newStreamCommand(stream *media.Stream, arguments ...string) process.Command {
	return newCommand(s.Source, slices.Concat(arguments, s.Description.ListLateStreamArguments(s.Description.ListMediaStreams()...),
		[]string{"-select_streams", s.Description.FormatSelector(stream)})...)
}

// scanRecords calls visit for each packet or frame that a command of ffprobe reports.
func scanRecords(ctx context.Context, runner *process.Runner, command process.Command, visit func(scanRecord)) error {
	command.Arguments = append([]string{"-of", "compact"}, command.Arguments...)
	err := runner.Run(ctx, command, func(output io.Reader) error {
		lines := bufio.NewScanner(output)
		for lines.Scan() {
			if record := scanRecord(lines.Text()); record.isFrame() || strings.HasPrefix(lines.Text(), "packet|") {
				visit(record)
			}
		}
		return lines.Err()
	})
	if hasSeekFailed(err) {
		return nil
	}
	return err
}
