package archive

import (
	"context"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// manifestOverlay is an archive whose chunk manifests may be in a separate store, under the same names.
type manifestOverlay struct {
	objectstore.Store
	manifests objectstore.Store
}

func (o manifestOverlay) Stat(ctx context.Context, name string) (objectstore.Object, error) {
	if sealed.IsManifestName(name) {
		if object, err := o.manifests.Stat(ctx, name); problem.GetCode(err) != problem.TitleNotFound {
			return object, err
		}
	}
	return o.Store.Stat(ctx, name)
}

func (o manifestOverlay) ReadHead(ctx context.Context, name string, maxBytes int64) (objectstore.Object, []byte, error) {
	if sealed.IsManifestName(name) {
		if object, head, err := o.manifests.ReadHead(ctx, name, maxBytes); problem.GetCode(err) != problem.TitleNotFound {
			return object, head, err
		}
	}
	return o.Store.ReadHead(ctx, name, maxBytes)
}
