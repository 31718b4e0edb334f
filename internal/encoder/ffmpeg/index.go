package ffmpeg

import (
	"context"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// IndexSource implements encoder.Indexer.
func (e *Encoder) IndexSource(
	ctx context.Context, title segment.TitleRef, file source.File, reportProgress func(offset int64) error,
) (encoder.IndexResult, error) {
	probed, err := e.ProbeFully(ctx, title, file)
	switch code := problem.GetCode(err); {
	case code == problem.UnsupportedMedia:
		return encoder.IndexResult{Status: encoder.IndexUnsupported, Detail: err.Error()}, nil
	case code == problem.SourceDamaged:
		return encoder.IndexResult{Status: encoder.IndexDamaged, Detail: err.Error()}, nil
	case err != nil:
		return encoder.IndexResult{}, err
	case probed.IsIncomplete:
		return encoder.IndexResult{Probe: probed, Status: encoder.IndexDamaged, Detail: "a chunk is missing or damaged"}, nil
	}
	return encoder.IndexResult{Probe: probed, Status: encoder.IndexOK}, reportProgress(file.Size())
}
