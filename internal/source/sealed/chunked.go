package sealed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// ChunkedTitle is the blockcache.Content of a manifest and its chunks. Reads of
// chunks need no pinned revision: only the object that the manifest describes
// passes authentication.
type ChunkedTitle struct {
	// Identity is the key that opened the manifest.
	Identity Identity

	store          objectstore.Store
	manifestObject objectstore.Object
	chunks         []*Chunk
	// endOffsets holds the plaintext offset at which each chunk ends.
	endOffsets []int64
	gcm        *GCMReader
	// refusals holds the diagnoses of refuseChunk, by refusalKey.
	refusals sync.Map
	ledger   digestLedger
}

// OpenTitle decrypts the manifest, whose chunks are in store. It reads no chunk.
// Only ChunkedTitle.LoadBlocks needs gcm.
func (f ManifestFile) OpenTitle(
	ctx context.Context, store objectstore.Store, identities []Identity, gcm *GCMReader,
) (*ChunkedTitle, error) {
	text, identity, err := f.decrypt(ctx, identities)
	if err != nil {
		return nil, err
	}
	manifest, err := parseManifest(text)
	if err != nil {
		return nil, problem.Errorf(problem.SourceDamaged, "manifest %q is invalid: %w", f.Object.Name, err)
	}
	title := &ChunkedTitle{
		Identity: identity, store: store, manifestObject: f.Object, chunks: manifest.Chunks, gcm: gcm,
	}
	var endOffset int64
	for _, chunk := range title.chunks {
		endOffset += chunk.Size
		title.endOffsets = append(title.endOffsets, endOffset)
	}
	return title, nil
}

// GetManifestBytes returns the size of the stored manifest.
func (t *ChunkedTitle) GetManifestBytes() int64 { return t.manifestObject.Size }

// Size implements blockcache.Content.
func (t *ChunkedTitle) Size() int64 { return t.endOffsets[len(t.endOffsets)-1] }

// LocateExtent implements blockcache.Content. An extent is an age chunk, or a slice of a GCM chunk.
func (t *ChunkedTitle) LocateExtent(offset int64) source.Range {
	index, extent := t.locateChunk(offset)
	if chunk := t.chunks[index]; chunk.Cipher == CipherGCM {
		return extent.LocatePiece(offset, chunk.computeSliceBytes())
	}
	return extent
}

// LocateChunk implements blockcache.ChunkedContent.
func (t *ChunkedTitle) LocateChunk(offset int64) source.Range {
	_, extent := t.locateChunk(offset)
	return extent
}

// LoadBlocks implements blockcache.Content.
func (t *ChunkedTitle) LoadBlocks(ctx context.Context, blocks source.Range) (plaintext []byte, err error) {
	index, extent := t.locateChunk(blocks.Start)
	if err := t.findRefusal(ctx, index); err != nil {
		return nil, err
	}
	withinChunk := source.Range{Start: blocks.Start - extent.Start, End: blocks.End - extent.Start}
	chunk := *t.chunks[index]
	if chunk.Name = t.getObjectName(index); chunk.Cipher == CipherGCM {
		plaintext, err = t.gcm.readBlocks(ctx, t, index, &chunk, withinChunk)
	} else {
		plaintext, err = chunk.readAgeUnits(ctx, t.store, chunk.getObject(), withinChunk)
	}
	if err == nil || errors.Is(err, ErrRecordUnavailable) {
		return plaintext, err
	}
	err = t.explainFailure(ctx, index, err)
	if chunk.Cipher == CipherAge && problem.GetCode(err) == problem.SourceDamaged && !errors.Is(err, errMissingChunk) {
		err = source.MarkBlockDamage(err)
	}
	return nil, err
}

func (t *ChunkedTitle) locateChunk(offset int64) (index int, extent source.Range) {
	index, _ = slices.BinarySearch(t.endOffsets, offset+1)
	return index, source.Range{Start: t.endOffsets[index] - t.chunks[index].Size, End: t.endOffsets[index]}
}

