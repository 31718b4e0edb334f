package playlist

import (
	"cmp"
	"math"
	"slices"

	"github.com/dimora/playhead/internal/segment"
)

// startBitsPerSecond is the highest peak bit rate of an original with which a viewer starts who has stated no limit.
const startBitsPerSecond = 8_000_000

// Bounds selects and orders the variants of a playlist for one viewer. A zero field has no effect.
type Bounds struct {
	// Min and Max are heights, in pixels of a 16:9 picture.
	Min, Max int
	// First is the height of the variant that is listed first, with which many players start.
	First int
	// MaxBitsPerSecond limits the peak bit rate of the video.
	MaxBitsPerSecond int
	// CannotAdapt marks a player that would not leave a variant whose codec or bit rate it cannot play.
	CannotAdapt bool
	// DecodesCopiedAudio means that audio beside the original needs no fallback.
	DecodesCopiedAudio bool
}

// allowsOriginal reports whether a playlist that has other variants can list original.
func (b Bounds) allowsOriginal(original *segment.TrackInfo) bool {
	maxBitsPerSecond := math.MaxInt
	if b.CannotAdapt {
		maxBitsPerSecond = startBitsPerSecond
	}
	return computeHeight(original) <= cmp.Or(b.Max, math.MaxInt) && (!b.CannotAdapt || !original.NeedsFallback()) &&
		original.ComputeDeclaredPeak() <= cmp.Or(b.MaxBitsPerSecond, maxBitsPerSecond)
}

// computeHeight returns the height of the smallest 16:9 box that holds a variant, in either orientation.
func computeHeight(variant *segment.TrackInfo) int {
	if !variant.Track.IsCopied() {
		return segment.Renditions[variant.Track.ToEncoded().Ordinal()].Height
	}
	return max(min(variant.Width, variant.Height), max(variant.Width, variant.Height)*9/16)
}

// listBoundedVariants is listVariants within bounds. If no variant lies within them,
// it keeps the highest that does not exceed bounds.Max, or else the lowest.
func listBoundedVariants(manifest *segment.Manifest, selection Selection, bounds Bounds) []segment.TrackInfo {
	maxHeight := cmp.Or(bounds.Max, math.MaxInt)
	original := manifest.FindTrack(segment.TrackOriginal)
	if original != nil && selection != SelectOriginal &&
		(!bounds.allowsOriginal(original) || manifest.Original.HasOverlaps && bounds.CannotAdapt) {
		selection = SelectEncoded
	}
	variants := listVariants(manifest, selection)
	if len(variants) == 0 {
		return nil
	}
	if variants[0].Track.IsCopied() && variants[0].PeakBitsPerSecond > cmp.Or(bounds.MaxBitsPerSecond, startBitsPerSecond) {
		variants = append(variants[1:], variants[0]) // A player moves up to it if its link allows.
	}
	lowestPeak := slices.MinFunc(variants, func(a, b segment.TrackInfo) int { return a.PeakBitsPerSecond - b.PeakBitsPerSecond })
	maxPeak := max(cmp.Or(bounds.MaxBitsPerSecond, math.MaxInt), lowestPeak.PeakBitsPerSecond)
	variants = slices.DeleteFunc(variants, func(variant segment.TrackInfo) bool { return variant.PeakBitsPerSecond > maxPeak })
	compareHeights := func(a, b segment.TrackInfo) int { return computeHeight(&a) - computeHeight(&b) }
	maxHeight = max(maxHeight, computeHeight(new(slices.MinFunc(variants, compareHeights))))
	variants = slices.DeleteFunc(variants, func(variant segment.TrackInfo) bool { return computeHeight(&variant) > maxHeight })
	minHeight := min(bounds.Min, computeHeight(new(slices.MaxFunc(variants, compareHeights))))
	variants = slices.DeleteFunc(variants, func(variant segment.TrackInfo) bool { return computeHeight(&variant) < minHeight })
	if bounds.First > 0 {
		computeDistance := func(variant segment.TrackInfo) float64 {
			return math.Abs(float64(computeHeight(&variant) - bounds.First))
		}
		slices.SortStableFunc(variants, func(a, b segment.TrackInfo) int { return cmp.Compare(computeDistance(a), computeDistance(b)) })
	}
	return variants
}
