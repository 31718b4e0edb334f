package playlist

import "github.com/dimora/playhead/internal/segment"

// ListDefaultEncodes returns the encoded tracks from which the tracks of the default playlist are served.
func ListDefaultEncodes(manifest *segment.Manifest) (tracks []segment.Track) {
	variants := listVariants(manifest, SelectDefault)
	for _, variant := range variants {
		if !variant.Track.IsCopied() {
			tracks = append(tracks, variant.Track.ToEncoded())
		}
	}
	for _, info := range manifest.Tracks {
		isReplaced := len(variants) > 0 && variants[0].Track.IsCopied() && info.Track.Kind() == segment.KindAudio &&
			manifest.PreferCopy(info.Track).IsCopied()
		if info.Track.Kind() != segment.KindVideo && !isReplaced {
			tracks = append(tracks, info.Track)
		}
	}
	return tracks
}
