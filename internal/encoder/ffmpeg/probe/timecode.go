package probe

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
)

// timecodePattern matches "01:00:00:00", and "01:00:00;00" with dropped frames.
var timecodePattern = regexp.MustCompile(`(\d\d):(\d\d):(\d\d)[:;.](\d+)`)

// ReadStartTimecode returns the timecode of the first frame of source as a time, or 0 if it has none.
func ReadStartTimecode(
	ctx context.Context, runner *process.Runner, source *io.SectionReader, frameDuration time.Duration,
) (time.Duration, error) {
	command := newCommand(source, "-of", "csv", "-show_entries", "format_tags=timecode:stream_tags=timecode")
	output, err := runner.ReadOutput(ctx, command, maxReportBytes)
	if err != nil {
		return 0, fmt.Errorf("read the start timecode: %w", err)
	}
	var start time.Duration
	if match := timecodePattern.FindSubmatch(output); match != nil {
		for index, unit := range []time.Duration{time.Hour, time.Minute, time.Second, frameDuration} {
			count, _ := strconv.Atoi(string(match[index+1]))
			start += time.Duration(count) * unit
		}
	}
	return start, nil
}
