// Package archive is the source.Catalog of real titles: plain files, age files and
// chunked titles, in a directory or an S3 bucket.
package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// Values of Config.CacheBytes and Config.ChunkCacheBytes. The minimum holds the largest slice of a chunk.
const (
	DefaultCacheBytes      = 256 << 20
	DefaultChunkCacheBytes = 128 << 20
	MinCacheBytes          = 20 << 20
)

const (
	// journal/source-range-reads.md has the measurements behind remoteReadAheadBytes.
	remoteReadAheadBytes = 6 << 20
	// fileCacheBytes bounds the keys and manifests of recently opened titles.
	fileCacheBytes = 2 * sealed.MaxManifestBytes
)

// Config selects an archive.
type Config struct {
	// Location and ShouldUseChangeTime are those of objectstore.Config.
	Location            string
	ShouldUseChangeTime bool
	// ManifestLocation optionally holds chunk manifests, under the names that they would have in Location.
	ManifestLocation string
	// IdentityFiles hold age identities. Only Catalog.Open needs them.
	IdentityFiles []string
	// Identities follow those of IdentityFiles.
	Identities []sealed.Identity
	// CacheBytes bounds the plaintext held in memory. Zero means DefaultCacheBytes.
	CacheBytes int64
	// ChunkCacheBytes is the same for the ciphertext of AES-256-GCM chunks.
	ChunkCacheBytes int64
	// Peers optionally shares the reads of those chunks with other workers.
	Peers sealed.Peers
	// PeerReadShare, from 0 to 1, is the share of deferrable reads that go to Peers instead of a remote archive.
	PeerReadShare float64
	// Metrics optionally receives the playhead_source_* metrics.
	Metrics prometheus.Registerer
}

// IdentityUse is a title that an identity has decrypted.
type IdentityUse struct {
	IdentityID string
	TitleName  string
}

// Catalog implements source.Catalog.
type Catalog struct {
	source.StallReporter
	store       objectstore.Store
	identities  []sealed.Identity
	blocks      *blockcache.Cache
	sliceHolder *sealed.SliceHolder
	gcm         *sealed.GCMReader
	// throttler is nil for a directory.
	throttler objectstore.Throttler
	// manifests is nil without Config.ManifestLocation.
	manifests objectstore.Store
	// sourceDirectory and manifestDirectory are nil unless those stores are directories.
	sourceDirectory, manifestDirectory objectstore.DirectoryInspector
	files                              *otter.Cache[objectstore.Object, *file]
	fileLoads                          singleflight.Group

	usedIdentityIDs sync.Map
	identityUses    chan IdentityUse
}

// Open returns the catalog of an archive. It reads no title.
func Open(config Config) (*Catalog, error) {
	store, err := objectstore.Open(objectstore.Config{
		Location: config.Location, ShouldUseChangeTime: config.ShouldUseChangeTime,
	})
	if err != nil {
		return nil, fmt.Errorf("open the source: %w", err)
	}
	return New(store, config)
}

// New returns the catalog of store. It ignores config.Location.
func New(store objectstore.Store, config Config) (*Catalog, error) {
	identities, err := sealed.LoadIdentities(config.IdentityFiles)
	if err != nil {
		return nil, fmt.Errorf("--identity: %w", err)
	}
	identities = append(identities, config.Identities...)
	sourceDirectory, _ := store.(objectstore.DirectoryInspector)
	throttler, _ := store.(objectstore.Throttler)
	var manifests objectstore.Store
	if config.ManifestLocation != "" {
		if manifests, err = objectstore.Open(objectstore.Config{Location: config.ManifestLocation}); err != nil {
			return nil, fmt.Errorf("--manifests: %w", err)
		}
		store = manifestOverlay{store, manifests}
	}
	var readAheadBytes int64 // The kernel reads ahead in local files.
	if store.IsRemote() {
		readAheadBytes = remoteReadAheadBytes
	} else {
		config.PeerReadShare = 0
	}
	monitored := &objectstore.MonitoredStore{Store: store}
	counted := &objectstore.CountingStore{Store: monitored}
	holder := sealed.NewSliceHolder(counted, config.Peers, identities, cmp.Or(config.ChunkCacheBytes, DefaultChunkCacheBytes))
	catalog := &Catalog{
		store: counted, manifests: manifests, identities: identities, identityUses: make(chan IdentityUse, len(identities)),
		blocks:      blockcache.New(cmp.Or(config.CacheBytes, DefaultCacheBytes), readAheadBytes),
		sliceHolder: holder, gcm: sealed.NewGCMReader(holder, config.PeerReadShare),
		files: otter.Must(&otter.Options[objectstore.Object, *file]{
			MaximumWeight: fileCacheBytes, Weigher: func(_ objectstore.Object, opened *file) uint32 { return opened.memoryBytes },
		}),
	}
	catalog.StallReporter, catalog.sourceDirectory, catalog.throttler = monitored, sourceDirectory, throttler
	catalog.manifestDirectory, _ = manifests.(objectstore.DirectoryInspector)
	metrics := promauto.With(config.Metrics)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "playhead_source_cache_bytes", Help: "Source bytes cached in memory."},
		func() float64 { return float64(catalog.CountCacheBytes()) })
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "playhead_source_read_bytes_total", Help: "Bytes read from the source, read-ahead included.",
	}, func() float64 { return float64(counted.ReadBytes.Load()) })
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "playhead_source_authentication_bytes_total", Help: "Bytes read from the source to authenticate AES-256-GCM chunks.",
	}, func() float64 { return float64(holder.ReadBytes.Load()) })
	return catalog, nil
}

