package executor

import (
	"context"
	"errors"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

var errIncompleteProbe = problem.Errorf(problem.IncompleteProbe,
	"the probe has found a missing or damaged chunk, which another worker must confirm")

// probeUntilDamage is probeFile, but fails with errIncompleteProbe at the first read of a missing or damaged chunk.
func (e *Executor) probeUntilDamage(
	ctx context.Context, prober encoder.Encoder, title segment.TitleRef, file source.File,
) (encoder.Probe, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	probe, err := e.probeFile(ctx, prober, title, damageDetector{File: file, onDamage: func() { cancel(errIncompleteProbe) }})
	if err != nil && errors.Is(context.Cause(ctx), errIncompleteProbe) {
		err = errIncompleteProbe
	}
	return probe, err
}

// damageDetector calls onDamage for each read that fails with problem.SourceDamaged.
type damageDetector struct {
	source.File
	onDamage func()
}

func (d damageDetector) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	count, err := d.File.ReadAt(ctx, buffer, offset)
	if len(buffer) > 0 && problem.GetCode(err) == problem.SourceDamaged {
		d.onDamage()
	}
	return count, err
}
