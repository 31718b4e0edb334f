package onboard

import (
	"path"
	"strings"

	"github.com/dimora/playhead/internal/segment"
)

// Partition is one of Count disjoint sets of titles. The zero value holds all.
type Partition struct {
	Index, Count int
	// Depth is the number of leading path elements that select the partition of a title.
	// Every partition lists the directories that have fewer.
	Depth int
}

// locate reports whether a title in directory belongs to p, and whether one in or below it can.
func (p Partition) locate(directory string) (isOwned, mayOwnDescendants bool) {
	if p.Count <= 1 || directory == "" {
		return true, true
	}
	elements := strings.Split(directory, "/")
	isOwned = segment.HashTitle(path.Join(elements[:min(len(elements), p.Depth)]...))%uint64(p.Count) == uint64(p.Index)
	return isOwned, isOwned || len(elements) < p.Depth
}
