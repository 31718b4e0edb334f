// Package storepb is the protocol of the store nodes.
package storepb

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// MaxObjectBytes is the size limit of one stored object.
const MaxObjectBytes = 32 << 20

// MaxUngrantedBytes is the size of the largest transfer that can do without a grant. Such transfers share packets.
const MaxUngrantedBytes = 16 << 10

// MaxProvenanceBytes is the size limit of Request.Provenance.
const MaxProvenanceBytes = 64 << 10

// MaxRetiredTitles is the length limit of RetireTitlesRequest.Titles.
const MaxRetiredTitles = 128

// TypicalEntryBytes is a buffer capacity that fits the encoding of most index entries.
const TypicalEntryBytes = 144

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the value of Request.Checksum for data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// NewFailure returns a response with code and a formatted message.
func NewFailure(code Code, format string, arguments ...any) *Response {
	return &Response{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// ComputeAge returns the value of Request.AgeMilliseconds.
func ComputeAge(dueTime time.Time) int32 { return int32(time.Since(dueTime).Milliseconds()) }

// IsWrite reports whether the operation carries data to the node.
func (r *Request) IsWrite() bool {
	return r.Operation == Operation_PUBLISH || r.Operation == Operation_WRITE_SHARD
}

// IsLargeRead reports whether the request is for a shard that needs a grant.
func (r *Request) IsLargeRead() bool {
	return r.Operation == Operation_READ_SHARD && r.Size > MaxUngrantedBytes
}

// CheckSizes returns an error unless the store accepts an object of size bytes with provenance.
func CheckSizes(size int, provenance []byte) error {
	if size < 1 || size > MaxObjectBytes {
		return fmt.Errorf("size is %d bytes, expected 1 to %d", size, MaxObjectBytes)
	}
	if len(provenance) > MaxProvenanceBytes {
		return fmt.Errorf("provenance has %d bytes, expected at most %d", len(provenance), MaxProvenanceBytes)
	}
	return nil
}

// NewTitleSnapshot encodes the ready indexes of each track of title.
func NewTitleSnapshot(title segment.TitleVersion, ready map[segment.Track]segment.IndexSet) *TitleSnapshot {
	snapshot := &TitleSnapshot{Title: title.AppendTo(nil)}
	for track, indexes := range ready {
		for _, readyRange := range indexes {
			snapshot.Ranges = append(snapshot.Ranges, uint32(track), readyRange.Start, readyRange.End)
		}
	}
	return snapshot
}

// DecodeReadySets reverses NewTitleSnapshot.
func (s *TitleSnapshot) DecodeReadySets() (map[segment.Track]segment.IndexSet, error) {
	if len(s.Ranges)%3 != 0 {
		return nil, fmt.Errorf("snapshot has %d range values, expected a multiple of 3", len(s.Ranges))
	}
	ready := map[segment.Track]segment.IndexSet{}
	for values := range slices.Chunk(s.Ranges, 3) {
		track := segment.Track(values[0])
		indexes := ready[track]
		indexes.AddRange(segment.Range{Start: values[1], End: values[2]})
		ready[track] = indexes
	}
	return ready, nil
}

// EncodeLineage returns WatchResponse.Epochs.
func EncodeLineage(lineage segment.Lineage) (epochs []uint32) {
	for _, epoch := range lineage {
		epochs = append(epochs, uint32(epoch))
	}
	return epochs
}

// DecodeLineage reverses EncodeLineage.
func DecodeLineage(epochs []uint32) (lineage segment.Lineage) {
	for _, epoch := range epochs {
		lineage = append(lineage, segment.Epoch(epoch))
	}
	return lineage
}

// GetDelaySeconds returns the age of the node's oldest write or proposal. Background work yields to it. l may be nil.
func (l *NodeLoad) GetDelaySeconds() float32 { return max(l.GetStallSeconds(), l.GetProposalSeconds()) }
