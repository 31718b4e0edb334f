package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/framecode"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// mediaSegmentCount gives each format a whole number of keyframe intervals.
	mediaSegmentCount = 90
	mediaCellPixels   = 16
	// viewerTitleCount titles exist from the start. Probes add their own.
	viewerTitleCount = 400
)

// mediaFormats describes the generated videos. Title n is a hard link to video n mod len(mediaFormats).
var mediaFormats = []struct {
	container, sealedExtension string
	keyframeInterval           time.Duration
	hasGCMChunks               bool
}{
	{".mp4", ".mp4.age", 2 * time.Second, false},
	{".mkv", ".mkv.age", 2 * time.Second, false},
	{".mp4", ".playhead", 2 * time.Second, false},
	{".mkv", ".playhead", 3 * time.Second, false},
	{".mp4", ".mp4.age", 5 * time.Second, false},
	{".mp4", ".playhead", 3 * time.Second, true},
	{".mkv", ".playhead", 2 * time.Second, true},
}

func describeVideo(titleNumber int) framecode.Video {
	number := titleNumber % len(mediaFormats)
	video := framecode.Video{
		Number: number, SegmentCount: mediaSegmentCount, CellPixels: mediaCellPixels,
		KeyframeInterval: mediaFormats[number].keyframeInterval,
	}
	if mediaFormats[number].hasGCMChunks {
		video.BitrateKbps = gcmBitrateKbps
	}
	return video
}

// getOriginalSegmentDuration returns the duration of each segment of a title's original.
func getOriginalSegmentDuration(titleID string) time.Duration {
	var number int
	if _, err := fmt.Sscanf(titleID, "%d", &number); err != nil {
		return segment.Duration
	}
	return describeVideo(number).KeyframeInterval
}

// formatMediaTitleID returns an ID that is also the title's name.
func formatMediaTitleID(number int) string {
	return fmt.Sprint(number, mediaFormats[number%len(mediaFormats)].sealedExtension)
}

func (c Config) getSourcePath(name string) string { return filepath.Join(c.Directory, "source", name) }

func (c Config) getKeyPath(kind string) string { return filepath.Join(c.Directory, kind+".keys") }

// listEncoderArguments returns the flags of a worker or a gateway that select its titles.
func (c Config) listEncoderArguments(role string) (arguments []string) {
	if role == launcher.RoleWorker && c.Originals == originalsDigestOnly {
		arguments = []string{"--original-digest-only"}
	}
	if !c.usesFFmpeg() {
		return append(arguments, "--encoder=fake", fmt.Sprint("--fake-cost=", c.Encoder.FakeCost),
			fmt.Sprint("--fake-segment-bytes=", c.Encoder.FakeSegmentBytes),
			fmt.Sprint("--fake-deterministic=", c.Encoder.FakeDeterministic),
			fmt.Sprint("--fake-originals=", c.Originals != originalsNone))
	}
	arguments = append(arguments, "--source", c.getSourcePath(""), "--segment-keys", c.getKeyPath("segment"))
	if role == launcher.RoleWorker {
		arguments = append(arguments, "--identity", c.getKeyPath("source"), "--encode-threads=1")
	}
	return arguments
}

// createSource writes the keys and the sealed titles of a run with ffmpeg. In the catalog, each segment costs FakeCost.
func createSource(ctx context.Context, config Config) (*calibration.Catalog, error) {
	if err := os.Mkdir(config.getSourcePath(""), 0o700); err != nil {
		return nil, err
	}
	for _, kind := range []string{"source", "segment"} {
		if _, err := config.runProgram(ctx, "keygen", "--kind", kind, config.getKeyPath(kind)); err != nil {
			return nil, err
		}
	}
	var group errgroup.Group
	for number, format := range mediaFormats {
		group.Go(func() error {
			plainPath := filepath.Join(config.Directory, fmt.Sprint(number, format.container))
			defer os.Remove(plainPath)
			if err := describeVideo(number).WriteFile(ctx, plainPath); err != nil {
				return err
			}
			if format.hasGCMChunks {
				return config.writeGCMTitle(ctx, number, plainPath)
			}
			arguments := []string{"seal", "--identity", config.getKeyPath("source")}
			if format.sealedExtension == ".playhead" {
				arguments = append(arguments, "--chunk-size=16KiB")
			}
			_, err := config.runProgram(ctx, append(arguments, plainPath, config.getSourcePath(formatMediaTitleID(number)))...)
			return err
		})
	}
	err := group.Wait()
	described := calibration.Video{
		DurationSeconds:  segment.GetStart(mediaSegmentCount).Seconds(),
		EncodeCPUSeconds: []float64{mediaSegmentCount * config.Encoder.FakeCost.Seconds()},
	}
	for number := len(mediaFormats); number < viewerTitleCount && err == nil; number++ {
		var name string
		name, err = config.provideTitle(ctx, number)
		described.Names = append(described.Names, name)
	}
	if err != nil {
		return nil, err
	}
	return calibration.NewCatalog([]*calibration.File{{Videos: []calibration.Video{described}}})
}

// provideTitle returns the ID of a title whose number is new, and adds it to the source if the run has one.
func (c Config) provideTitle(ctx context.Context, number int) (string, error) {
	if !c.usesFFmpeg() {
		return fake.FormatTitleID(number), nil
	}
	id := formatMediaTitleID(number)
	if mediaFormats[number%len(mediaFormats)].hasGCMChunks {
		return id, c.linkGCMTitle(ctx, number)
	}
	return id, os.Link(c.getSourcePath(formatMediaTitleID(number%len(mediaFormats))), c.getSourcePath(id))
}

// runProgram returns all output of playhead, also if it fails.
func (c Config) runProgram(ctx context.Context, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, c.Program, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("playhead %.40s: %w: %s", strings.Join(arguments, " "), err, findLastLine(output))
	}
	return string(output), err
}
