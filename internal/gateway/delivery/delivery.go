// Package delivery decides when the segments of an original are remuxed, replaced by an encode, prefetched and offered.
package delivery

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/capacity"
	"github.com/dimora/playhead/internal/gateway/health"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/worker/workerclient"
)

const (
	// maxPrefetchCount bounds the copied segments of each tier that a gateway fetches at once without a request for them.
	maxPrefetchCount = 4096
	// On a full link, a remux yields to later ones for a quarter of its lead: see journal/transfer-window.md.
	// maxRemuxSlack bounds that time, because a viewer without a buffer can join the remux.
	maxRemuxSlack = 4 * time.Second
)

// Workers builds the segments of copied tracks, as workerclient.Pool does.
type Workers interface {
	HasReachableWorker() bool
	Remux(ctx context.Context, request *workerpb.RemuxRequest, position time.Duration) (workerclient.Result, error)
}

// Config holds the collaborators of Originals.
type Config struct {
	Titles  *titles.Resolver
	View    *storeview.View
	Workers Workers
	Monitor *health.Monitor
	// Meter gets each call to the workers.
	Meter *capacity.Remuxes
	// GetClusterContext returns a context that ends when the gateway is cut off from the store.
	GetClusterContext func() context.Context
	// StateDemand is sessions.Table.StateDemand.
	StateDemand func(demand.Demand) (withdraw func())
}

// Originals delivers the segments of copied tracks. Only a replacement needs a scheduler. It is safe for concurrent use.
type Originals struct {
	config Config
	// prefetchPermits is indexed by demand.Must and demand.Soon.
	prefetchPermits [2]*semaphore.Weighted
	// tiers orders the fetches, and linkTiers the responses while the outbound link is congested.
	tiers, linkTiers *tierQueue
}

// NewOriginals returns an Originals that has no prefetch in progress.
func NewOriginals(config Config) *Originals {
	return &Originals{
		config: config, tiers: newTierQueue(), linkTiers: newTierQueue(),
		prefetchPermits: [...]*semaphore.Weighted{semaphore.NewWeighted(maxPrefetchCount), semaphore.NewWeighted(maxPrefetchCount)},
	}
}

// FetchSegment returns the segment at key of title, whose ID is titleID. While the lead of getNeed exceeds
// viewer.MaxUrgentLead, the segment gets only spare capacity. If it needs an encode, the next ones are prefetched.
func (o *Originals) FetchSegment(
	ctx context.Context, title *storeview.Title, titleID string, key segment.Key, manifest *segment.Manifest,
	getNeed func() viewer.Need,
) (*storeview.Object, error) {
	return o.fetchOrReplace(ctx, title, titleID, storeview.CopyRequest{Key: key}, manifest, getNeed)
}

// fixNeed returns the argument getNeed for a segment that a playing viewer needs after lead.
func fixNeed(lead time.Duration) func() viewer.Need {
	return func() viewer.Need { return viewer.Need{Lead: lead, IsPaced: true} }
}

// fetchInTier is storeview.Title.FetchCopied for a segment that starts at position. A request waits for
// its tier before it joins the shared fetch, so that no urgent request waits behind a far-ahead one.
func (o *Originals) fetchInTier(
	ctx context.Context, readiness *storeview.Title, titleID string, request storeview.CopyRequest, position time.Duration,
	getNeed func() viewer.Need,
) (*storeview.Object, error) {
	var fetch *tieredFetch
	request.WaitForStart = func() error {
		fetch = o.tiers.joinFetch(request.Key.Title.Key(request.StoredTrack, request.Key.Index))
		return o.tiers.waitForStart(ctx, fetch, getNeed)
	}
	request.Remux = func(ctx context.Context, track segment.Track, storedDigests [][]byte) ([]storeclient.Object, bool, error) {
		fetch.isRemux.Store(true)
		result, err := o.runRemux(ctx, titleID, request.Key.Title.Key(track, request.Key.Index), storedDigests, position, fetch)
		return result.Segments, result.IsCommitted, err
	}
	object, err := readiness.FetchCopied(ctx, request)
	if fetch != nil && err == nil {
		o.tiers.endFetch(fetch, object.Size, time.Since(fetch.startedAt))
	} else if fetch != nil {
		o.tiers.endFetch(fetch, 0, 0)
	}
	return object, err
}

