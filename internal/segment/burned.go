package segment

import (
	"fmt"
	"slices"
)

// A burned track is a rendition with one of Manifest.BitmapSubtitles in its picture. Its ordinal is that of the rendition,
// plus len(Renditions) for each bitmap track up to and including its own. That is part of the store's key format.

// MaxBitmapTrackCount keeps the ordinals of burned tracks below alignedFlag.
const MaxBitmapTrackCount = int(alignedFlag)/len(Renditions) - 1

// FormatBitmapName returns the name of the element of Manifest.BitmapSubtitles at index.
func FormatBitmapName(index int) string { return fmt.Sprint("bitmap-", index) }

// ToBurned returns the form of a rendition that shows the element of Manifest.BitmapSubtitles at index.
func (t Track) ToBurned(index int) Track { return t + Track((index+1)*len(Renditions)) }

// IsBurned reports whether the track is a result of ToBurned.
func (t Track) IsBurned() bool {
	return Track360p.ToBurned(0) <= t && t < Track360p.ToBurned(MaxBitmapTrackCount)
}

// ToUnburned reverses ToBurned. It returns any other track unchanged.
func (t Track) ToUnburned() Track {
	if t.IsBurned() {
		return Track360p + Track(t.Ordinal()%len(Renditions))
	}
	return t
}

// GetBitmapIndex returns the argument of ToBurned, or -1 for any other track.
func (t Track) GetBitmapIndex() int { return int(t-t.ToUnburned())/len(Renditions) - 1 }

// FindDefaultBitmap returns the index of the bitmap track that is shown unless the viewer selects another, or -1.
func (m *Manifest) FindDefaultBitmap() int {
	return slices.IndexFunc(m.BitmapSubtitles, func(info TrackInfo) bool { return info.IsDefault })
}

// SelectBitmap returns m with only the video that shows the element of m.BitmapSubtitles at index, or m itself for -1.
func (m *Manifest) SelectBitmap(index int) *Manifest {
	if index < 0 {
		return m
	}
	m = new(*m)
	m.Tracks, m.Original = slices.Clone(m.Tracks), Original{}
	for offset, info := range m.Tracks {
		if info.Track.Kind() == KindVideo {
			m.Tracks[offset].Track = info.Track.ToBurned(index)
		}
	}
	return m
}
