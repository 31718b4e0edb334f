package sealed

import (
	"context"
	"errors"
	"fmt"

	"github.com/dimora/playhead/internal/source/objectstore"
)

// firstHeaderReadBytes holds an age header with one X25519 recipient.
const firstHeaderReadBytes = 256

// OutlineChunk describes the chunk in object from its header and its tag. It authenticates
// no ciphertext, and leaves the Name, and the Key and AssociatedData of a GCM chunk, to the caller.
func OutlineChunk(
	ctx context.Context, store objectstore.Store, object objectstore.Object, identities []Identity,
) (*Chunk, error) {
	head, err := objectstore.ReadBytes(ctx, store, object, 0, min(object.Size, firstHeaderReadBytes))
	if err != nil {
		return nil, err
	}
	file, err := openAgeHeader(ctx, objectstore.HeadReader{Head: head, Rest: store}, object, identities, firstHeaderReadBytes)
	var chunk *Chunk
	if errors.Is(err, ErrNotEncrypted) {
		if chunk, err = newGCMChunk(object); err == nil {
			chunk.Nonce = head[:gcmNonceBytes]
		}
	} else if err == nil {
		chunk = &file.chunk
	}
	if err != nil {
		return nil, err
	}
	chunk.Tag, err = readTag(ctx, store, object)
	return chunk, err
}

// OutlineListedChunk is OutlineChunk for a GCM chunk, without a read. The revision of object must be an ETag.
func OutlineListedChunk(object objectstore.Object) (*Chunk, error) {
	chunk, err := newGCMChunk(object)
	if err == nil {
		chunk.ETag = object.Revision
	}
	return chunk, err
}

func newGCMChunk(object objectstore.Object) (*Chunk, error) {
	chunk := &Chunk{Cipher: CipherGCM, Size: object.Size - gcmNonceBytes - tagBytes, StoredSize: object.Size}
	if chunk.Size < 1 || chunk.Size > MaxGCMChunkBytes {
		return nil, fmt.Errorf("%q is not an age file, and its %d bytes are not an AES-256-GCM chunk of 1 to %d plaintext bytes",
			object.Name, object.Size, MaxGCMChunkBytes)
	}
	return chunk, nil
}
