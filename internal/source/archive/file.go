package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/source/sequential"
)

// fileOverheadBytes estimates the memory of a file without a manifest.
const fileOverheadBytes = 2 * sealed.HeadBytes

// file implements source.File. It is immutable and holds no descriptor, so all openers share one.
type file struct {
	blockcache.Content
	catalog   *Catalog
	name      string
	contentID string
	// identityID is empty for a plain file.
	identityID  string
	memoryBytes uint32
}

// OpenObject opens the current revision of any object, even one that is not a title.
func (c *Catalog) OpenObject(ctx context.Context, name string) (source.File, error) {
	object, err := sealed.StatTitle(ctx, c.store, name)
	if err != nil {
		return nil, err
	}
	opened, err := c.openFile(ctx, object)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (c *Catalog) newPlainFile(object objectstore.Object) *file {
	return &file{
		Content: plainContent{store: c.store, object: object}, catalog: c, name: object.Name,
		contentID: fmt.Sprint(object.Name, "\x00", object.Revision, object.Stamp), memoryBytes: fileOverheadBytes,
	}
}

func (c *Catalog) openFile(ctx context.Context, object objectstore.Object) (*file, error) {
	if sealed.IsManifestName(object.Name) {
		return c.openChunkedTitle(ctx, object)
	}
	current, head, err := c.store.ReadHead(ctx, object.Name, sealed.HeadBytes)
	if err := objectstore.CheckRevision(object, current, err); err != nil {
		return nil, err
	}
	opened := c.newPlainFile(current)
	ageFile, err := sealed.OpenAgeFile(ctx, objectstore.HeadReader{Head: head, Rest: c.store}, current, c.identities)
	if errors.Is(err, sealed.ErrNotEncrypted) {
		return opened, nil
	} else if err != nil {
		return nil, err
	}
	opened.Content, opened.identityID = ageFile, ageFile.Identity.GetID()
	return opened, nil
}

func (c *Catalog) openChunkedTitle(ctx context.Context, object objectstore.Object) (*file, error) {
	title, err := c.gcm.OpenTitle(ctx, objectstore.Object{Name: object.Name, Revision: object.Revision})
	if err != nil {
		return nil, err
	}
	opened := c.newPlainFile(object)
	opened.Content, opened.identityID = title, title.Identity.GetID()
	opened.memoryBytes += uint32(title.GetManifestBytes())
	return opened, nil
}

// pauseBackgroundRead precedes the loads that readers share, so that no urgent read waits for a paused one.
func (c *Catalog) pauseBackgroundRead(ctx context.Context) error {
	if c.throttler == nil || !source.IsBackground(ctx) {
		return nil
	}
	return c.throttler.WaitForHeadroom(ctx)
}

func (f *file) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if err := f.catalog.pauseBackgroundRead(ctx); err != nil {
		return 0, err
	}
	if pass := sequential.FindPass(ctx); pass != nil {
		if count, isHandled, err := pass.ReadAt(f, buffer, offset); isHandled {
			return count, err
		}
	}
	return f.catalog.blocks.ReadAt(ctx, f.contentID, f.Content, buffer, offset)
}

// LoadPieces implements sequential.Content.
func (f *file) LoadPieces(ctx context.Context) iter.Seq[sequential.Piece] {
	pieces := sequential.LoadRange(ctx, source.Range{End: f.Size()}, f.LoadBlocks)
	if title, isChunked := f.Content.(*sealed.ChunkedTitle); isChunked {
		pieces = title.LoadPieces(ctx)
	}
	return func(yield func(sequential.Piece) bool) {
		for piece := range pieces {
			if !yield(piece) {
				return
			}
			_ = f.catalog.pauseBackgroundRead(ctx) // If ctx has ended, the next piece fails.
		}
	}
}

// OfferDigests implements sealed.DigestSaver.
func (f *file) OfferDigests(ctx context.Context) {
	if title, isChunked := f.Content.(*sealed.ChunkedTitle); isChunked {
		title.OfferDigests(ctx)
	}
}

// InheritDigests implements sealed.DigestSaver.
func (f *file) InheritDigests(ctx context.Context) {
	if title, isChunked := f.Content.(*sealed.ChunkedTitle); isChunked {
		title.InheritDigests(ctx)
	}
}

func (f *file) IsEncrypted() bool { return f.identityID != "" }

func (*file) Close() error { return nil }

// plainContent is the blockcache.Content of an unencrypted object.
type plainContent struct {
	store  objectstore.Store
	object objectstore.Object
}

func (p plainContent) Size() int64 { return p.object.Size }

func (p plainContent) LocateExtent(int64) source.Range {
	return source.Range{End: p.Size()}
}

func (p plainContent) LoadBlocks(ctx context.Context, block source.Range) ([]byte, error) {
	return objectstore.ReadBytes(ctx, p.store, p.object, block.Start, block.Length())
}
