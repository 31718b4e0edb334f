package sourcestate

import (
	"context"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/store/model"
)

// endChunks holds segment.Origin.EndChunks of one revision of a title.
type endChunks struct {
	revision string
	names    []string
}

// checkEndChunks fails with problem.TitleNotFound if the chunks of title were deleted, although its chunk manifest exists.
// A title that was never probed passes, and its probe fails instead. known is the previous result.
func (t *Tracker) checkEndChunks(ctx context.Context, title segment.TitleRef, known endChunks) (endChunks, error) {
	inspector, isInspector := t.config.Catalog.(source.ChunkInspector)
	if !isInspector || !sealed.IsManifestName(title.ID) {
		return known, nil
	}
	if known.revision != title.Revision || len(known.names) == 0 {
		known = endChunks{revision: title.Revision, names: t.readEndChunks(ctx, title)}
	}
	return known, inspector.CheckChunksExist(ctx, known.names)
}

func (t *Tracker) readEndChunks(ctx context.Context, title segment.TitleRef) []string {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	title, err := t.versions.SkipEndedGenerations(ctx, title)
	if err != nil {
		return nil
	}
	origin, err := t.versions.GetOrigin(ctx, title.ID, title.TitleVersion, func() error { return model.ErrNotFound })
	if err != nil {
		return nil
	}
	return origin.EndChunks
}
