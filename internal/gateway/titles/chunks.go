package titles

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
func (r *Resolver) checkEndChunks(ctx context.Context, title segment.TitleRef, known endChunks) (endChunks, error) {
	inspector, isInspector := r.config.Catalog.(source.ChunkInspector)
	if !isInspector || !sealed.IsManifestName(title.ID) {
		return known, nil
	}
	if known.revision != title.Revision || len(known.names) == 0 {
		known = endChunks{revision: title.Revision, names: r.readEndChunks(ctx, title)}
	}
	return known, inspector.CheckChunksExist(ctx, known.names)
}

func (r *Resolver) readEndChunks(ctx context.Context, title segment.TitleRef) []string {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	title, err := r.skipEndedGenerations(ctx, title)
	if err != nil {
		return nil
	}
	manifest, err := r.GetManifest(ctx, title.ID, title.TitleVersion, func() error { return model.ErrNotFound })
	if err != nil {
		return nil
	}
	return manifest.Origin.EndChunks
}
