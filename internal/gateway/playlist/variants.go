package playlist

import (
	"slices"

	"github.com/dimora/playhead/internal/segment"
)

// Selection is the file name of a multivariant playlist, which determines its variants.
type Selection string

// Without an original, each lists the encoded tracks.
const (
	// SelectDefault lists the original, the lowest rendition, and the others that need clearly less bandwidth than the original.
	SelectDefault Selection = FileName
	// SelectAll also lists the other renditions, for a player that chooses among them by name.
	SelectAll      Selection = "all.m3u8"
	SelectOriginal Selection = "original.m3u8"
	// SelectEncoded lists only encoded tracks, all on the grid.
	SelectEncoded Selection = "encoded.m3u8"
)

// maxRenditionShare is the highest nominal bit rate, relative to the original's average, that is worth an encode.
const maxRenditionShare = 0.75

// listVariants returns the video tracks of a playlist. Players start with the first, and then prefer the highest bandwidth.
func listVariants(manifest *segment.Manifest, selection Selection) []segment.TrackInfo {
	renditions, original := filterTracks(manifest, segment.KindVideo), manifest.FindTrack(segment.TrackOriginal)
	switch {
	case original == nil || selection == SelectEncoded:
		return renditions
	case selection == SelectOriginal:
		return []segment.TrackInfo{*original}
	case manifest.Original.HasAlignedRenditions:
		for offset := range renditions {
			renditions[offset].Track = renditions[offset].Track.ToAligned()
		}
	case manifest.GetTimeline(original).FindLongestDuration() > segment.MaxUnalignedDuration:
		return renditions
	}
	first, lowest := *original, renditions[0]
	// Slides can need less bandwidth than the lowest rendition may, and must still rank above it.
	first.BitsPerSecond = max(first.BitsPerSecond, lowest.BitsPerSecond+1)
	first.PeakBitsPerSecond = max(first.PeakBitsPerSecond, computePeakBitrate(&lowest)+1)
	return slices.Insert(slices.DeleteFunc(renditions, func(rendition segment.TrackInfo) bool {
		return selection == SelectDefault && rendition.Track != lowest.Track &&
			(float64(rendition.BitsPerSecond) > maxRenditionShare*float64(first.BitsPerSecond) ||
				computePeakBitrate(&rendition) >= first.PeakBitsPerSecond)
	}), 0, first)
}