// CountCacheBytes returns the size of the cached plaintext and ciphertext.
func (c *Catalog) CountCacheBytes() int64 {
	return c.blocks.GetUsedBytes() + c.sliceHolder.GetUsedBytes()
}

// GetSliceHolder returns what the Config.Peers of other workers call.
func (c *Catalog) GetSliceHolder() *sealed.SliceHolder { return c.sliceHolder }

// GetRevision implements source.Catalog.
func (c *Catalog) GetRevision(ctx context.Context, name string) (string, error) {
	if err := checkTitleName(name); err != nil {
		return "", err
	}
	object, err := sealed.StatTitle(ctx, c.store, name)
	return object.Revision, err
}

// Open implements source.Catalog. Reopening a recent title costs one Stat, or no request if it is a chunked
// title in S3, whose chunks authenticate themselves against the cached manifest. Under source.PreferFewRequests,
// a file in S3 costs none either: each of its reads requires the revision.
func (c *Catalog) Open(ctx context.Context, name, revision string) (source.File, error) {
	if err := checkTitleName(name); err != nil {
		return nil, err
	}
	object, isManifest := objectstore.Object{Name: name, Revision: revision}, sealed.IsManifestName(name)
	if isManifest || c.store.IsRemote() { // It has no stamp.
		needsCheck := !c.store.IsRemote() || !isManifest && !source.PrefersFewRequests(ctx)
		if cached, isCached := c.files.GetIfPresent(object); isCached && needsCheck {
			return cached, sealed.CheckTitleRevision(ctx, c.store, object)
		}
		return c.loadFile(ctx, object)
	}
	object, err := objectstore.StatRevision(ctx, c.store, object)
	if err != nil {
		return nil, err
	}
	opened, err := c.loadFile(ctx, object)
	if err != nil {
		return nil, err
	} else if object.HasStamp() {
		return stampedFile{opened, object}, nil
	}
	return opened, nil
}

// loadFile shares one read among concurrent callers, which the cancellation of one of them does not end.
func (c *Catalog) loadFile(ctx context.Context, object objectstore.Object) (*file, error) {
	if cached, ok := c.files.GetIfPresent(object); ok {
		return cached, nil
	}
	results := c.fileLoads.DoChan(fmt.Sprintf("%#v", object), func() (any, error) {
		opened, err := c.openFile(context.WithoutCancel(ctx), object)
		if err != nil {
			return opened, err
		}
		c.files.Set(object, opened)
		if _, wasUsed := c.usedIdentityIDs.LoadOrStore(opened.identityID, nil); opened.IsEncrypted() && !wasUsed {
			c.identityUses <- IdentityUse{IdentityID: opened.identityID, TitleName: object.Name}
		}
		return opened, nil
	})
	select {
	case result := <-results:
		return result.Val.(*file), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// HasIdentities reports whether the catalog holds any identity.
func (c *Catalog) HasIdentities() bool { return len(c.identities) > 0 }

// HasIdentity reports whether the catalog holds the identity with the fingerprint id.
func (c *Catalog) HasIdentity(id string) bool {
	return slices.ContainsFunc(c.identities, func(identity sealed.Identity) bool { return identity.GetID() == id })
}

// GetIdentityUses returns a channel that receives the first title that each identity decrypts.
func (c *Catalog) GetIdentityUses() <-chan IdentityUse { return c.identityUses }

// isVisiblePath reports whether name is a relative path without hidden, empty, "." or ".." elements.
func isVisiblePath(name string) bool {
	padded := "/" + name + "/"
	return len(name) <= segment.MaxTitleNameBytes && !strings.Contains(padded, "/.") && !strings.Contains(padded, "//") &&
		!strings.ContainsRune(name, 0)
}

func checkTitleName(name string) error {
	if !isVisiblePath(name) || sidecarNamePattern.MatchString(name) && !unsupportedSidecarPattern.MatchString(name) {
		return problem.Errorf(problem.TitleNotFound, "%.200q is not a title: it is a hidden file, a subtitle file or not a path", name)
	}
	return nil
}
