// Package placement maps the members and a key to shard holders and a repair owner. Its functions are pure.
package placement

import (
	"slices"

	"github.com/dimora/playhead/internal/segment"
)

// RotateByKey returns a copy of members, rotated by a hash of key. Every process
// derives the same order, so a read starts at the node that coordinated the publish.
func RotateByKey[Element any](members []Element, key segment.Key) []Element {
	if len(members) == 0 {
		return nil
	}
	first := (key.Title.TitleHash + uint64(key.Track) + uint64(key.Index)) % uint64(len(members))
	return slices.Concat(members[first:], members[:first])
}
