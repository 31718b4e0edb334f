package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// parallelSidecarStats is the number of sidecars whose revision is read at a time.
const parallelSidecarStats = 8

// IsRemote implements source.RemoteCatalog.
func (c *Catalog) IsRemote() bool { return c.store.IsRemote() }

// HasHeadroom implements source.ThrottledCatalog.
func (c *Catalog) HasHeadroom() bool {
	manifests, canThrottle := c.manifests.(objectstore.Throttler)
	return (c.throttler == nil || c.throttler.HasHeadroom()) && (!canThrottle || manifests.HasHeadroom())
}

// IsEncrypted implements source.Inspector.
func (c *Catalog) IsEncrypted(ctx context.Context, name string) (bool, error) {
	if err := checkTitleName(name); err != nil || sealed.IsEncryptedName(name) {
		return err == nil, err
	}
	head, err := objectstore.ReadBytes(ctx, c.store, objectstore.Object{Name: name}, 0, int64(len(objectstore.AgeMagic)))
	return string(head) == objectstore.AgeMagic, err
}

// FindEndChunks implements source.ChunkInspector.
func (c *Catalog) FindEndChunks(ctx context.Context, name, revision string) ([]string, error) {
	if err := checkTitleName(name); err != nil || !sealed.IsManifestName(name) {
		return nil, err
	}
	object := objectstore.Object{Name: name, Revision: revision}
	opened, err := c.loadFile(ctx, object)
	if err := cmp.Or(err, sealed.CheckTitleRevision(ctx, c.store, object)); err != nil {
		return nil, err
	}
	names := opened.Content.(*sealed.ChunkedTitle).ListChunkObjects()
	return slices.Compact([]string{names[0], names[len(names)-1]}), nil
}

// CheckChunksExist implements source.ChunkInspector.
func (c *Catalog) CheckChunksExist(ctx context.Context, chunkNames []string) (err error) {
	for _, name := range chunkNames {
		if _, err = c.store.Stat(ctx, name); problem.GetCode(err) != problem.TitleNotFound {
			break
		}
	}
	return err
}

// OpenStamped implements source.Inspector.
func (c *Catalog) OpenStamped(ctx context.Context, name, revision string) (source.StampedFile, error) {
	if err := checkTitleName(name); err != nil || c.store.IsRemote() {
		return nil, err
	}
	object, err := objectstore.StatRevision(ctx, c.store, objectstore.Object{Name: name, Revision: revision})
	if err != nil || !object.HasStamp() {
		return nil, err
	}
	return stampedFile{c.newPlainFile(object), object}, nil
}

// stampedFile implements source.StampedFile.
type stampedFile struct {
	*file
	object objectstore.Object
}

func (f stampedFile) GetStamp() source.Stamp { return f.object.Stamp }

func (f stampedFile) ReadUncached(ctx context.Context, buffer []byte, offset int64) (int, error) {
	buffer = buffer[:min(int64(len(buffer)), max(f.Size()-offset, 0))]
	return len(buffer), cmp.Or(f.catalog.store.ReadRange(ctx, f.object, buffer, offset), ctx.Err())
}

func (f stampedFile) CheckStamp(ctx context.Context) error {
	_, err := objectstore.StatRevision(ctx, f.catalog.store, f.object)
	return err
}

// GetSidecarRevision implements source.Inspector.
func (c *Catalog) GetSidecarRevision(ctx context.Context, name string) (string, error) {
	if err := checkTitleName(name); err != nil {
		return "", err
	}
	// In a large directory the search takes over 1,000 look-ups, and a client can name any number of missing titles.
	if err := c.requireTitleInDirectory(ctx, name); err != nil {
		return "", err
	}
	sidecars, err := c.findSidecars(ctx, name)
	if err == nil && len(sidecars) == 0 {
		err = c.requireTitleInDirectory(ctx, name)
	}
	if err != nil || len(sidecars) == 0 {
		return "", err
	}
	revisions := make([][2]string, min(len(sidecars), maxSidecarCount))
	isArchived := make([]bool, len(revisions))
	var group errgroup.Group
	group.SetLimit(parallelSidecarStats)
	for offset, sidecar := range sidecars[:len(revisions)] {
		group.Go(func() (err error) {
			if revisions[offset][0] = sidecar.Name; sidecar.Err != nil {
				return nil
			}
			revisions[offset][1], isArchived[offset], err = c.readExactRevision(ctx, path.Join(path.Dir(name), sidecar.Name))
			if isFaultOfSidecar(err) { // Its empty token hides no change of the others.
				return ctx.Err()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return "", err
	}
	revision := fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%q", revisions)))
	if slices.Contains(isArchived, true) {
		revision += source.ArchivedSidecarsSeparator + fmt.Sprintf("%.4x", sha256.Sum256(fmt.Append(nil, isArchived)))
	}
	return revision, nil
}

// requireTitleInDirectory fails if the source is a directory that lacks title name. That can be a mount point without its disk.
func (c *Catalog) requireTitleInDirectory(ctx context.Context, name string) error {
	if c.sourceDirectory != nil {
		if _, err := c.store.Stat(ctx, name); problem.GetCode(err) == problem.TitleNotFound {
			return problem.Errorf(problem.SourceUnavailable, "%q is missing, so its subtitle files are unknown", name)
		}
	}
	return nil
}

// readExactRevision returns a token for the content of a sidecar, which is empty after an error.
func (c *Catalog) readExactRevision(ctx context.Context, name string) (revision string, isArchived bool, _ error) {
	if c.store.IsRemote() {
		object, _, err := c.store.ReadHead(ctx, name, 1)
		if isArchived = problem.GetCode(err) == problem.SourceArchived; isFaultOfSidecar(err) {
			object, err = c.store.Stat(ctx, name)
		}
		return object.Revision, isArchived, err
	}
	object, err := c.store.Stat(ctx, name)
	if err != nil || object.Size > maxSidecarBytes {
		return object.Revision, false, err
	}
	data, err := objectstore.ReadBytes(ctx, c.store, object, 0, object.Size)
	if err != nil {
		return "", false, err
	}
	return fmt.Sprintf("%x", sha256.Sum256(data)), false, nil
}
