package httpapi

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

// A gateway that has just started may not know the workers for workerDiscoveryTimeout.
const workerDiscoveryTimeout, workerPollInterval = 5 * time.Second, 20 * time.Millisecond

// canOfferOriginal is delivery.Originals.CanOffer, but first waits for the workers after a start. A player keeps its playlist.
func (s *server) canOfferOriginal(c *call, title segment.TitleRef, manifest titles.Manifest) bool {
	for !s.originals.CanOffer(title, manifest) {
		if manifest.FindTrack(segment.TrackOriginal) == nil || time.Since(s.startedAt) >= workerDiscoveryTimeout ||
			wait.Sleep(c.getContext(), workerPollInterval) != nil {
			return false
		}
	}
	return true
}

// fetchCopiedSegment returns a segment of a copied track. It involves no scheduler.
func (s *server) fetchCopiedSegment(c *call, title *storeview.Title, key segment.Key) (*storeview.Object, error) {
	manifest, track, err := s.findSegment(c, key)
	if err != nil {
		return nil, err
	}
	if s.requireLatestEpoch(c) != nil {
		if err := title.RequireStored(c.getContext(), key, manifest.FindStoredTrack(key.Track)); err != nil {
			return nil, err
		}
	} else if !title.IsReady(key.Track, key.Index) {
		c.heldAt = time.Now()
	}
	// A stock player may stop at the first refusal, so it stays held unless there is another gateway.
	canMove := !c.isStockPlayer || c.hasLastResort() || c.request.Header[proxyHeader] == nil && s.View.CountPeers() > 0
	if canMove && (!c.heldAt.IsZero() || title.HasDigestRecords()) {
		c.cancelAfter(s.GetWorkerLinkContext(), ErrNoWorker)
	}
	getNeed := s.trackNeed(c, key, manifest.GetTimeline(track)).getNeed
	return s.originals.FetchSegment(c.getContext(), title, c.titleID, key, manifest.Manifest, getNeed)
}

// describeOriginal returns nil for a title without an original.
func (s *server) describeOriginal(title segment.TitleRef, manifest *segment.Manifest) *client.Original {
	track := manifest.FindTrack(segment.TrackOriginal)
	if track == nil {
		return nil
	}
	original := &client.Original{
		Track:       s.describeTrack(title, manifest, track, ""),
		Codecs:      track.Codec,
		PlaylistURL: "/v1/titles/" + title.ID + "/" + string(playlist.SelectOriginal),
		AudioTracks: s.describeTracks(title, manifest, segment.KindAudio),
	}
	for ordinal, encoded := range original.AudioTracks {
		preferred := manifest.FindTrack(manifest.PreferCopy(segment.NewTrack(segment.KindAudio, uint8(ordinal))))
		original.AudioTracks[ordinal] = s.describeTrack(title, manifest, preferred, encoded.DisplayName)
	}
	return original
}

// findRefusal returns the reason that a title lacks a copied track.
func findRefusal(manifest titles.Manifest, track segment.Track) string {
	return cmp.Or(manifest.Original.Refusals[track], "the probe did not examine the source for one")
}

// explainOriginal describes the copied segments at position, and then the tracks that cannot be copied.
func (s *server) explainOriginal(
	c *call, title segment.TitleRef, manifest titles.Manifest, position time.Duration,
) []client.CopyExplanation {
	explanations := []client.CopyExplanation{}
	for _, track := range manifest.Original.Tracks {
		index, state := manifest.GetTimeline(&track).FindIndex(position), client.StateUndemanded
		if s.listReady(title, &track).Contains(index) {
			state = client.StateReady
		} else if scheduled, _ := s.Schedulers.Explain(c.getContext(),
			title.Key(track.Track, index)); scheduled.State == client.StateScanning {
			state = client.StateScanning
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
