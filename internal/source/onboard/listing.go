package onboard

import (
	"context"
	"path"

	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// listing is the content of one directory.
type listing struct {
	chunkByName    map[string]objectstore.Object
	subdirectories []string
	// errorByPath holds the entries that cannot be inspected.
	errorByPath map[string]error
}

func (c *Config) isChunkName(baseName string) bool {
	isMatch, _ := path.Match(c.ChunkPattern, baseName)
	return isMatch && !sealed.IsManifestName(baseName)
}

func (c *Config) listDirectory(
	ctx context.Context, traversal *objectstore.Traversal, directory string, stopsAtFirstChunk bool,
) (listing, error) {
	result := listing{chunkByName: map[string]objectstore.Object{}, errorByPath: map[string]error{}}
	for entry, err := range traversal.ListDirectory(ctx, directory) {
		if err != nil {
			return listing{}, err
		}
		switch name := path.Join(directory, entry.Name); {
		case entry.Err != nil:
			result.errorByPath[name] = entry.Err
		case entry.IsDirectory():
			result.subdirectories = append(result.subdirectories, name)
		}
		if !entry.IsDirectory() && c.isChunkName(entry.Name) {
			result.chunkByName[entry.Name] = objectstore.Object{
				Name: path.Join(directory, entry.Name), Size: entry.Size, Revision: entry.Revision,
			}
			if stopsAtFirstChunk {
				break
			}
		}
	}
	return result, nil
}

// reportUnreadableEntries fails each entry that could be or hold a title of this partition.
func (c *Config) reportUnreadableEntries(listing listing) {
	for name, err := range listing.errorByPath {
		if _, mayOwnDescendants := c.Partition.locate(name); mayOwnDescendants {
			c.OnTitle(name, Failed, err)
		}
	}
}
