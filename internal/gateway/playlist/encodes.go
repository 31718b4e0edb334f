package playlist

import "github.com/dimora/playhead/internal/segment"

// IsWithheldFromApple reports whether Apple's players get SelectEncoded, because they may not play the original correctly.
func IsWithheldFromApple(manifest *segment.Manifest) bool {
	return manifest.Original.IsRotated || manifest.Original.HasOverlaps
}

// ListDefaultEncodes returns the encoded tracks from which the default playlist is served to any player.
func ListDefaultEncodes(manifest *segment.Manifest) (tracks []segment.Track) {
	isListed := map[segment.Track]bool{}
	playlists := [][]segment.TrackInfo{
		listBoundedVariants(manifest, SelectDefault, Bounds{}), listBoundedVariants(manifest, SelectDefault, Bounds{CannotAdapt: true}),
	}
	if IsWithheldFromApple(manifest) {
		playlists = append(playlists, listBoundedVariants(manifest, SelectEncoded, Bounds{}))
	}
	for _, variants := range playlists {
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