// runRemux builds the object at key, which starts at position. A spare fetch counts neither for admission nor for health.
func (o *Originals) runRemux(
	ctx context.Context, titleID string, key segment.Key, storedDigests [][]byte, position time.Duration, fetch *tieredFetch,
) (result workerclient.Result, err error) {
	shouldPublish := len(storedDigests) == 0
	defer func(startedAt time.Time) {
		if wait := time.Since(startedAt); shouldPublish && fetch.isLoad && (err == nil || wait > demand.MustDeadline) {
			o.config.Monitor.RemuxWaits.AddWait(wait)
		}
	}(time.Now())
	stage.GetTrace(ctx).EnterStage(stage.RemuxDispatch)
	requireVersion := o.config.Titles.RequireRebuildableVersion
	if shouldPublish {
		requireVersion = o.config.Titles.RequireCurrentVersion
	}
	title, err := requireVersion(ctx, titleID, key.Title.Version)
	if err != nil {
		return result, err
	}
	request := &workerpb.RemuxRequest{
		Title: schedulerpb.EncodeTitleRef(title), Track: uint32(key.Track), Index: key.Index, StoredDigests: storedDigests,
		IsSpare: !fetch.isLoad,
	}
	if request.GetIsSpare() {
		return o.config.Workers.Remux(ctx, request, position)
	}
	ingress := &o.config.Meter.Ingress
	permit, err := ingress.AcquirePermit(ctx, fetch.startedAt.Add(min(fetch.deadline.Sub(fetch.startedAt)/4, maxRemuxSlack)))
	if err != nil {
		return result, err
	}
	ctx = workerclient.WithOverdueHook(ctx, capacity.TargetTransferTime, func() { ingress.MarkOverdue(permit) })
	endCall, calledAt := o.config.Meter.StartCall(key.Title), time.Now()
	result, err = o.config.Workers.Remux(ctx, request, position)
	ingress.ReleasePermit(permit, result.TransferTime)
	switch code := problem.GetCode(err); {
	case err == nil:
		endCall(capacity.Answered)
	case ctx.Err() == nil && (code == problem.Busy || code == problem.SourceUnavailable):
		endCall(capacity.Refused)
	default:
		endCall(capacity.Abandoned)
	}
	if result.CommitTime > 0 {
		o.config.Meter.AddCommit(result.CommitTime, time.Since(calledAt))
	}
	return result, err
}

// PrefetchSegments makes the segments of a copied track in the must intervals ready. With isContinuous, spare capacity
// does the same for the start of a soon interval that follows one, which hides a brief delay of a node from the viewer.
// A full link serves only requests, because those end when their viewer seeks or leaves.
func (o *Originals) PrefetchSegments(
	title segment.TitleRef, track segment.Track, manifest *segment.Manifest, intervals []viewer.Interval, isContinuous bool,
) {
	if o.config.Meter.Ingress.HasWaiters() {
		return
	}
	for offset, interval := range intervals {
		if interval.Tier == demand.Must {
			o.prefetchInterval(title, track, manifest, interval, interval.Start)
		} else if must := intervals[max(offset-1, 0)]; must.Tier == demand.Must && must.End == interval.Start &&
			interval.Tier == demand.Soon && isContinuous && o.config.View.HasUnsentCapacity() {
			// Both intervals grow with the playback rate.
			interval.End = min(interval.End, must.End+(must.End-must.Start))
			o.prefetchInterval(title, track, manifest, interval, must.Start)
		}
	}
}

// prefetchInterval starts a fetch of each missing segment in interval, for a playhead at position.
func (o *Originals) prefetchInterval(
	title segment.TitleRef, track segment.Track, manifest *segment.Manifest, interval viewer.Interval, position time.Duration,
) {
	timeline, permits := manifest.GetTimeline(manifest.FindTrack(track)), o.prefetchPermits[interval.Tier]
	for index, last := timeline.FindIndex(interval.Start), timeline.FindIndex(interval.End-1); index <= last; index++ {
		key, readiness := title.Key(track, index), o.config.View.AcquireTitle(title.ID, title.TitleVersion)
		lead := min(max(timeline.GetStart(index)-position, 0), viewer.MaxUrgentLead)
		if interval.Tier == demand.Soon {
			lead = viewer.MaxUrgentLead + max(lead, 1)
		}
		if readiness.IsReady(track, index) || interval.Tier == demand.Soon &&
			o.tiers.hasFetch(title.Key(manifest.FindStoredTrack(track), index)) || !permits.TryAcquire(1) {
			readiness.Release()
			continue
		}
		go func() {
			defer readiness.Release()
			defer permits.Release(1)
			ctx, cancel := context.WithTimeout(o.config.GetClusterContext(), viewer.RequestTimeout)
			defer cancel()
			// The next statement retries, and a request for the segment reports the cause.
			request := storeview.CopyRequest{Key: key, IsPrefetch: true}
			_, _ = o.fetchOrReplace(ctx, readiness, title.ID, request, manifest, fixNeed(lead))
		}()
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
