package onboard

import (
	"bytes"
	"context"
	"errors"
	"path"
	"regexp"
	"slices"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

var digitRunPattern = regexp.MustCompile(`\d+`)

// readChunks returns the manifest replaced, if it exists, and the chunks that it lists.
func (c *Config) readChunks(ctx context.Context, replaced objectstore.Object) (sealed.ManifestFile, []*sealed.Chunk, error) {
	if replaced.Revision == "" {
		return sealed.ManifestFile{}, nil, nil
	}
	manifest, err := sealed.ReadManifestFile(ctx, c.Writer.Store, replaced.Name)
	if err := objectstore.CheckRevision(replaced, manifest.StoredObject, err); err != nil {
		return manifest, nil, err
	}
	title, err := manifest.OpenTitle(ctx, c.Archive, c.ManifestIdentities, nil)
	if err != nil {
		return manifest, nil, err
	}
	return manifest, title.GetChunks(), nil
}

// keepManifest ends a title whose manifest describes its chunks. A new manifest would discard its index and its segments.
func (c *Config) keepManifest(ctx context.Context, directory string, manifest sealed.ManifestFile) error {
	isRewritten, err := c.Writer.EnsureRecipients(ctx, manifest, c.ManifestIdentities)
	if err == nil && isRewritten {
		c.OnTitle(directory, Written, nil)
	} else if err == nil {
		c.OnTitle(directory, Skipped, nil)
	}
	return err
}

// needsRepair reports whether a manifest has a wrong key, or was written during a copy. Any other defect is an error.
func (c *Config) needsRepair(ctx context.Context, directory string, replaced objectstore.Object, listing listing) (bool, error) {
	_, chunks, err := c.readChunks(ctx, replaced)
	if err != nil {
		return false, err
	}
	hasGrown := func(chunk *sealed.Chunk) bool {
		listed := listing.chunkByName[path.Base(chunk.Name)]
		return listed.Name == path.Join(path.Dir(directory), chunk.Name) && listed.Size > chunk.StoredSize
	}
	if slices.ContainsFunc(chunks, hasGrown) || lacksListedChunks(directory, chunks, listing) {
		return true, nil
	}
	for _, index := range listZeroedChunks(chunks) {
		err := sealed.CheckChunk(ctx, c.Archive, replaced.Name, chunks, index)
		if (errors.Is(err, sealed.ErrAuthentication) || problem.GetCode(err) == problem.WrongKey) && len(listing.chunkByName) > 0 {
			return true, nil
		} else if err != nil {
			return false, err
		}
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

// lacksListedChunks reports whether chunks are a proper subset of those in listing, apart from files after a remainder.
func lacksListedChunks(directory string, chunks []*sealed.Chunk, listing listing) bool {
	hasOtherSize := func(chunk *sealed.Chunk) bool { return chunk.Size != chunks[0].Size }
	endsWithRemainder := len(chunks) > 2 && slices.IndexFunc(chunks, hasOtherSize) == len(chunks)-1
	isFromOtherWriter := func(chunk *sealed.Chunk) bool {
		return sealed.IsWrittenChunk(chunk.Name) ||
			listing.chunkByName[path.Base(chunk.Name)].Name != path.Join(path.Dir(directory), chunk.Name)
	}
	// A file whose name differs in more than its digits, such as a poster, is not a chunk of this title.
	firstName := path.Base(chunks[0].Name)
	pattern, listedCount := digitRunPattern.ReplaceAllString(firstName, "0"), 0
	hasEarlierChunk := false
	for name := range listing.chunkByName {
		if digitRunPattern.ReplaceAllString(name, "0") == pattern {
			hasEarlierChunk = hasEarlierChunk || len(name) <= len(firstName) && name < firstName
			listedCount++
		}
	}
	return listedCount > len(chunks) && (hasEarlierChunk || !endsWithRemainder) && !slices.ContainsFunc(chunks, isFromOtherWriter)
}

// findOtherKey returns the first index at which GetKeys has another AES key than chunks, or -1.
func (c *Config) findOtherKey(ctx context.Context, directory string, chunks []*sealed.Chunk) int {
	if chunks[0].Cipher != sealed.CipherGCM {
		return -1
	}
	keys, _ := c.GetKeys(ctx, directory) // A run that repairs some titles need not have the keys of the others.
	for index, chunk := range chunks {
		if key, err := keys.selectAESKey(index, len(chunks)); err == nil && !bytes.Equal(chunk.Key, key) {
			return index
		}
	}
	return -1
}
