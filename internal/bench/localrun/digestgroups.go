package localrun

import (
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/sealed"
)

const (
	// digestGroupBytes is the plaintext whose chunks share a digest record in package sealed.
	digestGroupBytes = 256 << 20
	// maxReadAhead exceeds the soon window at a rate of 2, and maxReadBehind a GOP with the interleaving of the tracks.
	maxReadAhead, maxReadBehind = 150 * time.Second, 20 * time.Second
)

// digestGroups holds, by the ID of a title that is played as an original, the groups whose digest records a replay can read.
// Leaving out the others saves a third of the store's disks and of the bytes that a preparation copies. See journal/peak.md.
type digestGroups map[string]map[uint32]bool

// playedRange bounds the positions of one viewer since its latest absolute seek, however long it has stalled.
type playedRange struct {
	title         *trace.Title
	low, high, at time.Duration
	rate          float64
}

// findDigestGroups assumes a constant bit rate, which looped clips have.
func findDigestGroups(replayed *trace.Trace, chunkBytes int) digestGroups {
	groups, ranges := digestGroups{}, make([]playedRange, len(replayed.ViewerIDs))
	for _, event := range replayed.Events {
		played := &ranges[event.ViewerIndex]
		played.high, played.at = played.high+time.Duration(played.rate*float64(event.At-played.at)), event.At
		if played.title != nil && played.title.Group == groupOriginals {
			groups.addRange(played, chunkBytes)
		}
		if event.Title != nil {
			played.title = event.Title
		}
		if event.HasRate {
			played.rate = event.Rate
		}
		if event.HasPosition {
			played.low, played.high = event.Position, event.Position
		} else if event.HasSkip {
			played.low, played.high = played.low+min(event.Position, 0), played.high+max(event.Position, 0)
		}
	}
	return groups
}

// addRange also adds both ends of the title, which hold its headers.
func (g digestGroups) addRange(played *playedRange, chunkBytes int) {
	title := played.title
	findGroup := func(position time.Duration, offsetBytes int) uint32 {
		return uint32(max(position.Seconds()*title.Cost.BytesPerSecond+float64(offsetBytes), 0) / digestGroupBytes)
	}
	if g[title.ID] == nil {
		g[title.ID] = map[uint32]bool{0: true, findGroup(title.Duration, -chunkBytes): true, findGroup(title.Duration, 0): true}
	}
	for group := findGroup(played.low-maxReadBehind, -chunkBytes); group <= findGroup(played.high+maxReadAhead, 0); group++ {
		g[title.ID][group] = true
	}
}

// isNeeded reports whether the replay can read the object with key of the title id. A nil g needs all objects.
func (g digestGroups) isNeeded(id string, key segment.Key) bool {
	isGroup := key.Track == segment.TrackBlockDigests && key.Index >= sealed.MaxChunkCount
	return !isGroup || g[id] == nil || g[id][key.Index-sealed.MaxChunkCount]
}
