package transcode

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/segment"
)

var formatCount = flag.Int("format-count", 10, "number of random video formats in TestInitSegmentMatchesX264")

func TestInitSegmentMatchesX264(t *testing.T) {
	runner, err := process.NewRunner()
	require.NoError(t, err)
	defer runner.Close()
	random := rand.New(rand.NewPCG(1, 1))
	for range *formatCount {
		video := &media.Video{
			Width: 16 + random.IntN(2500), Height: 16 + random.IntN(1200), PixelAspectRatio: 1,
			FrameRate: segment.FrameRate{Frames: 1000 * (1 + random.Int64N(44)), Seconds: 1000 + random.Int64N(2)},
		}
		for _, track := range ListRenditions(video) {
			hasBFrames := random.IntN(3) == 0
			require.NoError(t, SetVideoInit(&track, hasBFrames))
			require.Equal(t, encodeInitSegment(t, runner, track, hasBFrames), track.InitSegment,
				"%dx%d at %v, B-frames: %t", track.Width, track.Height, track.FrameRate, hasBFrames)
		}
	}
}

// encodeInitSegment lets x264 choose the level.
func encodeInitSegment(t *testing.T, runner *process.Runner, track segment.TrackInfo, hasBFrames bool) (data []byte) {
	manifest := &segment.Manifest{Duration: segment.Duration, Tracks: []segment.TrackInfo{track}}
	job := &Job{Job: encoder.Job{Manifest: manifest, Track: track.Track, Threads: 1}, Runner: runner}
	picture := fmt.Sprintf("color=size=%dx%d:rate=%d/%d", track.Width, track.Height, track.FrameRate.Frames, track.FrameRate.Seconds)
	settings := job.buildVideoSettings(hasBFrames)
	settings.Parameters = regexp.MustCompile(`:level=\d+`).ReplaceAllString(settings.Parameters, "")
	command := process.Command{Arguments: []string{"-f", "lavfi", "-i", picture, "-frames:v", "1"}}
	command = job.buildEncodeCommand(command, outputFormatFilter, settings)
	require.NoError(t, runner.Run(t.Context(), command, func(output io.Reader) error {
		packets := flv.NewReader(output)
		if _, err := packets.ReadPacket(); err != nil {
			return err
		}
		record, err := avc.DecodeAVCDecConfRec(packets.Configuration)
		if err == nil {
			data, _, err = fmp4.BuildAVCInit(fmp4.NewVideoClock(track.FrameRate, hasBFrames), record.SPSnalus[0], record.PPSnalus)
		}
		return err
	}))
	return data
}
