package httpapi

import (
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// computeOfferEnd returns the media time up to which a rendition must be ready to count as needing no encode.
func computeOfferEnd(manifest *segment.Manifest, position time.Duration) time.Duration {
	return min(position+demand.SoonHorizon, manifest.Duration)
}

// findOffer returns the best rendition other than stated that needs no encode or fits, or nil.
func (s *server) findOffer(
	title segment.TitleRef, manifest *segment.Manifest, stated segment.Track, position time.Duration,
) *client.Offer {
	// A client that can decode another original has had it from the start.
	if original := manifest.FindTrack(segment.TrackOriginal); original != nil && !original.NeedsFallback() {
		return &client.Offer{Rendition: segment.TrackOriginal.String(), Reason: client.OfferOriginal}
	}
	stated = stated.ToEncoded()
	cheaperCount := min(stated.Ordinal(), s.Schedulers.GetBackpressure(title.TitleHash).FittingRenditionCount)
	var cheaper *client.Offer
	for _, info := range slices.Backward(manifest.Tracks) {
		switch {
		case info.Track.Kind() != segment.KindVideo || info.Track == stated:
		case s.findReadyEnd(title, manifest, &info, position) >= computeOfferEnd(manifest, position):
			return &client.Offer{Rendition: info.Track.String(), Reason: client.OfferReady}
		case cheaper == nil && info.Track.Ordinal() < cheaperCount:
			cheaper = &client.Offer{Rendition: info.Track.String(), Reason: client.OfferCheaper}
		}
	}
	return cheaper
}
