// Package storeview is a gateway's view of the store: which segments of the
// titles in use are ready, a cache of their verified bytes, and one shared read
// for all requests that wait for the same segment.
package storeview

import (
	"context"
	"hash/maphash"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	stripeCount = 256
	// maxTitlesPerStripe is exceeded only by titles that requests are using.
	maxTitlesPerStripe = 512
	// A title counts as one more for each idBytesPerTitle bytes of its ID, which the watcher and a store node retain.
	idBytesPerTitle = 256
	// sweepInterval is the shortest time, and half the longest, for which an unused title stays subscribed.
	sweepInterval      = 20 * time.Second
	maxConcurrentReads = 256
)

// ErrPurged is the error for everything in a title version that was purged.
var ErrPurged = problem.Errorf(problem.VersionGone, "this version of the title was purged: get the title again for its new URLs")

// Store reads ready objects, as storeclient.Client does.
type Store interface {
	Get(ctx context.Context, key segment.Key) (storeclient.Object, error)
	Read(ctx context.Context, entry model.Entry) (storeclient.Object, error)
}

// Watcher selects the titles whose events are delivered, as storeclient.Watcher does.
type Watcher interface {
	SubscribeRef(title segment.TitleRef)
	SetInUse(title segment.TitleVersion, isInUse bool)
	Unsubscribe(title segment.TitleVersion)
	Close()
}

// Config configures a View.
type Config struct {
	Store      Store
	NewWatcher func(onEvent func(model.Event)) Watcher
	// CacheBytes bounds the cache of verified objects. Remuxed segments that await their first request take up to a quarter more.
	CacheBytes uint64
	// Peers is nil if every read goes to the store.
	Peers Peers
}

// Counters holds the totals of a View's reads.
type Counters struct {
	StoreReads, StoreBytes             atomic.Int64
	PeerReads, PeerBytes, PeerFailures atomic.Int64
}

// View is safe for concurrent use.
type View struct {
	// MayBeRestored is storeclient.Watcher.MayBeRestored, or nil. It must be set before the first request.
	MayBeRestored func() bool

	Counters Counters
	// Stages has the times of the fetches of segments. The owner adds those of its requests.
	Stages *stage.Histogram

	peers      Peers
	peerQueue  *ReadQueue
	rangeReads rangeReadCounter

	store     Store
	watcher   Watcher
	cache     *otter.Cache[segment.Key, *Object]
	readQueue *ReadQueue
	coldReads coldReads
	joinQueue *ReadQueue
	stripes   [stripeCount]stripe

	contact    atomic.Pointer[storeContact]
	titleCount atomic.Int64
	// unsentBytes is the weight of all Title.unsent.
	unsentBytes atomic.Int64
	resetCount  atomic.Uint64
	// wasDigestRecord means that the latest copied segment that was read from the store had no bytes.
	wasDigestRecord atomic.Bool
	// naming is the latest model.EventSeries.
	naming atomic.Pointer[model.Event]
}

type stripe struct {
	mutex  sync.RWMutex
	titles map[segment.TitleVersion]*Title
	// weight is the sum of Title.weight.
	weight int
}

// New returns an empty view. The caller must call Run.
func New(config Config) *View {
	view := &View{
		store: config.Store, readQueue: NewReadQueue(maxConcurrentReads), joinQueue: NewReadQueue(runtime.GOMAXPROCS(0)),
		peers: config.Peers, peerQueue: NewReadQueue(maxConcurrentReads), rangeReads: rangeReadCounter{seed: maphash.MakeSeed()},
		cache: otter.Must(&otter.Options[segment.Key, *Object]{MaximumWeight: config.CacheBytes, Weigher: computeWeight}),
	}
	view.Stages = stage.NewHistogram("playhead_gateway_stage_seconds",
		"Time that a request for a title, or the fetch of a segment, spends in a stage.", stage.Title, stage.RemuxTransfer)
	view.coldReads.initialize()
	for offset := range view.stripes {
		view.stripes[offset].titles = map[segment.TitleVersion]*Title{}
	}
	view.naming.Store(&model.Event{})
	view.watcher = config.NewWatcher(func(event model.Event) {
		if event.Kind == model.EventReset {
			view.resetTitles()
		} else if event.Kind == model.EventSeries {
			view.naming.Store(new(event))
		} else if title := view.findTitle(event.Title); title != nil {
			title.applyEvent(event)
		}
	})
	return view
}

