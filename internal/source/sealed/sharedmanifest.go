package sealed

import (
	"context"
	"crypto/sha256"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/source/objectstore"
)

const ownedManifestCacheBytes = 16 << 20

func newManifestCache() *otter.Cache[objectstore.Object, []byte] {
	return otter.Must(&otter.Options[objectstore.Object, []byte]{
		MaximumWeight: ownedManifestCacheBytes, ExpiryCalculator: otter.ExpiryWriting[objectstore.Object, []byte](digestLifetime),
		Weigher: func(_ objectstore.Object, stored []byte) uint32 {
			return uint32(len(stored) + digestEntryOverheadBytes)
		},
	})
}

// getManifest returns the age file of one revision of a manifest. Its callers share one read, which ctx does not cancel.
func (h *SliceHolder) getManifest(ctx context.Context, object objectstore.Object) ([]byte, error) {
	return h.manifests.Get(context.WithoutCancel(ctx), object, otter.LoaderFunc[objectstore.Object, []byte](
		func(ctx context.Context, object objectstore.Object) ([]byte, error) {
			file, err := readManifestRevision(ctx, h.store, object)
			return file.stored, err
		}))
}

func readManifestRevision(ctx context.Context, store objectstore.Store, object objectstore.Object) (ManifestFile, error) {
	file, err := ReadManifestFile(ctx, store, object.Name)
	return file, objectstore.CheckRevision(object, file.Object, err)
}

// OpenTitle opens the manifest with the name and revision of object, or fails as objectstore.CheckRevision does. Nearly
// every claim is the first of its title on its worker, so it asks the manifest's owner, which answers sooner than S3.
func (r *GCMReader) OpenTitle(ctx context.Context, object objectstore.Object) (*ChunkedTitle, error) {
	store, identities := r.holder.store, r.holder.identities
	if r.peers != nil && store.IsRemote() && len(identities) > 0 {
		file, err := r.fetchSharedManifest(ctx, object)
		if err != nil {
			return nil, err
		}
		// It fails if the owner read the manifest before a key rotation.
		if title, err := file.OpenTitle(ctx, store, identities, r); err == nil {
			return title, nil
		}
	}
	file, err := readManifestRevision(ctx, store, object)
	if err != nil {
		return nil, err
	}
	return file.OpenTitle(ctx, store, identities, r)
}

func (r *GCMReader) fetchSharedManifest(ctx context.Context, object objectstore.Object) (ManifestFile, error) {
	identity, file := r.holder.identities[0], ManifestFile{Object: object}
	request := identity.sealMessage(ownerRequest{Manifest: &object}, nil)
	response, _ := r.peers.AskOwner(ctx, sha256.Sum256([]byte(object.Name+object.Revision)), request)
	var err error
	if !identity.openMessage(&file.stored, response, request) {
		file.stored, err = r.holder.getManifest(ctx, object)
	}
	file.Object.Size = int64(len(file.stored))
	return file, err
}
