// Package onboard writes the manifests of all chunked titles in an archive, from listings and small range reads.
package onboard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// parallelChunks is the number of chunks of one title that are read at a time.
const parallelChunks = 4

// Outcome is what happened to one title.
type Outcome int

// The outcomes.
const (
	Written Outcome = iota
	// Skipped means that the title already had a manifest, which under Config.ShouldReplace is still right.
	Skipped
	Failed
)

// Config configures Run.
type Config struct {
	Archive objectstore.Store
	// ExcludedPatterns is that of objectstore.NewTraversal.
	ExcludedPatterns []string
	// Writer stores the manifest of directory NAME as NAME.playhead.
	Writer sealed.Writer
	// HasSeparateManifests means that Writer has another store than Archive, whose own manifests take precedence.
	HasSeparateManifests bool
	// ChunkPattern is a path.Match pattern. A directory with files that match it is a title.
	ChunkPattern string
	// GetKeys returns the keys of the title in directory. It is called concurrently.
	GetKeys        func(ctx context.Context, directory string) (Keys, error)
	AssociatedData Template
	// AssumesComplete accepts titles whose chunks do not show that the first and the last are present.
	AssumesComplete bool
	// ChecksAllKeys checks existing manifests, which ManifestIdentities open, and replaces
	// those with a wrong key or with a chunk that was still being copied.
	ChecksAllKeys      bool
	ManifestIdentities []sealed.Identity
	// IsPortable identifies GCM chunks in S3 by their tags instead of their ETags, so that the manifests survive any copy of
	// the archive and do not trust the server. It is off because it costs two requests for each chunk. Turn it on for a small
	// archive, or before a move: see journal/source-chunk-manifest.md.
	IsPortable bool
	Partition  Partition
	// ShouldReplace replaces each manifest that no longer describes its chunks. The others keep their versions.
	ShouldReplace bool
	// AreRecipientsExplicit is that of sealed.Writer.CheckRecipientsKept.
	AreRecipientsExplicit bool
	// Parallelism is the number of directories in progress, at least 1.
	Parallelism int
	// OnTitle is called concurrently. err is set if outcome is Failed.
	OnTitle func(directory string, outcome Outcome, err error)
}

// Run visits the whole archive. A title that fails does not stop it.
func Run(ctx context.Context, config Config) error {
	if _, err := path.Match(config.ChunkPattern, ""); err != nil {
		return fmt.Errorf("chunk pattern %q: %w", config.ChunkPattern, err)
	}
	traversal, err := objectstore.NewTraversal(config.Archive, config.ExcludedPatterns)
	if err != nil {
		return err
	}
	return objectstore.Walk(ctx, config.Parallelism, func(directory string) []string {
		subdirectories, err := config.onboardDirectory(ctx, traversal, directory)
		if err != nil && ctx.Err() == nil {
			config.OnTitle(directory, Failed, err)
		}
		return subdirectories
	})
}

func (c *Config) onboardDirectory(
	ctx context.Context, traversal *objectstore.Traversal, directory string,
) (subdirectories []string, err error) {
	isOwned, mayOwnDescendants := c.Partition.locate(directory)
	if !mayOwnDescendants {
		return nil, nil
	}
	var replaced objectstore.Object
	if directory != "" && isOwned {
		if replaced, err = objectstore.StatReplaced(ctx, c.Writer.Store, directory+sealed.ManifestExtension); err != nil {
			return nil, err
		}
	}
	isKept := replaced.Revision != "" && !c.ShouldReplace
	listing, err := c.listDirectory(ctx, traversal, directory, isKept && !c.ChecksAllKeys)
	if err != nil {
		return nil, err
	}
	isTitle := len(listing.chunkByName) > 0 && directory != ""
	if !isTitle {
		c.reportUnreadableEntries(listing)
		subdirectories = listing.subdirectories
	}
	if isKept && c.ChecksAllKeys {
		needsRepair, err := c.needsRepair(ctx, directory, replaced, listing)
		if err != nil {
			return subdirectories, err
		}
		isKept = !needsRepair
	}
	if isKept {
		c.OnTitle(directory, Skipped, nil)
	} else if isTitle && isOwned {
		err = c.onboardTitle(ctx, directory, replaced, listing)
	}
	return subdirectories, err
}

func (c *Config) onboardTitle(ctx context.Context, directory string, replaced objectstore.Object, listing listing) error {
	if isShadowed, err := c.hasArchiveManifest(ctx, directory); err != nil {
		return err
	} else if isShadowed && (c.ShouldReplace || replaced.Revision != "") {
		return fmt.Errorf("the source has its own %q, which takes precedence over --manifests: delete it first",
			directory+sealed.ManifestExtension)
	} else if isShadowed {
		c.OnTitle(directory, Skipped, nil)
		return nil
	}
	return c.writeManifest(ctx, directory, replaced, listing)
}

