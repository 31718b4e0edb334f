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

const (
	// parallelChunks is the number of chunks of one title that are read at a time.
	parallelChunks = 4
	// A title's smallest GCM chunk is read, to check the key, if it has at most 1/keyCheckDivisor of the title's bytes.
	keyCheckDivisor = 200
)

// Outcome is what happened to one title.
type Outcome int

// The outcomes.
const (
	Written Outcome = iota
	// WrittenUnchecked means that checking the title's AES key would have read too much of it.
	WrittenUnchecked
	// Skipped means that the title already had a manifest.
	Skipped
	Failed
)

// Config configures Run.
type Config struct {
	Archive objectstore.Store
	// Writer stores the manifest of directory NAME as NAME.playhead.
	Writer sealed.Writer
	// ChunkPattern is a path.Match pattern. A directory with files that match it is a title.
	ChunkPattern string
	// GetKeys returns the keys of the title in directory. It is called concurrently.
	GetKeys        func(ctx context.Context, directory string) (Keys, error)
	AssociatedData Template
	// AssumesComplete accepts titles whose chunks do not show that the first and the last are present.
	AssumesComplete bool
	// ChecksAllKeys reads one GCM chunk of each title, whatever its size. It also checks existing
	// manifests, which ManifestIdentities open, and replaces those with a wrong key.
	ChecksAllKeys      bool
	ManifestIdentities []sealed.Identity
	// IsPortable identifies GCM chunks in S3 by their tags instead of their ETags, so that the manifests survive any copy of
	// the archive and do not trust the server. It is off because it costs two requests for each chunk. Turn it on for a small
	// archive, or before a move: see journal/source-chunk-manifest.md.
	IsPortable    bool
	Partition     Partition
	ShouldReplace bool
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
	return objectstore.Walk(ctx, config.Parallelism, func(directory string) []string {
		subdirectories, err := config.onboardDirectory(ctx, directory)
		if err != nil && ctx.Err() == nil {
			config.OnTitle(directory, Failed, err)
		}
		return subdirectories
	})
}

func (c *Config) onboardDirectory(ctx context.Context, directory string) (subdirectories []string, _ error) {
	isOwned, mayOwnDescendants := c.Partition.locate(directory)
	if !mayOwnDescendants {
		return nil, nil
	}
	if directory != "" && isOwned && !c.ShouldReplace {
		if isKept, err := c.checkManifest(ctx, directory+sealed.ManifestExtension); err != nil {
			return nil, err
		} else if isKept {
			c.OnTitle(directory, Skipped, nil)
			return nil, nil
		}
	}
	objects, subdirectories, err := c.listDirectory(ctx, directory)
	if len(objects) == 0 || directory == "" {
		return subdirectories, err
	} else if !isOwned {
		return nil, nil
	}
	return nil, c.writeManifest(ctx, directory, objects)
}

// checkManifest reports whether the manifest exists and needs no replacement.
func (c *Config) checkManifest(ctx context.Context, name string) (isKept bool, _ error) {
	if _, err := c.Writer.Store.Stat(ctx, name); problem.GetCode(err) == problem.TitleNotFound {
		return false, nil
	} else if err != nil || !c.ChecksAllKeys {
		return true, err
	}
	manifest, err := sealed.ReadManifestFile(ctx, c.Writer.Store, name)
	if err != nil {
		return true, err
	}
	title, err := manifest.OpenTitle(ctx, c.Archive, c.ManifestIdentities, nil)
	if err != nil {
		return true, err
	}
	if err := title.CheckKeys(ctx); problem.GetCode(err) != problem.WrongKey {
		return true, err
	}
	return false, nil
}

func (c *Config) listDirectory(
	ctx context.Context, directory string,
) (objectByName map[string]objectstore.Object, subdirectories []string, _ error) {
	objectByName = map[string]objectstore.Object{}
	for entry, err := range c.Archive.ListDirectory(ctx, directory, objectstore.Entry{}) {
		switch isChunk, _ := path.Match(c.ChunkPattern, entry.Name); {
		case err != nil:
			return nil, nil, err
		case entry.IsHidden():
		case entry.IsDirectory():
			subdirectories = append(subdirectories, path.Join(directory, entry.Name))
		case isChunk && !sealed.IsManifestName(entry.Name):
			objectByName[entry.Name] = objectstore.Object{
				Name: path.Join(directory, entry.Name), Size: entry.Size, Revision: entry.Revision,
			}
		}
	}
	return objectByName, subdirectories, nil
}

func (c *Config) writeManifest(ctx context.Context, directory string, objectByName map[string]objectstore.Object) error {
	names := slices.Collect(maps.Keys(objectByName))
	if err := sealed.SortChunkNames(names); err != nil {
		return err
	}
	keys, err := c.GetKeys(ctx, directory)
	if err != nil {
		return err
	}
	chunks := make([]*sealed.Chunk, len(names))
	usesETags := false
	outlineChunk := func(ctx context.Context, index int) (err error) {
		var chunk *sealed.Chunk
		if object := objectByName[names[index]]; usesETags && object.Revision != "" {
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
		return err
	}
	if first := objectByName[names[0]]; !c.IsPortable && chunks[0].Cipher == sealed.CipherGCM && first.Revision != "" {
		current, err := c.Archive.Stat(ctx, first.Name)
		if err != nil {
			return err
		}
		usesETags = current.Revision == first.Revision // Otherwise the server's listings have other ETags than its objects.
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelChunks)
	for index := 1; index < len(names); index++ {
		group.Go(func() error { return outlineChunk(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	outcome, err := c.checkChunks(ctx, directory, chunks)
	if err == nil {
		err = c.Writer.WriteManifest(ctx, directory+sealed.ManifestExtension, chunks)
	}
	if err == nil {
		c.OnTitle(directory, outcome, nil)
	}
	return err
}

func (c *Config) checkChunks(ctx context.Context, directory string, chunks []*sealed.Chunk) (Outcome, error) {
	var titleBytes int64
	for _, chunk := range chunks {
		if titleBytes += chunk.Size; chunk.Cipher != chunks[0].Cipher {
			return Failed, errors.New("only some of the chunks are age files")
		}
	}
	if err := sealed.CheckChunkEnds(chunks); err != nil && !c.AssumesComplete {
		return Failed, fmt.Errorf("%w: if the title is complete, pass --assume-complete", err)
	}
	switch smallest := sealed.FindSmallestChunk(chunks); {
	case smallest.Cipher == sealed.CipherAge:
		return Written, nil // Each header has authenticated its key.
	case smallest.Size > titleBytes/keyCheckDivisor && !c.ChecksAllKeys:
		return WrittenUnchecked, nil
	default:
		return Written, sealed.CheckKeys(ctx, c.Archive, directory+sealed.ManifestExtension, chunks)
	}
}
