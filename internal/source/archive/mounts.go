package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

func (c *Catalog) listDirectories() []objectstore.DirectoryInspector {
	isRemote := func(directory objectstore.DirectoryInspector) bool { return directory == nil }
	return slices.DeleteFunc([]objectstore.DirectoryInspector{c.sourceDirectory, c.manifestDirectory}, isRemote)
}

// GetMountScope implements source.MountInspector.
func (c *Catalog) GetMountScope() string {
	directories := c.listDirectories()
	if len(directories) == 0 {
		return ""
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(directories[0].GetLocation())))
}

// FindMounts implements source.MountInspector.
func (c *Catalog) FindMounts(ctx context.Context, name string, chunkNames []string) (mounts []source.Mount, err error) {
	addMounts := func(directory objectstore.DirectoryInspector, name string) (exists bool) {
		if directory == nil {
			return true
		}
		found, findErr := directory.FindMounts(ctx, name)
		for _, mount := range found.Mounts {
			if !slices.Contains(mounts, mount) {
				mounts = append(mounts, mount)
			}
		}
		err = cmp.Or(err, findErr)
		return found.Exists
	}
	exists := addMounts(c.sourceDirectory, name)
	if chunkDirectory, isManifest := strings.CutSuffix(name, sealed.ManifestExtension); isManifest {
		if c.manifests != nil && (!exists || c.sourceDirectory == nil) {
			exists = addMounts(c.manifestDirectory, name) || exists
		}
		addMounts(c.sourceDirectory, chunkDirectory)
	}
	for _, chunkName := range chunkNames {
		exists = addMounts(c.sourceDirectory, chunkName) && exists
	}
	if err == nil && !exists {
		err = problem.Errorf(problem.SourceUnavailable, "a file of %q is missing", name)
	}
	return mounts, err
}

// CheckMounts implements source.MountInspector.
func (c *Catalog) CheckMounts(ctx context.Context, name string, mounts []source.Mount) error {
	if directories := c.listDirectories(); len(directories) > 0 {
		return directories[0].CheckMounts(ctx, name, mounts)
	}
	return nil
}

// CheckDirectory implements source.DirectoryInspector.
func (c *Catalog) CheckDirectory(ctx context.Context, directory string) error {
	if directory = strings.TrimSuffix(directory, "/"); directory != "" && !isVisiblePath(directory) {
		return nil
	}
	var emptinessErr error
	for _, inspector := range c.listDirectories() {
		if err := inspector.CheckDirectory(ctx, directory); !errors.Is(err, source.ErrEmptyDirectory) && err != nil {
			return err
		} else if err != nil && inspector == c.sourceDirectory {
			emptinessErr = err
		} else if err != nil {
			emptinessErr = cmp.Or(emptinessErr, fmt.Errorf("in --manifests, %w", err))
		}
	}
	return cmp.Or(c.checkBareMountPoint(ctx, directory), emptinessErr)
}

// checkBareMountPoint fails if the look-up of a title would: of one in the root, or of the one whose chunks directory holds.
func (c *Catalog) checkBareMountPoint(ctx context.Context, directory string) error {
	if c.sourceDirectory != nil && directory == "" {
		if _, err := c.store.Stat(ctx, ".absent"); problem.GetCode(err) == problem.SourceUnavailable {
			return err
		}
	}
	if c.manifestDirectory == nil || directory == "" {
		return nil
	}
	manifestName := directory + sealed.ManifestExtension
	if _, err := c.manifests.Stat(ctx, manifestName); problem.GetCode(err) == problem.SourceUnavailable {
		if c.mayHoldChunks(ctx, directory) {
			return err
		}
	}
	return nil
}

// mayHoldChunks reports whether directory is unreadable, has a chunk of seal, or lists nothing and has a file named like a chunk.
func (c *Catalog) mayHoldChunks(ctx context.Context, directory string) (hasChunkName bool) {
	for entry, err := range c.store.ListDirectory(ctx, directory, objectstore.Entry{}) {
		if err != nil || sealed.IsWrittenChunk(entry.Name) {
			return true
		}
		stem := otherExtensionPattern.ReplaceAllString(trimAgeExtension(entry.Name), "")
		hasChunkName = hasChunkName || chunkNamePattern.MatchString(stem)
	}
	for _, err := range c.ListDirectory(ctx, directory) {
		return err != nil
	}
	return hasChunkName
}
