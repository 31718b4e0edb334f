package onboard

import (
	"bytes"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// readChunks returns the chunks that the manifest replaced lists.
func (c *Config) readChunks(ctx context.Context, replaced objectstore.Object) ([]*sealed.Chunk, error) {
	manifest, err := sealed.ReadManifestFile(ctx, c.Writer.Store, replaced.Name)
	if err := objectstore.CheckRevision(replaced, manifest.StoredObject, err); err != nil {
		return nil, err
	}
	title, err := manifest.OpenTitle(ctx, c.Archive, c.ManifestIdentities, nil)
	if err != nil {
		return nil, err
	}
	return title.GetChunks(), nil
}

// needsRepair reports whether a manifest has a wrong key, or a chunk that was still being copied. Any other defect is an error.
func (c *Config) needsRepair(ctx context.Context, directory string, replaced objectstore.Object, listing listing) (bool, error) {
	chunks, err := c.readChunks(ctx, replaced)
	if err != nil {
		return false, err
	}
	hasGrown := func(chunk *sealed.Chunk) bool {
		listed := listing.chunkByName[path.Base(chunk.Name)]
		return listed.Name == path.Join(path.Dir(directory), chunk.Name) && listed.Size > chunk.StoredSize
	}
	if slices.ContainsFunc(chunks, hasGrown) {
		return true, nil
	}
	if index := c.findOtherKey(ctx, directory, chunks); index >= 0 {
		if err = sealed.CheckChunk(ctx, c.Archive, replaced.Name, chunks, index); errors.Is(err, sealed.ErrAuthentication) {
			return true, nil
		}
	}
	if err == nil {
		err = sealed.CheckChunk(ctx, c.Archive, replaced.Name, chunks, len(chunks)-1)
	}
	if problem.GetCode(err) == problem.WrongKey && len(listing.chunkByName) > 0 {
		return true, nil
	}
	return false, err
}

// findOtherKey returns the first index at which GetKeys has another key than a title with one key for each chunk, or -1.
func (c *Config) findOtherKey(ctx context.Context, directory string, chunks []*sealed.Chunk) int {
	if chunks[0].Cipher != sealed.CipherGCM || bytes.Equal(chunks[0].Key, chunks[len(chunks)-1].Key) {
		return -1
	}
	// A run that repairs some titles need not have the keys of the others.
	if keys, _ := c.GetKeys(ctx, directory); len(keys.AESKeys) == len(chunks) {
		for index, chunk := range chunks {
			if !bytes.Equal(chunk.Key, keys.AESKeys[index]) {
				return index
			}
		}
	}
	return -1
}
