package index

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// LogEntry is one committed entry of the Raft log.
type LogEntry struct {
	Index, Term uint64
	Commands    []Command
}

// Apply atomically applies consecutive log entries, and returns the results of
// the commands of each.
func (x *Index) Apply(entries []LogEntry) (results [][]Result, changes Changes, err error) {
	err = x.useDatabase(func(db *pebble.DB) (err error) {
		defer func() {
			if err != nil {
				x.presence = presenceCache{}
			}
		}()
		tx := x.newTransaction(db, x.GetState(), x.GetUsage())
		defer tx.batch.Close()
		if err := tx.prefetch(db, entries); err != nil {
			return err
		}
		for _, entry := range entries {
			results = append(results, tx.applyEntry(entry))
		}
		tx.saveTitleTotals()
		tx.put([]byte{prefixTotals}, tx.usage.AppendTo(nil))
		tx.put([]byte{prefixState}, tx.state.AppendTo(nil))
		if tx.err != nil {
			return tx.err
		}
		x.hasColdTier.Store(tx.state.ColdTier.ID != 0)
		if err := tx.batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		x.usage.Store(new(tx.usage))
		x.state.Store(new(tx.state))
		changes = tx.changes
		return nil
	})
	return results, changes, err
}

// transaction is the state of one call of Apply. Its methods record the first
// I/O error in err, which discards the transaction.
type transaction struct {
	batch prefetchingBatch
	state model.State
	// presence covers the key of every Commit.
	presence      *presenceCache
	usage         model.Usage
	changedTotals map[segment.TitleVersion]*Totals
	// freedCount is the number of FreedShards of the current log entry.
	freedCount uint32
	changes    Changes
	err        error
}

func (tx *transaction) applyEntry(entry LogEntry) []Result {
	tx.state.AppliedIndex = entry.Index
	if entry.Term != tx.state.AppliedTerm {
		tx.state.AppliedTerm = entry.Term
		tx.startSpan(entry.Term)
	}
	tx.trimFreedShards()
	results := make([]Result, len(entry.Commands))
	for offset, command := range entry.Commands {
		results[offset] = command.apply(tx)
		results[offset].LogIndex = entry.Index
	}
	return results
}

func (tx *transaction) recordError(err error) { tx.err = cmp.Or(tx.err, err) }

func (tx *transaction) put(key, value []byte) {
	tx.batch.invalidateKey(key)
	tx.recordError(tx.batch.Set(key, value, nil))
}

func (tx *transaction) delete(key []byte) {
	tx.batch.invalidateKey(key)
	tx.recordError(tx.batch.Delete(key, nil))
}

func (tx *transaction) putEntry(entry model.Entry) {
	tx.put(encodeEntryKey(entry.Key), entry.AppendValue(make([]byte, 0, 256)))
}

// removeEntries deletes entries, which have one title version, for good.
func (tx *transaction) removeEntries(entries []model.Entry) {
	for _, entry := range entries {
		tx.delete(encodeEntryKey(entry.Key))
		tx.recordFreedShards(entry, nil)
	}
	tx.countEntries(-1, entries...)
}

func (tx *transaction) getEntry(key segment.Key) (model.Entry, bool) {
	entry, isFound, err := getEntry(tx.batch, key)
	tx.recordError(err)
	return entry, isFound
}

func (tx *transaction) isRetired(title segment.TitleVersion) bool {
	err := checkNotRetired(tx.batch, title)
	if errors.Is(err, model.ErrRetired) {
		return true
	}
	tx.recordError(err)
	return false
}