func (t *ChunkedTitle) getObjectName(index int) string {
	return resolveChunkName(t.manifestObject.Name, t.chunks[index].Name)
}

var errMissingChunk = errors.New("is missing")

// explainFailure returns the error for a read of chunk index that failed with cause.
func (t *ChunkedTitle) explainFailure(ctx context.Context, index int, cause error) error {
	chunk, etagErr := t.chunks[index], cause
	if chunk.ETag != "" && errors.Is(cause, ErrAuthentication) {
		_, etagErr = objectstore.StatRevision(ctx, t.store, objectstore.Object{Name: t.getObjectName(index), Revision: chunk.ETag})
	}
	if chunk.hasChangedETag(etagErr) {
		return t.refuseChunk(ctx, index, cause)
	}
	return t.diagnoseFailure(ctx, index, cause)
}

func (t *ChunkedTitle) diagnoseFailure(ctx context.Context, index int, cause error) error {
	if err := CheckTitleRevision(ctx, t.store, t.manifestObject); err != nil {
		return err
	}
	defect, err := t.findDefect(ctx, index, cause)
	if errors.Is(err, errMissingChunk) {
		return problem.Errorf(problem.SourceDamaged, "chunk %d (%q) %w", index, t.getObjectName(index), err)
	} else if err != nil {
		return err
	}
	return problem.Errorf(problem.SourceDamaged, "chunk %d (%q) %s", index, t.getObjectName(index), defect)
}

// findDefect describes how the stored chunk index differs from the manifest. It fails with errMissingChunk, or
// with cause if it finds no difference.
func (t *ChunkedTitle) findDefect(ctx context.Context, index int, cause error) (string, error) {
	store, expected := t.store, t.chunks[index]
	object, err := store.Stat(ctx, t.getObjectName(index))
	if problem.GetCode(err) == problem.TitleNotFound {
		return "", errMissingChunk
	} else if err != nil {
		return "", err
	}
	tag, err := readTag(ctx, store, object)
	if err != nil {
		return "", err
	}
	// In the usual layouts the nonce is in the header, where it survives truncation.
	head, err := objectstore.ReadBytes(ctx, store, object, 0, min(object.Size, maxHeaderBytes))
	if err != nil {
		return "", err
	}
	headerBytes := expected.computeHeaderBytes()
	hasForeignHeader := headerBytes > 0 && object.Size >= headerBytes && !bytes.Contains(head, expected.Nonce)
	describesObject := func(chunk *Chunk) bool {
		return chunk.ETag == object.Revision || chunk.ETag == "" && bytes.Equal(chunk.Tag, tag)
	}
	isExpectedObject, actualIndex := describesObject(expected), slices.IndexFunc(t.chunks, describesObject)
	switch {
	case !isExpectedObject && actualIndex >= 0:
		return fmt.Sprintf("is swapped: it holds chunk %d (%q)", actualIndex, t.getObjectName(actualIndex)), nil
	case !isExpectedObject && hasForeignHeader:
		return "is foreign: it is not a chunk of this title", nil
	case object.Size < expected.StoredSize:
		return fmt.Sprintf("is truncated: it has %d bytes, expected %d", object.Size, expected.StoredSize), nil
	case !isExpectedObject && (expected.hasChangedETag(cause) || expected.ETag != "" && errors.Is(cause, ErrAuthentication)):
		return "is damaged or foreign: its ETag has changed, and no recorded tag matches it. " +
			"After a copy of the archive, run playhead onboard --force", nil
	case errors.Is(cause, ErrAuthentication):
		return "is damaged, or has other associated data: " + cause.Error(),
			checkTitleKey(ctx, store, t.manifestObject.Name, t.chunks, index)
	}
	return "", cause
}

func readTag(ctx context.Context, store objectstore.Store, object objectstore.Object) ([]byte, error) {
	length := min(object.Size, tagBytes)
	return objectstore.ReadBytes(ctx, store, object, object.Size-length, length)
}
