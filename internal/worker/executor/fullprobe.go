package executor

import (
	"context"
	"errors"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// fullProbeCause is the stored cause of a version that encoder.ErrNeedsFullProbe has superseded.
const fullProbeCause = "needs a full probe"

func formatSupersessionCause(failure error) []byte {
	if errors.Is(failure, encoder.ErrNeedsFullProbe) {
		return []byte(fullProbeCause)
	}
	return []byte("encoder")
}

// probeFile reads the whole source if an earlier generation of title has asked for that.
func (e *Executor) probeFile(
	ctx context.Context, prober encoder.Encoder, title segment.TitleRef, file source.File,
) (encoder.Probe, error) {
	if _, isIndexer := prober.(encoder.Indexer); isIndexer {
		// A purge removes the cause. This version is then superseded in the same way.
		if needsFullProbe, err := e.guard.HasSupersessionCause(ctx, title, []byte(fullProbeCause)); err != nil {
			return encoder.Probe{}, err
		} else if needsFullProbe {
			result, err := indexSource(ctx, prober, title, file, func(int64) error { return nil })
			return result.Probe, err
		}
	}
	return prober.Probe(ctx, title, file)
}
