package playlist

import "github.com/dimora/playhead/internal/segment"

// Selection is the file name of a multivariant playlist, which determines its variants.
type Selection string

// Without an original, each lists the encoded tracks.
const (
	// SelectDefault lists the original, and the renditions that need clearly less bandwidth.
	SelectDefault Selection = FileName
	// SelectAll also lists the other renditions, for a player that chooses among them by name.
	SelectAll      Selection = "all.m3u8"
	SelectOriginal Selection = "original.m3u8"
	// SelectEncoded lists only encoded tracks, all on the grid.
	SelectEncoded Selection = "encoded.m3u8"
)

const (
	// maxRenditionShare is the highest nominal bit rate, relative to the original's average, that is worth an encode.
	maxRenditionShare = 0.75
	// maxPixelShare is the pixel count, relative to the original's, below which the lowest rendition is always worth one.
	maxPixelShare = 0.6
)

// listVariants returns the video tracks of a playlist, with the average and peak bit rates to declare.
// Players start with the first, and then prefer the highest bandwidth.
func listVariants(manifest *segment.Manifest, selection Selection) []segment.TrackInfo {
	renditions, original := filterTracks(manifest, segment.KindVideo), manifest.FindTrack(segment.TrackOriginal)
	for offset := range renditions {
		rendition := &renditions[offset]
		rendition.PeakBitsPerSecond = computePeakBitrate(rendition)
		rendition.BitsPerSecond = estimateAverageBitrate(manifest, rendition)
	}
	switch {
	case original == nil || selection == SelectEncoded:
		return renditions
	case selection == SelectOriginal,
		manifest.Original.IsStandalone && original.PeakBitsPerSecond <= renditions[0].PeakBitsPerSecond:
		return []segment.TrackInfo{*original}
	case manifest.Original.HasAlignedRenditions:
		for offset := range renditions {
			renditions[offset].Track = renditions[offset].Track.ToAligned()
		}
	case manifest.Original.IsStandalone, manifest.GetTimeline(original).FindLongestDuration() > segment.MaxUnalignedDuration:
		return renditions
	}
	// A much smaller picture needs less bandwidth than its source, even where the rate cap would allow more.
	if lowest := &renditions[0]; float64(lowest.Width*lowest.Height) < maxPixelShare*float64(original.Width*original.Height) ||
		isCappedBelow(manifest, lowest.Track, original) {
		lowest.BitsPerSecond = min(lowest.BitsPerSecond, int(maxRenditionShare*float64(original.BitsPerSecond)))
		lowest.PeakBitsPerSecond = min(lowest.PeakBitsPerSecond, original.PeakBitsPerSecond-1)
	}
	variants := []segment.TrackInfo{*original}
	for offset, rendition := range renditions {
		savesBandwidth := rendition.PeakBitsPerSecond < original.PeakBitsPerSecond && rendition.BitsPerSecond < original.BitsPerSecond
		if selection == SelectAll || savesBandwidth && (offset == 0 || isCappedBelow(manifest, rendition.Track, original)) {
			variants = append(variants, rendition)
		}
	}
	return variants
}

// isCappedBelow reports whether the nominal bit rate of rendition is within maxRenditionShare of original.
func isCappedBelow(manifest *segment.Manifest, rendition segment.Track, original *segment.TrackInfo) bool {
	return float64(manifest.FindTrack(rendition).BitsPerSecond) <= maxRenditionShare*float64(original.BitsPerSecond)
}
