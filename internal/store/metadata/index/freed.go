package index

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
)

// freedHistoryLength is the number of log entries for which the index keeps FreedShards: some tens of minutes at any peak.
const freedHistoryLength = 1 << 21

// FreedShards records shards that the index has ceased to reference. Snapshots carry these
// records, so a node that has crashed or was absent still frees its shards by their addresses.
type FreedShards struct {
	// Entry has only Key, Size and Placement, whose holders are the freed ones.
	model.Entry
	// IsFinal means that the object is packed or retired. Otherwise a
	// late ReplacePlacement can reference the shards again, until an AbortUploads.
	IsFinal bool
}

func encodeFreedKey(logIndex uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixFreed}, logIndex)
}

// recordFreedShards records the shards of old that successor lacks. successor is nil if there can be none.
func (tx *transaction) recordFreedShards(old model.Entry, successor *model.Placement) {
	freed := model.Entry{Key: old.Key, Size: old.Size, Placement: old.Placement}
	if successor != nil && successor.Upload == old.Placement.Upload {
		freed.Placement.Holders = slices.DeleteFunc(slices.Clone(old.Placement.Holders), func(holder model.Holder) bool {
			return slices.Contains(successor.Holders, holder)
		})
	}
	if len(freed.Placement.Holders) == 0 {
		return
	}
	tx.freedCount++
	tx.changes.HasFreedShards = true
	isFinal := successor == nil || failpoint.IsActive(failpoint.FreeWithoutAbort)
	key := binary.BigEndian.AppendUint32(encodeFreedKey(tx.state.AppliedIndex), tx.freedCount)
	tx.put(key, freed.AppendTo(appendBool(nil, isFinal)))
}

// trimFreedShards runs at the start of each log entry.
func (tx *transaction) trimFreedShards() {
	tx.freedCount = 0
	length := failpoint.ChooseValue(failpoint.SmallBuffers, uint64(freedHistoryLength), 128)
	if logIndex := tx.state.AppliedIndex; logIndex > length && logIndex%(length/8) == 0 {
		startIndex, err := getFreedStartIndex(tx.batch)
		tx.recordError(err)
		tx.recordError(tx.batch.DeleteRange(encodeFreedKey(0), encodeFreedKey(logIndex-length+1), nil))
		tx.put([]byte{prefixFreed}, binary.AppendUvarint(nil, max(startIndex, logIndex-length)))
	}
}

func getFreedStartIndex(reader pebble.Reader) (uint64, error) {
	logIndex, _, err := database.Get(reader, []byte{prefixFreed}, decodeLogIndex)
	return logIndex, err
}

// GetFreedStartIndex returns the log index after which the records of ScanFreedShards are complete.
func (x *Index) GetFreedStartIndex() (uint64, error) {
	return readValue(x, func(db *pebble.DB) (uint64, error) { return getFreedStartIndex(db) })
}

// ScanFreedShards yields the records of the log entries in (afterIndex, throughIndex], under the contract of ScanEntries.
func (x *Index) ScanFreedShards(afterIndex, throughIndex uint64) iter.Seq2[FreedShards, error] {
	readRecord := func(_ *pebble.DB, iterator *pebble.Iterator) (FreedShards, bool, error) {
		defer iterator.Next()
		entry, err := model.DecodeEntry(iterator.Value()[1:])
		return FreedShards{Entry: entry, IsFinal: iterator.Value()[0] == 1}, true, err
	}
	return scanPages(x, encodeFreedKey(afterIndex+1), encodeFreedKey(max(afterIndex, throughIndex)+1), readRecord)
}
