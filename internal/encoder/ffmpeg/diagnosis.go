package ffmpeg

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
)

const selfTestInput = "color=size=1920x1080:duration=0.2"

// runDiagnosed keeps a fault of this worker from being reported as one of the
// source. It repeats operation if ffmpeg was upgraded since the last check.
func (e *Encoder) runDiagnosed(ctx context.Context, operation func() error) error {
	if err := e.runner.CheckInstallation(); err != nil {
		return err
	}
	version := e.runner.GetVersion()
	err := operation()
	if !reader.IsDecodingFailure(err) && !errors.Is(err, transcode.ErrForeignHeaders) && !errors.Is(err, transcode.ErrDamagedFrame) {
		return err
	}
	if err := e.runner.ReloadInstallation(); err != nil {
		return err
	}
	if e.runner.GetVersion() != version {
		return e.runDiagnosed(ctx, operation)
	}
	if err := e.runSelfTest(ctx); err != nil {
		return fmt.Errorf("the worker fails on a generated test picture too: %w", err)
	}
	return err
}

func (e *Encoder) runSelfTest(ctx context.Context) error {
	arguments := []string{"-f", "lavfi", "-i", selfTestInput}
	if _, err := e.runner.ReadOutput(ctx, process.Command{IsProbe: true, Arguments: arguments}, 0); err != nil {
		return err
	}
	if err := transcode.CheckEncoder(ctx, e.runner, process.Command{Arguments: arguments}); err != nil {
		return err
	}
	return e.checkPipedEncodes(ctx, 1)
}

// checkPipedEncodes runs encodeCount concurrent encodes of a test picture, in the way of an indexed source.
func (e *Encoder) checkPipedEncodes(ctx context.Context, encodeCount int) error {
	const maxFileBytes = 1 << 20
	arguments := strings.Fields("-f lavfi -i " + selfTestInput + " -c:v libx264 -preset ultrafast -threads 1 -f matroska pipe:1")
	file, err := e.runner.ReadOutput(ctx, process.Command{Arguments: arguments}, maxFileBytes)
	if err != nil {
		return err
	}
	command := input.NewPipedCommand(func(stdin io.Writer) error {
		_, err := stdin.Write(file)
		return err
	})
	var group errgroup.Group
	for range encodeCount {
		group.Go(func() error { return transcode.CheckEncoder(ctx, e.runner, command) })
	}
	return group.Wait()
}
