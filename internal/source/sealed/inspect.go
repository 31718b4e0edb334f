package sealed

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/source/objectstore"
)

// verifyBlockBytes is the read size with which an existing age chunk is verified.
const verifyBlockBytes = 128 * AgeUnitBytes

// Inspector describes chunks that an archive already has, without changing them.
// A chunk is an age file, or a 12-byte nonce, AES-256-GCM ciphertext and its tag.
type Inspector struct {
	Store      objectstore.Store
	Identities []Identity
	// GCMKeys holds one key for all chunks, one for each chunk, or any other set.
	GCMKeys [][]byte
	// OnChunkVerified is called concurrently, once for each chunk.
	OnChunkVerified func()
}

// ParseGCMKey parses an AES-256 key in hexadecimal or base64.
func ParseGCMKey(line string) ([]byte, error) {
	for _, decode := range []func(string) ([]byte, error){hex.DecodeString, base64.StdEncoding.DecodeString} {
		if key, err := decode(line); err == nil && len(key) == gcmKeyBytes {
			return key, nil
		}
	}
	return nil, fmt.Errorf("expected a key of %d bytes in hexadecimal or base64", gcmKeyBytes)
}

// DescribeChunks reads and authenticates every byte of the chunks, whose names are relative to the manifest.
func (i Inspector) DescribeChunks(ctx context.Context, manifestName string, names []string) ([]*Chunk, error) {
	chunks := make([]*Chunk, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelChunks)
	for index, name := range names {
		group.Go(func() error {
			chunk, err := i.describeChunk(ctx, resolveChunkName(manifestName, name), index)
			if err != nil {
				return fmt.Errorf("chunk %d: %w", index, err)
			}
			chunk.Name, chunks[index] = name, chunk
			i.OnChunkVerified()
			return nil
		})
	}
	return chunks, group.Wait()
}

func (i Inspector) describeChunk(ctx context.Context, name string, index int) (*Chunk, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	object, err := i.Store.Stat(ctx, name)
	if err != nil {
		return nil, err
	}
	file, err := OpenAgeFile(ctx, i.Store, object, i.Identities)
	if errors.Is(err, ErrNotEncrypted) {
		return i.describeGCMChunk(ctx, object, index)
	}
	for offset := int64(0); err == nil && offset < file.Size(); offset += verifyBlockBytes {
		_, err = file.LoadBlocks(ctx, file.LocateExtent(offset).LocatePiece(offset, verifyBlockBytes))
	}
	if err != nil {
		return nil, err
	}
	file.chunk.Tag, err = readTag(ctx, i.Store, object)
	return &file.chunk, err
}

func (i Inspector) describeGCMChunk(ctx context.Context, object objectstore.Object, index int) (*Chunk, error) {
	chunk, err := newGCMChunk(object)
	if err != nil {
		return nil, err
	}
	stored, err := objectstore.ReadBytes(ctx, i.Store, object, 0, object.Size)
	if err != nil {
		return nil, err
	}
	chunk.Nonce, chunk.Tag = slices.Clone(stored[:gcmNonceBytes]), slices.Clone(stored[len(stored)-tagBytes:])
	for attempt := range i.GCMKeys {
		chunk.Key = i.GCMKeys[(index+attempt)%len(i.GCMKeys)]
		if err := chunk.authenticateGCM(slices.Clone(stored[gcmNonceBytes:])); err == nil {
			return chunk, nil
		}
	}
	return nil, fmt.Errorf("%q is not an age file, and none of the %d keys given with --aes-keys authenticates it",
		object.Name, len(i.GCMKeys))
}
