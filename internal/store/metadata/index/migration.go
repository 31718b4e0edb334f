package index

import (
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// migrationBatchLength is the number of keys that the migration reads for each write.
const migrationBatchLength = 20_000

// loadUsage first derives the totals and the orders of an index in a format before 8.
func (x *Index) loadUsage(db *pebble.DB, state *model.State) (model.Usage, error) {
	usage, isFound, err := database.Get(db, []byte{prefixTotals}, func(value []byte) (model.Usage, error) {
		input := codec.NewDecoder(value)
		return model.ReadUsage(input), input.Finish("usage")
	})
	if isFound || err != nil || state.AppliedIndex == 0 {
		return usage, err
	}
	x.config.Logger.Info("summing the entries of each title, once after the upgrade", "entry_count", state.EntryCount)
	return x.deriveTotals(db, state)
}

// deriveTotals changes no key of the old format. It writes the key that loadUsage reads last, and a crash
// loses only the latest writes, so the next start finds either all totals or none that count.
func (x *Index) deriveTotals(db *pebble.DB, state *model.State) (model.Usage, error) {
	tx := x.newTransaction(db, state, nil)
	defer func() { tx.batch.Close() }()
	if !failpoint.IsActive(failpoint.MigrationKeepsPartialTotals) {
		tx.recordError(tx.batch.DeleteRange([]byte{prefixTotals}, []byte{prefixOrder + 1}, nil))
	}
	commitBatch := func() error {
		if tx.saveTitleTotals(); tx.err != nil {
			return tx.err
		}
		committed := tx.batch
		defer committed.Close()
		tx = x.newTransaction(db, state, tx.usage)
		return committed.Commit(pebble.NoSync)
	}
	bounds := &pebble.IterOptions{LowerBound: []byte{prefixEntry}, UpperBound: []byte{prefixEntry + 1}}
	err := useIterator(db, bounds, func(iterator *pebble.Iterator) (err error) {
		for isValid, keyCount := iterator.First(), 1; isValid && err == nil; isValid, keyCount = iterator.Next(), keyCount+1 {
			if tx.countCurrentRecord(iterator); keyCount%migrationBatchLength == 0 {
				err = commitBatch()
			}
		}
		return err
	})
	if err = cmp.Or(err, commitBatch(), db.Flush()); err != nil {
		return nil, err
	}
	tx.put([]byte{prefixFreed}, binary.AppendUvarint(nil, state.AppliedIndex))
	tx.put([]byte{prefixTotals}, tx.usage.AppendTo(nil))
	if err := commitBatch(); err != nil {
		return nil, err
	}
	return tx.usage, db.Flush()
}

func (tx *transaction) countCurrentRecord(iterator *pebble.Iterator) {
	if isAtTombstone(iterator) {
		return
	}
	title := decodeCurrentTitle(iterator)
	isFirstRecord := tx.loadTotals(title).IsEmpty()
	if isAtEntry(iterator) {
		entry, err := decodeCurrentEntry(iterator)
		tx.recordError(err)
		tx.countEntries(1, entry)
	} else {
		record, err := decodeCurrentPack(iterator)
		tx.recordError(err)
		tx.countPack(1, record)
	}
	if isFirstRecord {
		tx.markSiblings(title.TitleHash)
	}
}
