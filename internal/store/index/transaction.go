package index

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/segment"
)

// Look-ups of new keys dominate the cost of Apply in a large index, and may wait
// for the disk, so they run in parallel before the commands run in order.
const (
	maxPrefetchGoroutines   = 8
	minKeysPerPrefetchGroup = 32
)

// LogEntry is one committed entry of the Raft log.
type LogEntry struct {
	Index, Term uint64
	Commands    []Command
}

// Apply atomically applies consecutive log entries, and returns the results of
// the commands of each.
func (x *Index) Apply(entries []LogEntry) (results [][]Result, changes Changes, err error) {
	err = x.useDatabase(func(db *pebble.DB) error {
		absentKeys, err := findAbsentKeys(db, listCommitKeys(entries))
		if err != nil {
			return err
		}
		tx := &transaction{batch: db.NewIndexedBatch(), state: *x.GetState(), absentKeys: absentKeys}
		defer tx.batch.Close()
		for _, entry := range entries {
			results = append(results, tx.applyEntry(entry))
		}
		tx.put([]byte{prefixState}, tx.state.appendTo(nil))
		if tx.err != nil {
			return tx.err
		}
		if err := tx.batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		x.state.Store(new(tx.state))
		changes = tx.changes
		return nil
	})
	return results, changes, err
}

// listCommitKeys returns the database keys that the Commit commands read.
func listCommitKeys(entries []LogEntry) (keys [][]byte) {
	for _, entry := range entries {
		for _, command := range entry.Commands {
			if commit, isCommit := command.(Commit); isCommit {
				keys = append(keys, encodeEntryKey(commit.Key), encodeTitleKey(prefixRetired, commit.Key.Title))
			}
		}
	}
	return keys
}

// findAbsentKeys returns the set of keys that db lacks. It overwrites keys.
func findAbsentKeys(db *pebble.DB, keys [][]byte) (map[string]bool, error) {
	var lookups errgroup.Group
	for group := range slices.Chunk(keys, max(minKeysPerPrefetchGroup, len(keys)/maxPrefetchGoroutines+1)) {
		lookups.Go(func() error {
			slices.SortFunc(group, bytes.Compare)
			return useIterator(db, nil, func(iterator *pebble.Iterator) error {
				for offset, key := range group {
					if iterator.SeekPrefixGE(key) {
						group[offset] = nil
					} else if err := iterator.Error(); err != nil {
						return err // The next seek would clear it.
					}
				}
				return nil
			})
		})
	}
	err := lookups.Wait()
	absentKeys := make(map[string]bool, len(keys))
	for _, key := range keys {
		absentKeys[string(key)] = true
	}
	return absentKeys, err
}

// transaction is the state of one call of Apply. Its methods record the first
// I/O error in err, which discards the transaction.
type transaction struct {
	batch *pebble.Batch
	state State
	// absentKeys holds keys that are in neither the database nor batch.
	absentKeys map[string]bool
	changes    Changes
	err        error
}

func (tx *transaction) applyEntry(entry LogEntry) []Result {
	tx.state.AppliedIndex, tx.state.AppliedTerm = entry.Index, entry.Term
	results := make([]Result, len(entry.Commands))
	for offset, command := range entry.Commands {
		results[offset] = command.apply(tx)
		results[offset].LogIndex = entry.Index
	}
	return results
}

func (tx *transaction) recordError(err error) { tx.err = cmp.Or(tx.err, err) }

func (tx *transaction) put(key, value []byte) {
	delete(tx.absentKeys, string(key))
	tx.recordError(tx.batch.Set(key, value, nil))
}

func (tx *transaction) putEntry(entry Entry) {
	tx.put(encodeEntryKey(entry.Key), entry.appendValue(make([]byte, 0, 256)))
}

func (tx *transaction) getEntry(key segment.Key) (Entry, bool) {
	if tx.absentKeys[string(encodeEntryKey(key))] {
		return Entry{}, false
	}
	entry, isFound, err := getEntry(tx.batch, key)
	tx.recordError(err)
	return entry, isFound
}

func (tx *transaction) isRetired(title segment.TitleVersion) bool {
	if tx.absentKeys[string(encodeTitleKey(prefixRetired, title))] {
		return false
	}
	err := checkNotRetired(tx.batch, title)
	if errors.Is(err, ErrRetired) {
		return true
	}
	tx.recordError(err)
	return false
}