// Run ends the subscriptions of unused titles until ctx is done, then closes the watcher.
func (v *View) Run(ctx context.Context) {
	defer v.watcher.Close()
	for ticks, offset := time.Tick(sweepInterval/stripeCount), 0; ; offset = (offset + 1) % stripeCount {
		select {
		case <-ticks:
			v.sweepStripe(&v.stripes[offset])
		case <-ctx.Done():
			return
		}
	}
}

// AcquireTitle returns the state of a version of title id, which stays subscribed at least until Title.Release.
func (v *View) AcquireTitle(id string, version segment.TitleVersion) *Title {
	owner := v.getStripe(version)
	owner.mutex.RLock()
	title := owner.titles[version]
	if title != nil {
		title.referenceCount.Add(1)
	}
	owner.mutex.RUnlock()
	if title != nil {
		return title
	}
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	if title = owner.titles[version]; title == nil {
		v.evictTitlesLocked(owner)
		title = &Title{view: v, synchronized: make(chan struct{}), ready: indexSets{}, established: indexSets{}}
		title.weight = 1 + len(id)/idBytesPerTitle
		owner.titles[version], owner.weight = title, owner.weight+title.weight
		v.titleCount.Add(1)
		// The ID is only for display, and can come unchecked from a URL.
		name, _ := segment.DecodeTitleID(id)
		v.watcher.SubscribeRef(segment.TitleRef{TitleVersion: version, ID: segment.EncodeTitleID(name)})
	}
	title.referenceCount.Add(1)
	return title
}

// FailFetch ends every Title.Fetch that waits for key with err.
func (v *View) FailFetch(key segment.Key, err error) {
	if title := v.findTitle(key.Title); title != nil {
		title.failFetch(key, err)
	}
}

// GetSeries returns the store's latest series. It is valid once any title is synchronized.
func (v *View) GetSeries() segment.Series { return v.naming.Load().Series }

// CountTitles returns the number of subscribed title versions.
func (v *View) CountTitles() int64 { return v.titleCount.Load() }

// CountCacheBytes returns the size of the cache.
func (v *View) CountCacheBytes() int64 { return int64(v.cache.WeightedSize()) + v.unsentBytes.Load() }

func (v *View) getStripe(version segment.TitleVersion) *stripe {
	return &v.stripes[(version.TitleHash^uint64(version.Version))%stripeCount]
}

func (v *View) findTitle(version segment.TitleVersion) *Title {
	owner := v.getStripe(version)
	owner.mutex.RLock()
	defer owner.mutex.RUnlock()
	return owner.titles[version]
}

func (v *View) sweepStripe(owner *stripe) {
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	for version, title := range owner.titles {
		if title.expireServing(version); !title.wasUsed.Swap(false) {
			v.removeIfUnreferencedLocked(owner, version)
		}
	}
}

// evictTitlesLocked removes random titles until the stripe is below its limit.
func (v *View) evictTitlesLocked(owner *stripe) {
	for version := range owner.titles {
		if owner.weight < maxTitlesPerStripe {
			return
		}
		v.removeIfUnreferencedLocked(owner, version)
	}
}

func (v *View) removeIfUnreferencedLocked(owner *stripe, version segment.TitleVersion) {
	if owner.titles[version].referenceCount.Load() == 0 {
		v.deleteTitleLocked(owner, version)
		v.watcher.Unsubscribe(version)
	}
}

func (v *View) deleteTitleLocked(owner *stripe, version segment.TitleVersion) {
	owner.weight -= owner.titles[version].weight
	delete(owner.titles, version)
	v.titleCount.Add(-1)
}
