package playlist

import "github.com/dimora/playhead/internal/segment"

// ListDefaultEncodes returns the encoded tracks from which the default playlist is served, also to a player that cannot adapt.
func ListDefaultEncodes(manifest *segment.Manifest) (tracks []segment.Track) {
	isListed := map[segment.Track]bool{}
	for _, bounds := range []Bounds{{}, {CannotAdapt: true}} {
		variants := listBoundedVariants(manifest, SelectDefault, bounds)
		for _, variant := range variants {
			if !variant.Track.IsCopied() {
				isListed[variant.Track.ToEncoded()] = true
			}
		}
		groups := listAudioGroups(manifest, variants)
		for _, audio := range groups[len(groups)-1].tracks {
			isListed[audio.Track] = true
		}
	}
	for _, info := range manifest.Tracks {
		if info.Track.Kind() == segment.KindSubtitles || isListed[info.Track] {
			tracks = append(tracks, info.Track)
		}
	}
	return tracks
}
