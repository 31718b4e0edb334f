package demand

import "github.com/dimora/playhead/internal/segment"

// BuildIndexDemand returns demand for the index pass that publishes record number of segment.TrackIndexRecord. At tier
// Background it takes only idle slots. At another tier it precedes background work, but yields to all playback.
func BuildIndexDemand(title segment.TitleRef, number uint32, tier Tier) Demand {
	return Demand{
		Title: title, Tracks: []segment.Track{segment.TrackIndexRecord}, Position: segment.GetStart(number), Rate: 1,
		Windows: []Window{{Tier: tier, Range: segment.Range{Start: number, End: number + 1}}}, IsJob: tier == Background,
	}
}
