package playlist

import "github.com/dimora/playhead/internal/segment"

// Selection is the file name of a multivariant playlist, which determines its variants.
type Selection string

// Without an original, each lists the encoded tracks.
const (
	// SelectDefault lists the original, and the renditions that need clearly less bandwidth, or all if it needs a fallback.
	SelectDefault Selection = FileName
	// SelectAll also lists the other renditions, for a player that chooses among them by name.
	SelectAll      Selection = "all.m3u8"
	SelectOriginal Selection = "original.m3u8"
	// SelectEncoded lists only encoded tracks, all on the grid.
	SelectEncoded Selection = "encoded.m3u8"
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
	if original == nil || selection == SelectEncoded {
		return renditions
	}
	original = new(*original)
	switch original.PeakBitsPerSecond = original.ComputeDeclaredPeak(); {
	case selection == SelectOriginal,
		manifest.Original.IsStandalone && !original.NeedsFallback() && original.PeakBitsPerSecond <= renditions[0].PeakBitsPerSecond:
		return []segment.TrackInfo{*original}
	case manifest.Original.HasAlignedRenditions:
		for offset := range renditions {
			renditions[offset].Track = renditions[offset].Track.ToAligned()
		}
	case manifest.Original.IsStandalone, manifest.GetTimeline(original).FindLongestDuration() > segment.MaxUnalignedDuration:
		return renditions
	}
	if peak, lowest := manifest.FindLowestRenditionPeak(), &renditions[0]; peak > 0 {
		lowest.BitsPerSecond = min(lowest.BitsPerSecond, original.ComputeWorthwhileBitrate())
		lowest.PeakBitsPerSecond = min(lowest.PeakBitsPerSecond, peak)
	}
	variants := []segment.TrackInfo{*original}
	for offset, rendition := range renditions {
		savesBandwidth := rendition.PeakBitsPerSecond < original.PeakBitsPerSecond && rendition.BitsPerSecond < original.BitsPerSecond
		// A link that cannot carry a high peak needs every step below it, whatever the original's average.
		isWorthwhile := offset == 0 || original.PeakBitsPerSecond > startBitsPerSecond ||
			isCappedBelow(manifest, rendition.Track, original)
		if selection == SelectAll || original.NeedsFallback() || savesBandwidth && isWorthwhile {
			variants = append(variants, rendition)
		}
	}
	return variants
}

// isCappedBelow reports whether the nominal bit rate of rendition is clearly below that of original.
func isCappedBelow(manifest *segment.Manifest, rendition segment.Track, original *segment.TrackInfo) bool {
	return manifest.FindTrack(rendition).BitsPerSecond <= original.ComputeWorthwhileBitrate()
}
