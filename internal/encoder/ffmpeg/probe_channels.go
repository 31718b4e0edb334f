package ffmpeg

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/sourceproxy"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// maxSilentSample is -66 dBFS in 16 bits, which is above dither and the noise of lossy codecs.
	maxSilentSample = 16
	// minAudibleSample is -40 dBFS.
	minAudibleSample = 328
	// A source that is not read whole is judged by channelSampleCount evenly spaced ranges of channelSampleSeconds.
	channelSampleCount, channelSampleSeconds = 6, 5
	channelProbeConcurrency                  = 4
	// findSurroundExcerpt reads excerptDuration of each range. Its level is well above maxSilentSample, so that it agrees.
	excerptDuration, excerptSurroundLevel = time.Second, 2.0 * maxSilentSample / math.MaxInt16
)

var errSurroundSample = errors.New("a channel after the first two is not silent")

// detectUnusedChannels sets Audio.IsLimited of each surround stream in which only left and right carry sound, since the
// scaled downmix would attenuate them. If an unsampled range uses other channels, the limiter keeps it from clipping.
func (p *titleProbe) detectUnusedChannels(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(channelProbeConcurrency)
	for _, audio := range p.data.Description.Audio {
		if audio.ChannelCount > 2 && audio.Gains == nil && !audio.IsLimited {
			group.Go(func() (err error) {
				audio.IsLimited, err = p.carriesOnlyStereo(ctx, audio)
				return err
			})
		}
	}
	return group.Wait()
}

// carriesOnlyStereo stops at the first sound in another channel, which in most films is within the first seconds.
func (p *titleProbe) carriesOnlyStereo(ctx context.Context, audio *media.Audio) (isAudible bool, _ error) {
	if isFound, err := p.findSurroundExcerpt(ctx, audio); isFound || err != nil {
		return false, err
	}
	description, rangeOptions := p.data.Description, [][]string{nil}
	if !p.readsEveryPacket && !p.isSmall() {
		rangeOptions = [][]string{{"-t", fmt.Sprint(channelSampleSeconds)}}
		for index := 1; index < channelSampleCount; index++ {
			start := computeChannelSampleStart(audio, index) - description.Start
			rangeOptions = append(rangeOptions, append([]string{"-ss", fmt.Sprintf("%f", start.Seconds())}, rangeOptions[0]...))
		}
	}
	for _, options := range rangeOptions {
		command := process.Command{Source: p.source, Arguments: slices.Concat(
			options, description.ListLateStreamArguments(&audio.Stream), sourceproxy.ListInputArguments(), []string{
				"-map", "0:" + description.FormatSelector(&audio.Stream),
				"-ac", strconv.Itoa(audio.ChannelCount), "-f", "s16le", "pipe:1",
			})}
		err := p.runner.Run(ctx, command, func(output io.Reader) error {
			peak, err := measureStereoPeak(output, audio.ChannelCount)
			isAudible = isAudible || peak >= minAudibleSample
			return err
		})
		if errors.Is(err, errSurroundSample) {
			return false, nil
		} else if err := reader.IgnoreDamage(err); err != nil {
			return false, err
		}
	}
	return isAudible, nil
}

func computeChannelSampleStart(audio *media.Audio, index int) time.Duration {
	return audio.Start + (audio.End-audio.Start)/channelSampleCount*time.Duration(index)
}

// findSurroundExcerpt reports whether the start of a sampled range proves surround sound.
// For most films in MP4 and Matroska, that saves each launch of ffmpeg, which takes 0.1 s.
func (p *titleProbe) findSurroundExcerpt(ctx context.Context, audio *media.Audio) (isFound bool, err error) {
	packets := container.NewReader(p.source)
	for index := 0; index < channelSampleCount && p.data.GetIndex().HasStream(audio.Index) && !isFound && err == nil; index++ {
		start := computeChannelSampleStart(audio, index)
		timeRange := media.TimeRange{Stream: &audio.Stream, Kind: segment.KindAudio, Start: start, End: start + excerptDuration}
		var excerpt *container.Excerpt
		if excerpt, err = p.data.GetIndex().FindExcerpt(packets, p.pages.LoadPage, timeRange); err == nil && len(excerpt.Samples) > 0 {
			command := input.NewExcerptInput(excerpt, packets, timeRange, reader.KeepEveryPacket).Command
			isFound, err = transcode.HasCenterSound(ctx, p.runner, command, excerptSurroundLevel)
		}
	}
	return isFound, reader.IgnoreDamage(err)
}

// measureStereoPeak reads interleaved 16-bit samples. It fails with errSurroundSample at the first sound after two channels.
func measureStereoPeak(samples io.Reader, channelCount int) (peak int, _ error) {
	for buffer := make([]byte, 2*4096*channelCount); ; {
		byteCount, err := io.ReadFull(samples, buffer)
		for index := range byteCount / 2 {
			sample := int(int16(binary.LittleEndian.Uint16(buffer[2*index:])))
			if peak = max(peak, sample, -sample); max(sample, -sample) > maxSilentSample && index%channelCount >= 2 {
				return peak, errSurroundSample
			}
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return peak, nil
		} else if err != nil {
			return peak, err
		}
	}
}
