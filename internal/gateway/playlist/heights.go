package playlist

import (
	"cmp"
	"math"
	"slices"

	"github.com/dimora/playhead/internal/segment"
)

// Heights bounds and orders the variants of a playlist, in pixels of a 16:9 picture. A zero field has no effect.
type Heights struct {
	Min, Max int
	// First selects the variant that is listed first, with which many players start.
	First int
}

// computeHeight returns the height of the smallest 16:9 box that holds a variant, in either orientation.
func computeHeight(variant *segment.TrackInfo) int {
	if !variant.Track.IsCopied() {
		return segment.Renditions[variant.Track.ToEncoded().Ordinal()].Height
	}
	return max(min(variant.Width, variant.Height), max(variant.Width, variant.Height)*9/16)
}

// listBoundedVariants is listVariants within heights. If no variant lies within them,
// it keeps the highest that does not exceed heights.Max, or else the lowest.
func listBoundedVariants(manifest *segment.Manifest, selection Selection, heights Heights) []segment.TrackInfo {
	maxHeight := cmp.Or(heights.Max, math.MaxInt)
	original := manifest.FindTrack(segment.TrackOriginal)
	if original != nil && selection != SelectOriginal && computeHeight(original) > maxHeight {
		selection = SelectEncoded
	}
	variants := listVariants(manifest, selection)
	if len(variants) == 0 {
		return nil
	}
	compareHeights := func(a, b segment.TrackInfo) int { return computeHeight(&a) - computeHeight(&b) }
	maxHeight = max(maxHeight, computeHeight(new(slices.MinFunc(variants, compareHeights))))
	variants = slices.DeleteFunc(variants, func(variant segment.TrackInfo) bool { return computeHeight(&variant) > maxHeight })
	minHeight := min(heights.Min, computeHeight(new(slices.MaxFunc(variants, compareHeights))))
	variants = slices.DeleteFunc(variants, func(variant segment.TrackInfo) bool { return computeHeight(&variant) < minHeight })
	if heights.First > 0 {
		computeDistance := func(variant segment.TrackInfo) float64 {
			return math.Abs(float64(computeHeight(&variant) - heights.First))
		}
		slices.SortStableFunc(variants, func(a, b segment.TrackInfo) int { return cmp.Compare(computeDistance(a), computeDistance(b)) })
	}
	return variants
}
