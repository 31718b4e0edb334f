package executor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
)

// The stored causes of a version that encoder.ErrNeedsFullProbe or media.ErrUnreplaceable has superseded.
const (
	fullProbeCause     = segment.FullProbeCause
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

// probeFile reads the whole source if an earlier generation of title has asked for that, or was indexed.
func (e *Executor) probeFile(
	ctx context.Context, prober encoder.Encoder, title segment.TitleRef, file source.File,
) (encoder.Probe, error) {
	if _, isIndexer := prober.(encoder.Indexer); isIndexer {
		// A purge removes the cause. This version is then superseded in the same way.
		needsFullProbe, err := e.guard.HasSupersessionCause(ctx, title, []byte(fullProbeCause))
		if err == nil && !needsFullProbe {
			needsFullProbe, err = e.hasIndexedPredecessor(ctx, title)
		}
		if err != nil {
			return encoder.Probe{}, err
		} else if needsFullProbe {
			result, err := indexSource(ctx, prober, title, file, func(int64) error { return nil })
			return result.Probe, err
		}
	}
	return prober.Probe(ctx, title, file)
}

// hasIndexedPredecessor reports whether an earlier generation of title has an index record, and is not purged.
func (e *Executor) hasIndexedPredecessor(ctx context.Context, title segment.TitleRef) (bool, error) {
	for generation := title.Generation.GetSeries().GetFirstGeneration(); generation < title.Generation; generation++ {
		earlier := segment.NewTitleRef(title.ID, title.Revision, e.config.Profile, generation)
		switch record, err := e.config.Store.Get(ctx, earlier.Key(segment.TrackIndexRecord, 0)); {
		case len(record.Data) > 0, errors.Is(err, model.ErrDestroyed), problem.GetCode(err) == problem.WrongKey:
			return true, nil
		case err != nil && !errors.Is(err, model.ErrNotFound) && !errors.Is(err, model.ErrRetired):
			return false, fmt.Errorf("read the index record of version %s of title %s: %w", earlier.Version, title.ID, err)
		}
	}
	return false, nil
}

// buildSuccessorRecord returns Task.indexRecord for probe. It is nil unless the task's version succeeds an indexed one.
func (e *Executor) buildSuccessorRecord(ctx context.Context, task Task, probe encoder.Probe) ([]byte, error) {
	if _, isSubtitleVersion := task.Title.GetSidecarRevision(); isSubtitleVersion || !probe.Manifest.IsIndexed() {
		return nil, nil
	} else if isSuccessor, err := e.hasIndexedPredecessor(ctx, task.Title); !isSuccessor {
		return nil, err
	}
	if startTime := time.Now(); task.GetBusyTime == nil { // The task has no claim.
		task.GetBusyTime = func() time.Duration { return time.Since(startTime) }
	}
	return e.buildRecord(ctx, task, probe, probe.Manifest), ctx.Err()
}
