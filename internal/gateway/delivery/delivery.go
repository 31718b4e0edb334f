// Package delivery decides when the segments of an original are remuxed, replaced by an encode, prefetched and offered.
package delivery

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/health"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	// maxPrefetchCount bounds the copied segments that a gateway fetches at once without a request for them.
	maxPrefetchCount = 4096
	// replacementLookahead is the media time that is prefetched after a requested segment that needs an encode.
	// The next ones often need one too, and one core encodes more slowly than a viewer watches.
	replacementLookahead = 12 * time.Second
)

// Workers builds the segments of copied tracks, as workerclient.Pool does.
type Workers interface {
	HasReachableWorker() bool
	StartProbe(title segment.TitleRef)
	Remux(ctx context.Context, request *workerpb.RemuxRequest, position time.Duration) (storeclient.Object, bool, error)
}

// Config holds the collaborators of Originals.
type Config struct {
	Titles  *titles.Resolver
	View    *storeview.View
	Workers Workers
	Monitor *health.Monitor
	// GetClusterContext returns a context that ends when the gateway is cut off from the store.
	GetClusterContext func() context.Context
}

// Originals delivers the segments of copied tracks, without a scheduler. It is safe for concurrent use.
type Originals struct {
	config          Config
	prefetchPermits *semaphore.Weighted
}

// NewOriginals returns an Originals that has no prefetch in progress.
func NewOriginals(config Config) *Originals {
	return &Originals{config: config, prefetchPermits: semaphore.NewWeighted(maxPrefetchCount)}
}

// FetchSegment returns the segment at key of title, whose ID is titleID. If that needs an encode, it prefetches the next ones.
func (o *Originals) FetchSegment(
	ctx context.Context, title *storeview.Title, titleID string, key segment.Key, timeline segment.Timeline,
) (*storeview.Object, error) {
	return title.FetchCopied(ctx, key, o.newRemux(titleID, key, timeline, func(current segment.TitleRef) {
		start := timeline.GetStart(key.Index + 1)
		o.PrefetchSegments(current, key.Track, timeline,
			[]viewer.Interval{{Start: start, End: start + replacementLookahead, Tier: demand.Must}})
	}))
}

// newRemux calls onReplacement before it has a segment encoded that cannot be copied.
func (o *Originals) newRemux(
	titleID string, key segment.Key, timeline segment.Timeline, onReplacement func(segment.TitleRef),
) storeview.RemuxFunc {
	return func(ctx context.Context, shouldPublish bool) (_ storeclient.Object, _ bool, err error) {
		defer func(startedAt time.Time) {
			if wait := time.Since(startedAt); shouldPublish && (err == nil || wait > demand.MustDeadline) {
				o.config.Monitor.RemuxWaits.AddWait(wait)
			}
		}(time.Now())
		requireVersion := o.config.Titles.RequireRebuildableVersion
		if shouldPublish {
			requireVersion = o.config.Titles.RequireCurrentVersion
		}
		title, err := requireVersion(ctx, titleID, key.Title.Version)
		if err != nil {
			return storeclient.Object{}, false, err
		}
		sendRequest := func(shouldEncode bool) (storeclient.Object, bool, error) {
			return o.config.Workers.Remux(ctx, &workerpb.RemuxRequest{
				Title: schedulerpb.EncodeTitleRef(title), Track: uint32(key.Track), Index: key.Index,
				ShouldPublish: shouldPublish, ShouldEncode: shouldEncode,
			}, timeline.GetStart(key.Index))
		}
		if built, isCommitted, err := sendRequest(false); !errors.Is(err, media.ErrNeedsEncode) {
			return built, isCommitted, err
		}
		onReplacement(title)
		return sendRequest(true)
	}
}

// PrefetchSegments makes the segments of a copied track in the must intervals ready. A remux
// is so fast that the other tiers would only cost reads of the source that nobody watches.
func (o *Originals) PrefetchSegments(
	title segment.TitleRef, track segment.Track, timeline segment.Timeline, intervals []viewer.Interval,
) {
	for _, interval := range intervals {
		last := timeline.FindIndex(interval.End - 1)
		for index := timeline.FindIndex(interval.Start); interval.Tier == demand.Must && index <= last; index++ {
			key, readiness := title.Key(track, index), o.config.View.AcquireTitle(title.ID, title.TitleVersion)
			if readiness.IsReady(track, index) || !o.prefetchPermits.TryAcquire(1) {
				readiness.Release()
				continue
			}
			go func() {
				defer readiness.Release()
				defer o.prefetchPermits.Release(1)
				ctx, cancel := context.WithTimeout(o.config.GetClusterContext(), viewer.RequestTimeout)
				defer cancel()
				// The next statement retries, and a request for the segment reports the cause.
				_, _ = readiness.FetchCopied(ctx, key, o.newRemux(title.ID, key, timeline, func(segment.TitleRef) {}))
			}()
		}
	}
}

// CanOffer is false if the original would not play because this gateway reaches no worker, as behind a firewall.
func (o *Originals) CanOffer(title segment.TitleRef, manifest titles.Manifest) bool {
	track := manifest.FindTrack(segment.TrackOriginal)
	if track == nil || o.config.Workers.HasReachableWorker() {
		return track != nil
	}
	readiness := o.config.View.AcquireTitle(title.ID, track.GetKey(title.TitleVersion, 0).Title)
	defer readiness.Release()
	return readiness.ListReady(track.Track).FindMissing(0) == manifest.GetTimeline(track).CountSegments()
}
