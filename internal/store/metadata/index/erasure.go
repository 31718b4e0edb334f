package index

import (
	"context"
	"encoding/binary"
	"errors"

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
		if err := compactTitles(ctx, db, titles); err != nil {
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
func compactTitles(ctx context.Context, db *pebble.DB, titles []segment.TitleVersion) error {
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
		for _, entries := range ranges {
			if err := db.Compact(ctx, entries.Start, entries.End, true); err != nil {
				return err
			}
		}
	}
	return errors.New("the index still holds purged entries after its compaction")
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
