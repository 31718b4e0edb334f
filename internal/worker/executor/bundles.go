package executor

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/media/container/bundle"
	"github.com/dimora/playhead/internal/segment"
)

// packPages sets manifest.PageBundles, and returns the objects that hold pages. The index of a bundle
// follows from its content, so the manifests of one version share equal bundles, and never compete for a key.
func packPages(title segment.TitleVersion, manifest *segment.Manifest, pages [][]byte) map[segment.Key][]byte {
	bundles, bundleIndexes := bundle.Pack(pages)
	objects, indexes := map[segment.Key][]byte{}, make([]uint32, len(bundles))
	for number, data := range bundles {
		hash := xxhash.NewWithSeed(uint64(title.Version)) // A collision supersedes the version, and must not recur in the next.
		_, _ = hash.Write(data)
		indexes[number] = segment.FirstBundleIndex | uint32(hash.Sum64())
		objects[title.Key(segment.TrackSourceIndex, indexes[number])] = data
	}
	manifest.PageBundles = make([]uint32, len(pages))
	for page, number := range bundleIndexes {
		manifest.PageBundles[page] = indexes[number]
	}
	return objects
}

// repackPages returns the objects that hold pages under the keys of their stored manifest.
func repackPages(title segment.TitleVersion, manifest *segment.Manifest, pages [][]byte) map[segment.Key][]byte {
	objects := map[segment.Key][]byte{}
	bundles, bundleIndexes := bundle.Pack(pages)
	for number, data := range pages {
		if manifest.PageBundles != nil {
			data = bundles[bundleIndexes[number]]
		}
		objects[manifest.GetIndexPageKey(title, uint32(number))] = data
	}
	return objects
}

// readPage reads a page from the store, and caches the others of its bundle. It copies them, because
// the cache weighs a page by its length, and the capacity of an unpacked one can be twice that.
func (e *Executor) readPage(
	ctx context.Context, title segment.TitleVersion, manifest *segment.Manifest, number uint32, isSealed bool,
) ([]byte, error) {
	read := func(ctx context.Context, key cacheKey) ([]byte, error) {
		return e.readSharedObject(ctx, key.Key, isSealed)
	}
	key := e.newEpochKey(manifest.GetIndexPageKey(title, number))
	if manifest.PageBundles == nil {
		return read(ctx, key)
	}
	stored, err := e.indexPages.Get(ctx, key, otter.LoaderFunc[cacheKey, []byte](read))
	if err != nil {
		return nil, err
	}
	pages, err := bundle.Unpack(stored)
	if err != nil {
		return nil, fmt.Errorf("%w: index page %d: %w", segment.ErrSuperseded, number, err)
	}
	for other, page := range pages {
		if digest, isKnown := findPageDigest(manifest, other); other != number && isKnown && xxhash.Sum64(page) == digest {
			e.indexPages.Set(e.newPageKey(title, manifest, other), bytes.Clone(page))
		}
	}
	return bytes.Clone(pages[number]), nil
}
