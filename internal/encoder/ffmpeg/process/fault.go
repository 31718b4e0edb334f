package process

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// resourceErrors matches the messages of a process that lacks memory, threads or files. An audio decoder
// also fails to get a buffer for a damaged frame, but it reports a shortage by its error code.
var resourceErrors = regexp.MustCompile(`(?i)cannot allocate memory|out of memory|malloc of size|` +
	`(failed to|unable to|could not) (re)?allocate|error allocating|get_buffer\(\) failed \(-12|` +
	`resource temporarily unavailable|too many open files`)

// connectionErrors matches what ffmpeg logs, with the options of sourceproxy, when its connection to the proxy fails.
var connectionErrors = regexp.MustCompile(`^\[(http|tcp) @ \w+\] \[\w+\] (Will (reconnect|retry) at|Connection to )`)

// decoderMessage captures the codec, the context of one thread and the text of a message of the H.264 or HEVC decoder.
var decoderMessage = regexp.MustCompile(`^\[(h264|hevc) @ (\w+)\] \[\w+\] (.*)`)

// faultDetector finds the faults of the worker after which ffmpeg continues, with frames missing or the input cut short.
type faultDetector struct {
	// hasCause holds, by decoder context, whether its last message can explain a failed slice header.
	hasCause map[string]bool
}

// checkLine must get each line of a log in order. Its error quotes nothing of the source.
func (d *faultDetector) checkLine(line string) error {
	if message := resourceErrors.FindString(line); message != "" {
		return fmt.Errorf("ffmpeg lacks resources on the worker: %s", message)
	} else if connectionErrors.MatchString(line) {
		return errors.New("the connection of ffmpeg to the worker's source proxy has failed")
	}
	match := decoderMessage.FindStringSubmatch(line)
	if match == nil {
		return nil
	}
	// The H.264 decoder names the defect of a damaged slice header, but fails silently to allocate the tables of a picture.
	address, message := match[2], match[3]
	isHeaderError := message == "decode_slice_header error"
	if isHeaderError && !d.hasCause[address] || strings.HasSuffix(message, "get_buffer() failed") {
		return fmt.Errorf("ffmpeg lacks resources on the worker: the %s decoder cannot allocate a picture", match[1])
	}
	if d.hasCause == nil {
		d.hasCause = map[string]bool{}
	}
	d.hasCause[address] = !isHeaderError && message != "no frame!"
	return nil
}

// diagnoseExit returns the error of an execution that has ended. It is an ExitError only if the worker is not at fault.
func (r *Runner) diagnoseExit(ctx context.Context, command Command, ended *execution) error {
	err := redactExitError(ctx, ended.exitErr)
	if _, isExit := errors.AsType[*ExitError](err); !isExit || command.isSelfTest {
		return err
	}
	if _, isProgram := ended.child.(program); isProgram {
		if err := r.checkProgram(ctx, command.IsProbe); err != nil {
			return fmt.Errorf("the worker fails on a generated test picture too: %s", err.Error())
		}
	}
	if !ended.log.hasLines {
		return errors.New("ffmpeg has failed on the worker without a message")
	}
	return err
}

// checkProgram runs ffprobe or ffmpeg on a generated picture.
func (r *Runner) checkProgram(ctx context.Context, isProbe bool) error {
	arguments := "-f lavfi -i color=size=64x64:duration=0.04"
	if !isProbe {
		arguments += " -c:v libx264 -threads 1 -f null -"
	}
	_, err := r.ReadOutput(ctx, Command{IsProbe: isProbe, Arguments: strings.Fields(arguments), isSelfTest: true}, 0)
	return err
}
