package archive

import (
	"context"
	"fmt"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// manifestOverlay is an archive whose chunk manifests may be in a separate store, under the same names.
// A manifest in the archive takes precedence, because that is where seal and manifest replace a title.
type manifestOverlay struct {
	objectstore.Store
	manifests objectstore.Store
}

func (o manifestOverlay) Stat(ctx context.Context, name string) (objectstore.Object, error) {
	object, err := o.Store.Stat(ctx, name)
	if sealed.IsManifestName(name) && problem.GetCode(err) == problem.TitleNotFound {
		return o.manifests.Stat(ctx, name)
	}
	return object, err
}

func (o manifestOverlay) ReadHead(ctx context.Context, name string, maxBytes int64) (objectstore.Object, []byte, error) {
	object, head, err := o.Store.ReadHead(ctx, name, maxBytes)
	if sealed.IsManifestName(name) && problem.GetCode(err) == problem.TitleNotFound {
		if object, head, err = o.manifests.ReadHead(ctx, name, maxBytes); problem.GetCode(err) == problem.SourceUnavailable {
			err = fmt.Errorf("--manifests: %w", err)
		}
	}
	return object, head, err
}

// HasSeparateManifests implements source.OverlayCatalog.
func (c *Catalog) HasSeparateManifests() bool { return c.manifests != nil }
