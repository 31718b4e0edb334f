package sealed

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// Chunks can share a key, so only its ETag binds a chunk without a tag in the manifest to its position. A copy of the
// archive can change that ETag. A digest record was made under the old one, and so binds the chunk as the tag would.

// refusalLifetime is how long a chunk with another ETag and no matching record is refused without a request.
const refusalLifetime = 5 * time.Second

// hasChangedETag reports whether err is the failure of a read that required the ETag of chunk.
func (c *Chunk) hasChangedETag(err error) bool {
	return c.ETag != "" && problem.GetCode(err) == problem.VersionGone
}

// requireDigests is loadDigests without its timeout, and also tries the title's other versions. An entry opens only for the same
// element of a manifest, so theirs prove as much as its own. It fails with missingErr if the chunk has no record.
func (r chunkRecords) requireDigests(ctx context.Context, missingErr error) (authenticChunk, error) {
	store, numbers := findDigestStore(ctx), []uint32{r.groupNumber, r.index}
	if store == nil {
		return authenticChunk{}, missingErr
	}
	for _, number := range numbers {
		record, err := store.ReadRecord(ctx, number)
		if authentic, isFound := r.findEntry(record); isFound || err != nil {
			authentic.storeID = store.GetID()
			return authentic, err
		}
	}
	for _, number := range numbers {
		records, err := store.ReadOtherRecords(ctx, number)
		if authentic, isFound := r.findEntryInAny(records); isFound {
			return authentic, nil
		} else if err != nil {
			return authenticChunk{}, err
		}
	}
	return authenticChunk{}, missingErr
}

// readNonce returns the nonce of chunk index, which has an ETag in the manifest.
func (t *ChunkedTitle) readNonce(ctx context.Context, index int) ([]byte, error) {
	chunk, name := t.chunks[index], t.getObjectName(index)
	nonce, cause := objectstore.ReadBytes(ctx, t.store, objectstore.Object{Name: name, Revision: chunk.ETag}, 0, gcmNonceBytes)
	if !chunk.hasChangedETag(cause) {
		return nonce, cause
	}
	recorded, err := t.locateRecords(index).requireDigests(ctx, cause)
	if err != nil {
		return nil, err
	}
	nonce, err = objectstore.ReadBytes(ctx, t.store, objectstore.Object{Name: name}, 0, gcmNonceBytes)
	if err == nil && !bytes.Equal(nonce, recorded.nonce) {
		return nil, cause
	}
	return nonce, err
}

// refusalKey keeps a refusal from readers that have other records.
type refusalKey struct {
	storeID any
	index   int
}

// findRefusal returns the recent diagnosis of chunk index, if its ETag has changed.
func (t *ChunkedTitle) findRefusal(ctx context.Context, index int) error {
	if diagnose, isKnown := t.refusals.Load(refusalKey{findDigestStoreID(ctx), index}); isKnown {
		return diagnose.(func() error)()
	}
	return nil
}

// refuseChunk shares one diagnosis among the reads of chunk index, whose ETag has changed.
func (t *ChunkedTitle) refuseChunk(ctx context.Context, index int, cause error) error {
	key := refusalKey{findDigestStoreID(ctx), index}
	diagnose, _ := t.refusals.LoadOrStore(key, sync.OnceValue(func() error {
		err, lifetime := t.diagnoseFailure(context.WithoutCancel(ctx), index, cause), refusalLifetime
		if problem.GetCode(err) != problem.SourceDamaged {
			lifetime = 0
		}
		time.AfterFunc(lifetime, func() { t.refusals.Delete(key) })
		return err
	}))
	return diagnose.(func() error)()
}
