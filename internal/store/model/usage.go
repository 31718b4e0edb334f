package model

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// ValueOverheadBytes is about the disk space of an entry without its Value.
const ValueOverheadBytes = 64

// sizeClassLimits separates the objects that share disk blocks, and those that are stored as copies by default.
var sizeClassLimits = []int{4<<10 - 1, 64 << 10}

// Usage sums entries that are not packed, by all that their disk space depends on. The zero value is empty.
type Usage []classUsage

type classUsage struct {
	class                   usageClass
	entryCount, objectBytes int64
}

// usageClass holds, from its highest used byte down: 1 for metadata, the size class, k, and two bytes of holders.
type usageClass uint64

func classifyEntry(entry Entry) usageClass {
	sizeClass, _ := slices.BinarySearch(sizeClassLimits, entry.Size)
	class := usageClass(sizeClass)<<24 | usageClass(entry.Placement.DataShardCount)<<16 | usageClass(entry.Placement.GetNodes())
	if entry.Key.Track.Kind() == segment.KindMetadata {
		class |= 1 << 32
	}
	return class
}

// Add adds entry if sign is 1, and removes it if sign is -1. It modifies the array of u.
func (u *Usage) Add(entry Entry, sign int64) {
	class := classifyEntry(entry)
	offset, isFound := slices.BinarySearchFunc(*u, class, func(sum classUsage, class usageClass) int {
		return cmp.Compare(sum.class, class)
	})
	if !isFound {
		*u = slices.Insert(*u, offset, classUsage{class: class})
	}
	sum := &(*u)[offset]
	sum.objectBytes += sign * int64(entry.Size)
	if sum.entryCount += sign; sum.entryCount == 0 {
		*u = slices.Delete(*u, offset, offset+1)
	}
}

// EntryGroup stands for Count entries with the same holders and k, and a mean size of Size.
type EntryGroup struct {
	Count      int64
	Size       int
	IsMetadata bool
	// DataShardCount is 0 for entries with a Value.
	DataShardCount int
	Nodes          NodeSet
}

// ListGroups yields groups that together hold each entry once.
func (u Usage) ListGroups() iter.Seq[EntryGroup] {
	return func(yield func(EntryGroup) bool) {
		for _, sum := range u {
			if !yield(EntryGroup{
				Count: sum.entryCount, Size: int(sum.objectBytes / sum.entryCount), IsMetadata: sum.class>>32 == 1,
				DataShardCount: int(uint8(sum.class >> 16)), Nodes: NodeSet(sum.class),
			}) {
				return
			}
		}
	}
}

// CountEntries returns the numbers of entries outside and inside tracks of segment.KindMetadata.
func (u Usage) CountEntries() (segmentCount, metadataCount int64) {
	for group := range u.ListGroups() {
		if group.IsMetadata {
			metadataCount += group.Count
		} else {
			segmentCount += group.Count
		}
	}
	return segmentCount, metadataCount
}

// GetValueBytes returns the disk space that the group takes in the index of each node, or 0 if it has shards.
func (g EntryGroup) GetValueBytes() int64 {
	if g.DataShardCount > 0 {
		return 0
	}
	return g.Count * int64(ValueOverheadBytes+g.Size)
}

// SumValueBytes returns the sum of EntryGroup.GetValueBytes.
func (u Usage) SumValueBytes() (byteCount int64) {
	for group := range u.ListGroups() {
		byteCount += group.GetValueBytes()
	}
	return byteCount
}

// AppendTo appends the binary encoding of the usage.
func (u Usage) AppendTo(buffer []byte) []byte {
	for _, sum := range u {
		for _, field := range [...]uint64{uint64(sum.class), uint64(sum.entryCount), uint64(sum.objectBytes)} {
			buffer = binary.AppendUvarint(buffer, field)
		}
	}
	return buffer
}

// ReadUsage reverses Usage.AppendTo, and consumes the rest of input.
func ReadUsage(input *codec.Decoder) (usage Usage) {
	for input.Len() > 0 {
		usage = append(usage, classUsage{
			class: usageClass(input.ReadUvarint()), entryCount: int64(input.ReadAtMost(math.MaxInt64)),
			objectBytes: int64(input.ReadAtMost(math.MaxInt64)),
		})
	}
	return usage
}
