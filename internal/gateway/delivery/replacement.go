package delivery

import (
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// replacementLookahead is the media time that is prefetched after a segment at a playhead that needs an encode.
	// The next ones often need one too, and one core encodes more slowly than a viewer watches.
	replacementLookahead = 12 * time.Second
	// replacementRetention keeps the demand of a request that has ended, so that a long encode survives until the retry.
	replacementRetention = 10 * time.Second
	// typicalSourceBytes is segment.Duration of an original at 4 Mbit/s. The scheduler learns how far a title differs.
	typicalSourceBytes = 1_000_000
)

// fetchOrReplace returns the segment at request.Key, for a viewer with the result of getNeed.
// If it cannot be copied, a claim encodes it.
func (o *Originals) fetchOrReplace(
	ctx context.Context, readiness *storeview.Title, titleID string, request storeview.CopyRequest,
	manifest *segment.Manifest, getNeed func() viewer.Need,
) (*storeview.Object, error) {
	key, timeline := request.Key, manifest.GetTimeline(manifest.FindTrack(request.Key.Track))
	request.StoredTrack = manifest.FindStoredTrack(key.Track)
	object, err := o.fetchInTier(ctx, readiness, titleID, request, timeline.GetStart(key.Index), getNeed)
	if !errors.Is(err, media.ErrNeedsEncode) {
		return object, err
	}
	title, err := o.config.Titles.RequireCurrentVersion(ctx, titleID, key.Title.Version)
	if err != nil {
		return nil, err
	}
	var lead time.Duration // A request has none, because an encode can take longer than a player's buffer lasts.
	if request.IsPrefetch {
		lead = getNeed().Lead
	}
	withdraw := func() {}
	err = readiness.WaitUntilReady(ctx, key, func() {
		start, end := timeline.GetStart(key.Index), timeline.GetStart(key.Index+1)
		withdraw = o.config.StateDemand(buildReplacementDemand(title, key, end-start, lead))
		if lead == 0 && end < timeline.End {
			o.prefetchInterval(title, key.Track, manifest, viewer.Interval{Start: end, End: end + replacementLookahead}, start)
		}
	})
	if ctx.Err() != nil {
		time.AfterFunc(replacementRetention, withdraw)
	} else {
		withdraw() // After a failure, a retry of the claim would encode a segment whose source has been repaired.
	}
	if err != nil {
		return nil, err
	}
	return o.fetchInTier(ctx, readiness, titleID, request, timeline.GetStart(key.Index), fixNeed(lead))
}

// buildReplacementDemand returns the demand for the segment at key, which lasts duration. It belongs to no session,
// because its viewer is admitted to the original, and so must not wait for an admission to encodes.
func buildReplacementDemand(title segment.TitleRef, key segment.Key, duration, lead time.Duration) demand.Demand {
	stated := viewer.BuildRequestDemand(viewer.Title{TitleRef: title}, key, 0, demand.Must, min(lead, demand.MustHorizon))
	stated.Session.Stage, stated.SegmentDuration = demand.Playing, duration
	// Each segment starts at a keyframe, so none has a pre-roll.
	for range key.Index + 2 - demand.FindFirstSourceCost(stated.Position) {
		stated.SourceCosts = stated.SourceCosts.Append(segment.SourceCost{Bytes: typicalSourceBytes})
	}
	return stated
}
