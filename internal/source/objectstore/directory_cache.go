package objectstore

import (
	"path"
	"syscall"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/source"
)

const (
	maxCachedNames = 200_000
	// changeTimeResolution is the age below which a directory can change again and keep its change time.
	changeTimeResolution = 2 * time.Second
)

type listingKey struct {
	directory string
	stamp     source.Stamp
}

// listing is the result of sourceRoot.readSortedNames.
type listing struct {
	names      []dirent
	isComplete bool
}

func newListingCache() *otter.Cache[listingKey, listing] {
	return otter.Must(&otter.Options[listingKey, listing]{
		MaximumWeight: maxCachedNames, Weigher: func(_ listingKey, cached listing) uint32 { return uint32(1 + len(cached.names)) },
	})
}

// loadListing reads a directory only if it has changed, because each start of a title looks for its sidecars.
func (s *directoryStore) loadListing(root sourceRoot, directory string) (loaded listing, err error) {
	key := listingKey{directory: directory}
	isCacheable := false
	if info, err := root.Stat(path.Clean(directory)); err == nil {
		status := info.Sys().(*syscall.Stat_t)
		key.stamp = source.Stamp{Inode: status.Ino, ChangeTime: status.Ctim.Nano()}
		isCacheable = time.Since(time.Unix(status.Ctim.Unix())) > changeTimeResolution
	}
	if cached, isCached := s.listings.GetIfPresent(key); isCached {
		return cached, nil
	}
	if loaded.names, loaded.isComplete, err = root.readSortedNames(directory); err == nil && isCacheable {
		s.listings.Set(key, loaded)
	}
	return loaded, err
}
