package calibration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/sourceproxy"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/source"
)

// The reference encode defines load, so its arguments are frozen at those of commit 3212737.
// They must not follow package transcode: a cheaper encoder would then lower the load of a trace.
const (
	decodeArguments = "-map 0:V:0"
	encodeArguments = decodeArguments + " -vf framestep=%d,scale=%d:%d:out_color_matrix=bt709:out_range=tv,format=yuv420p" +
		" -fps_mode passthrough -c:v libx264 -threads 1 -preset veryfast -crf 23 -bf 0 -maxrate %d -bufsize %d" +
		" -x264-params keyint=infinite:scenecut=0:stitchable=1:chromaloc=0 -forced-idr 1 -force_key_frames expr:gte(t,2*n_forced)" +
		" -map 0:a:0? -ac 2 -ar 48000 -c:a aac -aac_coder twoloop -b:a 128000"
	// targetFrameRate is the rate towards which higher rates are divided.
	targetFrameRate = 30
	// minGOPSampleDuration keeps a short sample from truncating the longest GOP.
	minGOPSampleDuration = time.Minute
)

var errNotVideo = errors.New("not a video with a known duration")

// probeReport is the output of ffprobe for the first video stream.
type probeReport struct {
	Format struct {
		DurationSeconds float64 `json:"duration,string"`
	} `json:"format"`
	Streams []struct {
		Width            int    `json:"width"`
		Height           int    `json:"height"`
		PixelAspectRatio string `json:"sample_aspect_ratio"`
		FrameRate        string `json:"avg_frame_rate"`
	} `json:"streams"`
	Packets []struct {
		Flags string `json:"flags"`
	} `json:"packets"`
}

// probeVideo reads the packets of the first sampleDuration, or all of them if that is zero.
func probeVideo(ctx context.Context, file source.File, sampleDuration time.Duration) (*probeReport, error) {
	arguments := "-of json -select_streams V:0" +
		" -show_entries format=duration:stream=width,height,sample_aspect_ratio,avg_frame_rate:packet=flags"
	if sampleDuration > 0 {
		arguments += fmt.Sprintf(" -read_intervals %%+%f", max(sampleDuration, minGOPSampleDuration).Seconds())
	}
	output, _, err := runProgram(ctx, file, "ffprobe", "", arguments)
	if _, isRejected := errors.AsType[*exec.ExitError](err); isRejected {
		return nil, fmt.Errorf("%w: %w", errNotVideo, err)
	} else if err != nil {
		return nil, err
	}
	var report probeReport
	if err := json.Unmarshal(output, &report); err != nil {
		return nil, fmt.Errorf("parse the output of ffprobe: %w", err)
	}
	if len(report.Streams) == 0 || report.Format.DurationSeconds <= 0 {
		return nil, errNotVideo
	}
	return &report, nil
}

func (r *probeReport) getFrameRate() float64 {
	return parseRatio(r.Streams[0].FrameRate, targetFrameRate)
}

func (r *probeReport) computeLongestGOPSeconds() float64 {
	var frameCount, maxFrameCount float64
	for _, packet := range r.Packets {
		if strings.HasPrefix(packet.Flags, "K") {
			frameCount = 0
		}
		frameCount++
		maxFrameCount = max(maxFrameCount, frameCount)
	}
	return maxFrameCount / r.getFrameRate()
}

// listEncodeArguments returns the output options of each rendition, lowest first.
func (r *probeReport) listEncodeArguments() (arguments []string) {
	stream, frameStep := r.Streams[0], max(int(math.Round(r.getFrameRate()/targetFrameRate)), 1)
	video := media.Video{Width: stream.Width, Height: stream.Height, PixelAspectRatio: parseRatio(stream.PixelAspectRatio, 1)}
	for _, track := range transcode.ListRenditions(&video) {
		arguments = append(arguments,
			fmt.Sprintf(encodeArguments, frameStep, track.Width, track.Height, track.BitsPerSecond, 2*track.BitsPerSecond))
	}
	return arguments
}

// parseRatio returns the value of "A/B" or "A:B", or defaultValue if ffprobe does not know it.
func parseRatio(text string, defaultValue float64) float64 {
	var numerator, denominator float64
	if _, err := fmt.Sscanf(text, "%f%c%f", &numerator, new(rune), &denominator); err != nil || numerator*denominator <= 0 {
		return defaultValue
	}
	return numerator / denominator
}

func runFFmpeg(ctx context.Context, file source.File, outputArguments string) (cpuSeconds float64, err error) {
	_, cpuSeconds, err = runProgram(ctx, file, "ffmpeg", "-threads 1 -filter_threads 1 -noautorotate", outputArguments+" -f null -")
	return cpuSeconds, err
}

// runProgram runs ffmpeg or ffprobe on the plaintext of file. Arguments are separated by spaces.
func runProgram(
	ctx context.Context, file source.File, program, inputArguments, outputArguments string,
) (output []byte, cpuSeconds float64, err error) {
	arguments := slices.Concat(
		strings.Fields("-v error "+inputArguments), sourceproxy.ListInputArguments(), strings.Fields(outputArguments))
	proxy, err := sourceproxy.Listen()
	if err != nil {
		return nil, 0, err
	}
	defer proxy.Close()
	err = proxy.Serve(ctx, source.NewReader(ctx, file), func(ctx context.Context) (err error) {
		var messages strings.Builder
		command := exec.CommandContext(ctx, program, arguments...)
		command.Env, command.Stderr = append(command.Environ(), "no_proxy=", proxy.FormatVariable()), &messages
		if output, err = command.Output(); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return fmt.Errorf("%s: %w: %.300s", program, err, strings.TrimSpace(messages.String()))
		}
		cpuSeconds = (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
		return nil
	})
	return output, cpuSeconds, err
}
