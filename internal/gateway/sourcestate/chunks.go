package sourcestate

import (
	"context"
	"errors"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/store/model"
)

// endChunks holds segment.Origin.EndChunks of one revision of a title.
type endChunks struct {
	revision string
	// version is the one whose manifest has names.
	version segment.TitleVersion
	names   []string
	// isUnreadable means that the store may have the names, but has failed.
	isUnreadable bool
}

// checkEndChunks fails with problem.TitleNotFound if the chunks of title were deleted, although its chunk manifest exists.
// A title that was never probed passes, and its probe fails instead. known is the previous result.
func (t *Tracker) checkEndChunks(ctx context.Context, title segment.TitleRef, known endChunks) (endChunks, error) {
	inspector, isInspector := t.config.Catalog.(source.ChunkInspector)
	if !isInspector || !sealed.IsManifestName(title.ID) {
		return known, nil
	}
	if known.revision != title.Revision || len(known.names) == 0 {
		known = t.findEndChunks(ctx, title)
	}
	return known, inspector.CheckChunksExist(ctx, known.names)
}

// findEndChunks reads the manifest of the current generation of title or, until that is probed, of the first.
// The manifest of an idle title can be in the cold tier.
func (t *Tracker) findEndChunks(ctx context.Context, title segment.TitleRef) (chunks endChunks) {
	defer suspendSilence(ctx)()
	ctx, cancel := context.WithTimeout(ctx, SourceTimeout/2)
	defer cancel()
	current, err := t.versions.SkipEndedGenerations(ctx, title)
	if err == nil {
		chunks, err = t.readEndChunks(ctx, title.ID, current.TitleVersion)
	}
	if errors.Is(err, model.ErrNotFound) && current != title {
		chunks, err = t.readEndChunks(ctx, title.ID, title.TitleVersion)
	}
	chunks.revision, chunks.isUnreadable = title.Revision, problem.GetCode(err) == problem.Busy
	return chunks
}

func (t *Tracker) readEndChunks(ctx context.Context, id string, version segment.TitleVersion) (endChunks, error) {
	origin, err := t.versions.GetOrigin(ctx, id, version, func() error { return model.ErrNotFound })
	return endChunks{revision: origin.Revision, version: version, names: origin.EndChunks}, err
}

// checkArchivedEndChunks is checkEndChunks for title id, whose chunk manifest is archived and so has no readable revision.
// It accepts known unless a gateway has seen another revision.
func (t *Tracker) checkArchivedEndChunks(ctx context.Context, id string, known endChunks) error {
	inspector, isInspector := t.config.Catalog.(source.ChunkInspector)
	if !isInspector || !t.isLastSeen(ctx, id, known) {
		return nil
	}
	return inspector.CheckChunksExist(ctx, known.names)
}

func (t *Tracker) isLastSeen(ctx context.Context, id string, chunks endChunks) bool {
	if len(chunks.names) == 0 {
		return false
	}
	isReplaced, err := t.readMarker(ctx, id, chunks.version, segment.TrackReplacements)
	return err == nil && !isReplaced
}

// adoptEndChunks gives the status of title id the end chunks of version, if checkArchivedEndChunks accepts them and not known.
func (t *Tracker) adoptEndChunks(ctx context.Context, id string, version segment.TitleVersion, known endChunks) (isAdopted bool) {
	if !sealed.IsManifestName(id) || t.isLastSeen(ctx, id, known) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, SourceTimeout/2)
	defer cancel()
	chunks, err := t.readEndChunks(ctx, id, version)
	if err != nil || !t.isLastSeen(ctx, id, chunks) {
		return false
	}
	t.statuses.updateLatest(id, func(status *Observation[Status]) { status.Value.chunks = chunks })
	return true
}
