package playlist

import (
	"slices"

	"github.com/dimora/playhead/internal/segment"
)

// ListDefaultEncodes returns the encoded tracks from which the tracks of the default playlist are served.
func ListDefaultEncodes(manifest *segment.Manifest) (tracks []segment.Track) {
	variants := listVariants(manifest, SelectDefault)
	for _, variant := range variants {
		if !variant.Track.IsCopied() {
			tracks = append(tracks, variant.Track.ToEncoded())
		}
	}
	groups := listAudioGroups(manifest, variants)
	for _, info := range manifest.Tracks {
		isListed := func(audio Alternative) bool { return audio.Track == info.Track }
		if info.Track.Kind() == segment.KindSubtitles || slices.ContainsFunc(groups[len(groups)-1].tracks, isListed) {
			tracks = append(tracks, info.Track)
		}
	}
	return tracks
}
