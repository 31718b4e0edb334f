package index

import (
	"bytes"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

const (
	maxReadGoroutines = 8
	// minGroupLength reads are worth a goroutine and an iterator. maxGroupLength spreads the costly key ranges over the goroutines.
	minGroupLength, maxGroupLength = 4, 32
)

// prefetchingBatch answers Get from values that were read in parallel before its first write. Apply is
// serial, and among millions of titles one read costs as much as several commits. See journal/store-at-full-size.md.
type prefetchingBatch struct {
	*pebble.Batch
	// values points to nil for a key that is absent. A write removes its key.
	values map[string]*[]byte
	// scans holds at most one scan for each title version. A write of any of its entries or packs removes that.
	scans map[segment.TitleVersion]*titleScan
}

// titleScan holds the packs for a BeginPack, or the result of readRunEntries for a CommitPack.
type titleScan struct {
	packs                []PackRecord
	runs                 []keyRun
	entries              []model.Entry
	hasPacks, isComplete bool
}

func newPrefetchingBatch(db *pebble.DB) prefetchingBatch {
	return prefetchingBatch{db.NewIndexedBatch(), map[string]*[]byte{}, map[segment.TitleVersion]*titleScan{}}
}

// invalidateKey must accompany each write of key.
func (b prefetchingBatch) invalidateKey(key []byte) {
	delete(b.values, string(key))
	if len(b.scans) > 0 && key[0] == prefixEntry {
		delete(b.scans, codec.NewDecoder(key[1:]).ReadTitle())
	}
}

func (b prefetchingBatch) Get(key []byte) ([]byte, io.Closer, error) {
	value, isPrefetched := b.values[string(key)]
	if !isPrefetched {
		return b.Batch.Get(key)
	} else if *value == nil {
		return nil, nil, pebble.ErrNotFound
	}
	return *value, io.NopCloser(nil), nil
}

// parallelRead is a read whose first seek is to key.
type parallelRead struct {
	key  []byte
	read func(*pebble.Iterator) error
}

// runReads reads in key order, in which consecutive seeks reuse open tables and blocks.
func runReads(db *pebble.DB, reads []parallelRead) error {
	slices.SortFunc(reads, func(left, right parallelRead) int { return bytes.Compare(left.key, right.key) })
	var readers errgroup.Group
	readers.SetLimit(maxReadGoroutines)
	for group := range slices.Chunk(reads, min(max(minGroupLength, len(reads)/maxReadGoroutines+1), maxGroupLength)) {
		readers.Go(func() error {
			return useIterator(db, titleIterOptions, func(iterator *pebble.Iterator) error {
				for _, next := range group {
					if err := next.read(iterator); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return readers.Wait()
}

// prefetch loads the presence blocks of entries, and the keys that they are likely to read. It must precede the first write.
func (tx *transaction) prefetch(db *pebble.DB, entries []LogEntry) error {
	var reads []parallelRead
	misses := tx.presence.listMisses(entries, tx.state.ColdTier.PackCount > 0)
	for _, miss := range misses {
		reads = append(reads, parallelRead{miss.firstKey, miss.readPresence})
	}
	for _, entry := range entries {
		for _, command := range entry.Commands {
			reads = tx.batch.appendScan(reads, command)
			for _, key := range tx.listLikelyReads(command) {
				if tx.batch.values[string(key)] != nil {
					continue
				}
				value := new([]byte)
				tx.batch.values[string(key)] = value
				reads = append(reads, parallelRead{key, func(iterator *pebble.Iterator) error {
					if iterator.SeekPrefixGE(key) && bytes.Equal(iterator.Key(), key) {
						*value = append([]byte{}, iterator.Value()...)
					}
					return iterator.Error()
				}})
			}
		}
	}
	err := runReads(db, reads)
	for _, miss := range misses {
		tx.presence.current[miss.block] = miss.presence
	}
	return err
}

func (b prefetchingBatch) appendScan(reads []parallelRead, command Command) []parallelRead {
	switch c := command.(type) {
	case BeginPack:
		scan := &titleScan{hasPacks: true}
		b.scans[c.Title] = scan
		return append(reads, parallelRead{encodePackKey(model.PackName{Title: c.Title}), func(iterator *pebble.Iterator) (err error) {
			scan.packs, err = readPacks(iterator, c.Title)
			return err
		}})
	case CommitPack:
		scan := &titleScan{runs: c.runs}
		b.scans[c.Title] = scan
		return append(reads, parallelRead{encodeTombstoneKey(c.Title), func(iterator *pebble.Iterator) (err error) {
			scan.entries, scan.isComplete, err = readRunEntries(iterator, c.PackRecord)
			return err
		}})
	}
	return reads
}

func (tx *transaction) listLikelyReads(command Command) [][]byte {
	appendTotalsKey := func(title segment.TitleVersion, keys ...[]byte) [][]byte {
		if tx.presence.findTotals(title) == nil {
			keys = append(keys, encodeTotalsKey(title))
		}
		return keys
	}
	switch c := command.(type) {
	case Commit:
		if totals := tx.presence.findTotals(c.Key.Title); totals == nil || totals.selectOrders()&OrderUnpackedSegments == 0 {
			return appendTotalsKey(c.Key.Title, encodeWatchedKey(c.Key.Title))
		}
	case ReplacePlacement:
		return appendTotalsKey(c.Key.Title, encodeEntryKey(c.Key))
	case TouchTitle:
		return appendTotalsKey(c.Title, encodeWatchedKey(c.Title))
	case BeginPack:
		return [][]byte{encodeTombstoneKey(c.Title), encodePendingKey(c.PackName), encodePackKey(c.PackName)}
	case CommitPack:
		return appendTotalsKey(c.Title, encodeWatchedKey(c.Title), encodePendingKey(c.PackName), encodePackKey(c.PackName))
	}
	return nil
}
