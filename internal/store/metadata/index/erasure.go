package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// titleCompactionBytes is about what the compaction of one title version rewrites, at any size of the index.
const titleCompactionBytes = 128 << 20

// maxCompactionRounds allows for an automatic compaction that moves an entry to a lower level ahead of its deletion.
const maxCompactionRounds = 4

// maxErasureCompactions exceeds the number of compactions that one flush usually makes due at once.
const maxErasureCompactions = 4

// ErrSnapshotOpen means that a snapshot keeps the values of retired title versions on the disk.
var ErrSnapshotOpen = errors.New("another store node is copying the index")

func (tx *transaction) scheduleErasure(title segment.TitleVersion) {
	tx.put(title.AppendTo([]byte{prefixErasure}), nil)
	tx.scheduleLogErasure()
}

func (tx *transaction) scheduleLogErasure() {
	tx.put([]byte{prefixErasure}, binary.AppendUvarint(nil, tx.state.AppliedIndex))
}

// GetErasureIndex returns 0, or a log index after which no applied log entry holds a value of a retired title version.
func (x *Index) GetErasureIndex() (logIndex uint64, err error) {
	err = x.read(func(db *pebble.DB) (err error) {
		logIndex, _, err = database.Get(db, []byte{prefixErasure}, decodeLogIndex)
		return err
	})
	return logIndex, err
}

func decodeLogIndex(value []byte) (uint64, error) {
	input := codec.NewDecoder(value)
	return input.ReadUvarint(), input.Finish("log index")
}

// EraseRetiredValues rewrites the tables that hold deleted entries of retired title versions.
func (x *Index) EraseRetiredValues(ctx context.Context) error {
	return x.read(func(db *pebble.DB) error {
		var titles []segment.TitleVersion
		bounds := &pebble.IterOptions{LowerBound: []byte{prefixErasure, 0}, UpperBound: []byte{prefixErasure + 1}}
		err := useIterator(db, bounds, func(iterator *pebble.Iterator) error {
			for iterator.First(); iterator.Valid(); iterator.Next() {
				titles = append(titles, decodeCurrentTitle(iterator))
			}
			return nil
		})
		if err != nil || len(titles) == 0 {
			return err
		} else if x.HasCheckpoint() {
			return ErrSnapshotOpen
		}
		if err := x.compactTitles(ctx, db, titles); err != nil {
			return err
		} else if err := x.config.Join(currentDirectory).EraseObsoleteFiles(ctx, db); err != nil {
			return err
		} else if x.HasCheckpoint() { // It was opened meanwhile.
			return ErrSnapshotOpen
		}
		for _, title := range titles {
			if err := db.Delete(title.AppendTo([]byte{prefixErasure}), pebble.NoSync); err != nil {
				return err
			}
		}
		return nil
	})
}

// compactTitles returns once the live tables of db hold no entry of titles, which are sorted and retired.
func (x *Index) compactTitles(ctx context.Context, db *pebble.DB, titles []segment.TitleVersion) error {
	defer x.erasedBounds.Store(nil)
	for range maxCompactionRounds {
		var ranges []pebble.KeyRange
		for _, title := range titles {
			entries := pebble.KeyRange{Start: encodeEntryKey(title.Key(0, 0)), End: encodePackKey(model.PackName{Title: title})}
			statistics, err := db.ScanStatistics(ctx, entries.Start, entries.End, pebble.ScanStatisticsOptions{})
			if counts := statistics.Accumulated.KindsCount; err != nil {
				return err
			} else if counts[pebble.InternalKeyKindSet]+counts[pebble.InternalKeyKindSetWithDelete] > 0 {
				ranges = append(ranges, entries)
			}
		}
		if len(ranges) == 0 {
			return nil
		} else if int64(len(ranges))*titleCompactionBytes > db.Metrics().Total().TablesSize {
			ranges = []pebble.KeyRange{{Start: ranges[0].Start, End: ranges[len(ranges)-1].End}}
		}
		var bounds [][]byte
		for _, entries := range ranges {
			bounds = append(bounds, entries.Start, entries.End)
		}
		x.erasedBounds.Store(&bounds)
		for _, entries := range ranges {
			if err := db.Compact(ctx, entries.Start, entries.End, true); err != nil {
				return err
			}
		}
	}
	return errors.New("the index still holds purged entries after its compaction")
}

// selectSpanPolicy is a pebble.SpanPolicyFunc. It ends new tables at erasedBounds, so that the deletions of a title
// descend in a table of their own, which overlaps one table of the next level. See journal/store-at-full-size.md.
func (x *Index) selectSpanPolicy(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	if bounds := x.erasedBounds.Load(); bounds != nil {
		if offset := slices.IndexFunc(*bounds, func(bound []byte) bool { return bytes.Compare(bound, startKey) > 0 }); offset >= 0 {
			endKey = (*bounds)[offset]
		}
	}
	// Pebble would take the keys of a title for old versions of its first one, and put their values into separate blocks.
	return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, endKey, nil
}

// getCompactionConcurrency adds slots during an erasure, because pebble starts a manual compaction only after all that are due.
func (x *Index) getCompactionConcurrency() (lower, upper int) {
	if x.erasedBounds.Load() != nil {
		lower = min(runtime.GOMAXPROCS(0)/2, maxErasureCompactions) // The other cores stay free for commits.
	}
	return max(lower, 1), max(lower, 3)
}

// FlushThrough makes the log entries through logIndex durable in the index, or fails if it has not applied them.
func (x *Index) FlushThrough(ctx context.Context, logIndex uint64) error {
	return x.read(func(db *pebble.DB) error {
		if x.GetState().AppliedIndex < logIndex {
			return ErrUnavailable
		} else if failpoint.IsActive(failpoint.ErasureBeforeFlush) {
			return nil
		}
		return database.Flush(ctx, db)
	})
}
