package httpapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/playlist"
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

// fetchCopiedSegment returns a segment of a copied track. It involves no scheduler.
func (s *server) fetchCopiedSegment(c *call, title *storeview.Title, key segment.Key) (*storeview.Object, error) {
	manifest, track, err := s.findSegment(c, key)
	if err != nil {
		return nil, err
	}
	if !title.IsReady(key.Track, key.Index) {
		c.heldAt = time.Now()
	}
	// A stock player may stop at the first refusal, so it stays held unless there is another gateway.
	canMove := !c.isStockPlayer || c.hasLastResort() || c.request.Header[proxyHeader] == nil && s.View.CountPeers() > 0
	if canMove && (!c.heldAt.IsZero() || title.HasDigestRecords()) {
		c.cancelAfter(s.GetWorkerLinkContext(), ErrNoWorker)
	}
	timeline := manifest.GetTimeline(track)
	return title.FetchCopied(c.getContext(), key, s.newRemux(c.titleID, key, timeline, func(current segment.TitleRef) {
		start := timeline.GetStart(key.Index + 1)
		s.prefetchCopiedSegments(current, key.Track, timeline,
			[]viewer.Interval{{Start: start, End: start + replacementLookahead, Tier: demand.Must}})
	}))
}

// newRemux calls onReplacement before it has a segment encoded that cannot be copied.
func (s *server) newRemux(
	titleID string, key segment.Key, timeline segment.Timeline, onReplacement func(segment.TitleRef),
) storeview.RemuxFunc {
	return func(ctx context.Context, shouldPublish bool) (_ storeclient.Object, _ bool, err error) {
		defer func(startedAt time.Time) {
			if wait := time.Since(startedAt); shouldPublish && (err == nil || wait > demand.MustDeadline) {
				s.Monitor.RemuxWaits.AddWait(wait)
			}
		}(time.Now())
		requireVersion := s.Titles.RequireRebuildableVersion
		if shouldPublish {
			requireVersion = s.Titles.RequireCurrentVersion
		}
		title, err := requireVersion(ctx, titleID, key.Title.Version)
		if err != nil {
			return storeclient.Object{}, false, err
		}
		sendRequest := func(shouldEncode bool) (storeclient.Object, bool, error) {
			return s.Workers.Remux(ctx, &workerpb.RemuxRequest{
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

// prefetchCopiedSegments makes the segments of a copied track in the must intervals ready. A remux
// is so fast that the other tiers would only cost reads of the source that nobody watches.
func (s *server) prefetchCopiedSegments(
	title segment.TitleRef, track segment.Track, timeline segment.Timeline, intervals []viewer.Interval,
) {
	for _, interval := range intervals {
		last := timeline.FindIndex(interval.End - 1)
		for index := timeline.FindIndex(interval.Start); interval.Tier == demand.Must && index <= last; index++ {
			key, readiness := title.Key(track, index), s.View.AcquireTitle(title.ID, title.TitleVersion)
			if readiness.IsReady(track, index) || !s.prefetchPermits.TryAcquire(1) {
				readiness.Release()
				continue
			}
			go func() {
				defer readiness.Release()
				defer s.prefetchPermits.Release(1)
				ctx, cancel := context.WithTimeout(s.GetClusterContext(), viewer.RequestTimeout)
				defer cancel()
				// The next statement retries, and a request for the segment reports the cause.
				_, _ = readiness.FetchCopied(ctx, key, s.newRemux(title.ID, key, timeline, func(segment.TitleRef) {}))
			}()
		}
	}
}

// canOfferOriginal is false if the original would not play because this gateway reaches no worker, as behind a firewall.
func (s *server) canOfferOriginal(title segment.TitleRef, manifest titles.Manifest) bool {
	track := manifest.FindTrack(segment.TrackOriginal)
	return track != nil && (s.Workers.HasReachableWorker() ||
		s.listReady(title, track).FindMissing(0) == manifest.GetTimeline(track).CountSegments())
}

// describeOriginal returns nil for a title without an original.
func describeOriginal(title segment.TitleRef, manifest *segment.Manifest) *client.Original {
	track := manifest.FindTrack(segment.TrackOriginal)
	if track == nil {
		return nil
	}
	original := &client.Original{
		Track: describeTrack(title, manifest, track, ""), PlaylistURL: "/v1/titles/" + title.ID + "/" + string(playlist.SelectOriginal),
		AudioTracks: describeTracks(title, manifest, segment.KindAudio),
	}
	for ordinal, encoded := range original.AudioTracks {
		preferred := manifest.FindTrack(manifest.PreferCopy(segment.NewTrack(segment.KindAudio, uint8(ordinal))))
		original.AudioTracks[ordinal] = describeTrack(title, manifest, preferred, encoded.DisplayName)
	}
	return original
}

// findRefusal returns the reason that a title lacks a copied track.
func findRefusal(manifest titles.Manifest, track segment.Track) string {
	return cmp.Or(manifest.Original.Refusals[track], "the probe did not examine the source for one")
}

// explainOriginal describes the copied segments at position, and then the tracks that cannot be copied.
func (s *server) explainOriginal(
	title segment.TitleRef, manifest titles.Manifest, position time.Duration,
) []client.CopyExplanation {
	explanations := []client.CopyExplanation{}
	for _, track := range manifest.Original.Tracks {
		index, state := manifest.GetTimeline(&track).FindIndex(position), client.StateUndemanded
		if s.listReady(title, &track).Contains(index) {
			state = client.StateReady
		}
		explanations = append(explanations, client.CopyExplanation{Track: track.Track.String(), State: state, Index: index})
	}
	for _, track := range slices.Sorted(maps.Keys(manifest.Original.Refusals)) {
		explanations = append(explanations,
			client.CopyExplanation{Track: track.String(), State: client.StateIneligible, Reason: findRefusal(manifest, track)})
	}
	return explanations
}

// listCopiedTimelines returns the readiness of each copied track.
func (s *server) listCopiedTimelines(title segment.TitleRef, manifest titles.Manifest) (tracks []client.CopyTimeline) {
	for _, info := range manifest.Original.Tracks {
		track, timeline := client.CopyTimeline{Name: info.Track.String(), Ready: []client.TimedRange{}}, manifest.GetTimeline(&info)
		for _, indexes := range s.listReady(title, &info) {
			track.Ready = append(track.Ready, client.TimedRange{
				IndexRange: client.IndexRange(indexes), StartSeconds: convertToSeconds(timeline.GetStart(indexes.Start)),
				EndSeconds: convertToSeconds(timeline.GetStart(indexes.End)),
			})
		}
		tracks = append(tracks, track)
	}
	return tracks
}