// hasArchiveManifest reports whether a manifest in the archive would hide a separate one of directory.
func (c *Config) hasArchiveManifest(ctx context.Context, directory string) (bool, error) {
	if !c.HasSeparateManifests {
		return false, nil
	}
	object, err := objectstore.StatReplaced(ctx, c.Archive, directory+sealed.ManifestExtension)
	return object.Revision != "", err
}

func (c *Config) writeManifest(ctx context.Context, directory string, replaced objectstore.Object, listing listing) error {
	for _, chunk := range listing.chunkByName {
		if err := listing.errorByPath[chunk.Name]; err != nil {
			return fmt.Errorf("chunk %q: %w", chunk.Name, err)
		}
	}
	if err := c.Writer.CheckRecipientsKept(ctx, replaced, c.ManifestIdentities, c.AreRecipientsExplicit); err != nil {
		return err
	}
	oldManifest, oldChunks, err := c.readChunks(ctx, replaced)
	if err != nil && !problem.GetCode(err).IsPermanent() {
		return err
	}
	hasETag := func(chunk *sealed.Chunk) bool { return chunk.ETag != "" }
	wasPortable := len(oldChunks) > 0 && !slices.ContainsFunc(oldChunks, hasETag)
	chunks, err := c.outlineChunks(ctx, directory, listing.chunkByName, c.IsPortable || wasPortable)
	if err != nil {
		return err
	}
	if err := c.checkChunks(ctx, replaced, oldChunks, chunks); err != nil {
		return err
	} else if slices.EqualFunc(oldChunks, chunks, (*sealed.Chunk).Equal) {
		return c.keepManifest(ctx, directory, oldManifest)
	}
	switch err = c.Writer.WriteManifest(ctx, replaced, chunks); {
	case err == nil:
		c.OnTitle(directory, Written, nil)
	case errors.Is(err, objectstore.ErrChanged) && replaced.Revision == "" && !c.ShouldReplace:
		if _, err = c.Writer.Store.Stat(ctx, replaced.Name); err == nil {
			c.OnTitle(directory, Skipped, nil)
		}
	}
	return err
}

func (c *Config) outlineChunks(
	ctx context.Context, directory string, objectByName map[string]objectstore.Object, isPortable bool,
) ([]*sealed.Chunk, error) {
	names := slices.Collect(maps.Keys(objectByName))
	if err := sealed.SortChunkNames(names); err != nil {
		return nil, err
	}
	keys, err := c.GetKeys(ctx, directory)
	if err != nil {
		return nil, err
	}
	chunks := make([]*sealed.Chunk, len(names))
	usesETags := false
	outlineChunk := func(ctx context.Context, index int) (err error) {
		var chunk *sealed.Chunk
		if object := objectByName[names[index]]; usesETags {
			chunk, err = sealed.OutlineListedChunk(object)
		} else {
			chunk, err = sealed.OutlineChunk(ctx, c.Archive, objectstore.Object{Name: object.Name, Size: object.Size}, keys.Identities)
		}
		if err != nil {
			return err
		}
		if chunk.Name, chunks[index] = path.Join(path.Base(directory), names[index]), chunk; chunk.Cipher == sealed.CipherGCM {
			chunk.AssociatedData = c.AssociatedData.expand(directory, names[index], index)
			chunk.Key, err = keys.selectAESKey(index, len(names))
		}
		return err
	}
	if err := outlineChunk(ctx, 0); err != nil {
		return nil, err
	}
	if first := objectByName[names[0]]; !isPortable && chunks[0].Cipher == sealed.CipherGCM && haveDistinctETags(objectByName) {
		current, err := c.Archive.Stat(ctx, first.Name)
		if err != nil {
			return nil, err
		}
		usesETags = current.Revision == first.Revision // Otherwise the server's listings have other ETags than its objects.
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelChunks)
	for index := 1; index < len(names); index++ {
		group.Go(func() error { return outlineChunk(groupContext, index) })
	}
	return chunks, group.Wait()
}

// haveDistinctETags reports whether the ETags can tell each chunk from the others. Some servers derive them from times or sizes.
func haveDistinctETags(objectByName map[string]objectstore.Object) bool {
	isUsed := map[string]bool{"": true}
	for _, object := range objectByName {
		if isUsed[object.Revision] {
			return false
		}
		isUsed[object.Revision] = true
	}
	return true
}
