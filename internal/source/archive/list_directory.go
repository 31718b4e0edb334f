package archive

import (
	"context"
	"iter"
	"strings"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// ListDirectory implements source.Catalog. It makes no request for each entry.
func (c *Catalog) ListDirectory(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if directory = strings.TrimSuffix(directory, "/"); directory != "" && !isVisiblePath(directory) {
			return
		}
		if err := c.visitListedNames(ctx, directory, func(name string) bool { return yield(name, nil) }); err != nil {
			yield("", err)
		}
	}
}

func (c *Catalog) visitListedNames(ctx context.Context, directory string, visitName func(string) (shouldContinue bool)) error {
	// A subdirectory holds chunks if it has a manifest, which can come later in the listing.
	var subdirectories []string
	hasManifest := manifestSet{}
	for entry, err := range c.store.ListDirectory(ctx, directory, objectstore.Entry{}) {
		switch name := joinEntryName(directory, entry); {
		case err != nil:
			return err
		case entry.IsDirectory() && isVisiblePath(name) && !hasManifest.coversDirectory(name):
			subdirectories = append(subdirectories, name)
		case !entry.IsDirectory() && isListedTitle(name, entry.Size):
			if hasManifest.addIfManifest(name); !visitName(name) {
				return nil
			}
		}
	}
	hasSeparateManifest := manifestSet{}
	if c.manifests != nil && len(subdirectories) > 0 {
		for entry, err := range c.manifests.ListDirectory(ctx, directory, objectstore.Entry{}) {
			if err != nil {
				return err
			}
			hasSeparateManifest.addIfManifest(joinEntryName(directory, entry))
		}
	}
	for _, name := range subdirectories {
		suffix := "/"
		if hasSeparateManifest.coversDirectory(name) {
			suffix = sealed.ManifestExtension
		}
		if !hasManifest.coversDirectory(name) && !visitName(name+suffix) {
			break
		}
	}
	return nil
}

// manifestSet holds hashes of names, because a directory can have millions.
type manifestSet map[uint64]bool

func (s manifestSet) addIfManifest(name string) {
	if sealed.IsManifestName(name) {
		s[segment.HashTitle(name)] = true
	}
}

func (s manifestSet) coversDirectory(name string) bool {
	return s[segment.HashTitle(name+sealed.ManifestExtension)]
}
