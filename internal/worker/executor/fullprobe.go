package executor

import (
	"context"
	"errors"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// The stored causes of a version that encoder.ErrNeedsFullProbe or media.ErrUnreplaceable has superseded.
const (
	fullProbeCause     = "needs a full probe"
	unreplaceableCause = "has an unreplaceable segment"
)

func formatSupersessionCause(failure error) []byte {
	switch {
	case errors.Is(failure, encoder.ErrNeedsFullProbe):
		return []byte(fullProbeCause)
	case errors.Is(failure, media.ErrUnreplaceable):
		return []byte(unreplaceableCause)
	default:
		return []byte("encoder")
	}
}

// restrictCopies returns prober without the copied tracks that have superseded an earlier generation of title.
func (e *Executor) restrictCopies(ctx context.Context, prober encoder.Encoder, title segment.TitleRef) (encoder.Encoder, error) {
	reprober, isReprober := prober.(encoder.Reprober)
	if !isReprober {
		return prober, nil
	} else if hasCause, err := e.guard.HasSupersessionCause(ctx, title, []byte(unreplaceableCause)); !hasCause {
		return prober, err
	}
	return reprober.ExcludeUnreplaceableCopies(), nil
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
