package index

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// scanPageLength is the number of records that a scan reads under one lock.
const scanPageLength = 512

// Title describes a title version that has entries.
type Title struct {
	segment.TitleVersion
	// ID and WatchedAt are zero until a TouchTitle sets them.
	ID        string
	WatchedAt time.Time
}

// Lookup returns the entry of key, ErrNotFound or ErrRetired.
func (x *Index) Lookup(key segment.Key) (entry model.Entry, err error) {
	err = x.read(func(db *pebble.DB) (err error) {
		var isFound bool
		if entry, isFound, err = getEntry(db, key); isFound || err != nil {
			return err
		}
		if x.hasColdTier.Load() {
			if entry, isFound, err = findPackedEntry(db, key); isFound || err != nil {
				return err
			}
		}
		if err := checkNotRetired(db, key.Title); err != nil {
			return err
		}
		return model.ErrNotFound
	})
	return entry, err
}

// GetTitle returns the ID and the last-watched time that are recorded for version.
func (x *Index) GetTitle(version segment.TitleVersion) (Title, error) {
	return readValue(x, func(db *pebble.DB) (Title, error) { return getTitle(db, version) })
}

// FindTitleID returns the ID that version, or another stored or retired version with its hash, has recorded, or "".
// If it is "", isStored reports whether version has entries.
func (x *Index) FindTitleID(version segment.TitleVersion) (id string, isStored bool, err error) {
	err = x.read(func(db *pebble.DB) error {
		title, err := getTitle(db, version)
		if id = title.ID; id != "" || err != nil {
			return err
		}
		return useIterator(db, newHashIterOptions(prefixEntry, version.TitleHash), func(iterator *pebble.Iterator) error {
			for iterator.First(); iterator.Valid() && id == ""; {
				isRetired := isAtTombstone(iterator)
				if isRetired {
					id = string(iterator.Value())
				}
				other, err := skipTitle(iterator)
				if err == nil && !isRetired {
					title, err = getTitle(db, other)
					id, isStored = title.ID, isStored || other == version
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
	return id, isStored, err
}

// newHashIterOptions bounds an iterator to the keys with prefix of the versions with titleHash.
func newHashIterOptions(prefix byte, titleHash uint64) *pebble.IterOptions {
	lowerBound := segment.TitleVersion{TitleHash: titleHash}.AppendTo([]byte{prefix})
	upperBound := encodeTitleEnd(segment.TitleVersion{TitleHash: titleHash, Version: math.MaxUint64})
	upperBound[0] = prefix
	return &pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound}
}

// HasRetiredVersion reports whether any version of the title with titleHash has been retired.
func (x *Index) HasRetiredVersion(titleHash uint64) (isFound bool, err error) {
	err = x.read(func(db *pebble.DB) error {
		return useIterator(db, newHashIterOptions(prefixEntry, titleHash), func(iterator *pebble.Iterator) error {
			for iterator.First(); iterator.Valid() && !isFound; iterator.Next() {
				isFound = isAtTombstone(iterator)
			}
			return nil
		})
	})
	return isFound, err
}

// GetReadySets returns the committed indexes of each track of title, or ErrRetired.
func (x *Index) GetReadySets(title segment.TitleVersion) (map[segment.Track]segment.IndexSet, error) {
	readySets := map[segment.Track]segment.IndexSet{}
	addRun := func(run keyRun) {
		readySet := readySets[run.track]
		readySet.AddRange(segment.Range{Start: run.start, End: run.start + run.length})
		readySets[run.track] = readySet
	}
	return readySets, x.read(func(db *pebble.DB) error {
		return useIterator(db, titleIterOptions, func(iterator *pebble.Iterator) error {
			if iterator.SeekPrefixGE(encodeTombstoneKey(title)) && isAtTombstone(iterator) {
				return model.ErrRetired
			}
			for ; isAtEntry(iterator); iterator.Next() {
				key, err := decodeCurrentKey(iterator)
				if err != nil {
					return err
				}
				addRun(keyRun{track: key.Track, start: key.Index, length: 1})
			}
			if !iterator.Valid() {
				return nil
			}
			records, err := readPacks(iterator, title)
			for _, record := range records {
				for _, run := range record.runs {
					addRun(run)
				}
			}
			return err
		})
	})
}

// ScanEntries yields the entries at and after from in key order, without those in packs. It includes
// every entry that exists throughout the scan, and holds no resources while the
// loop body runs. An error ends the sequence.
func (x *Index) ScanEntries(from segment.Key) iter.Seq2[model.Entry, error] {
	return scanPages(x, encodeEntryKey(from), []byte{prefixEntry + 1}, readEntryRecord)
}

func readEntryRecord(_ *pebble.DB, iterator *pebble.Iterator) (model.Entry, bool, error) {
	defer iterator.Next()
	if !isAtEntry(iterator) {
		return model.Entry{}, false, nil // A title version has few pack records, and a seek costs more than they do.
	}
	entry, err := decodeCurrentEntry(iterator)
	return entry, true, err
}

// ScanTitles yields the title versions at and after from that have entries or packs, under the contract of ScanEntries.
func (x *Index) ScanTitles(from segment.TitleVersion) iter.Seq2[Title, error] {
	readRecord := func(db *pebble.DB, iterator *pebble.Iterator) (Title, bool, error) {
		defer iterator.Next()
		title, err := getTitle(db, decodeCurrentTitle(iterator))
		return title, true, err
	}
	return scanPages(x, encodeTotalsKey(from), []byte{prefixTotals + 1}, readRecord)
}

// ScanRetiredIDs yields the title ID of each retired version that has recorded one, under the contract of ScanEntries.
func (x *Index) ScanRetiredIDs() iter.Seq2[string, error] {
	readRecord := func(_ *pebble.DB, iterator *pebble.Iterator) (id string, isFound bool, err error) {
		if isAtTombstone(iterator) {
			id = string(iterator.Value())
		}
		_, err = skipTitle(iterator)
		return id, true, err // Empty IDs count towards the page length, which bounds the time under the lock.
	}
	return func(yield func(string, error) bool) {
		for id, err := range scanPages(x, []byte{prefixEntry}, []byte{prefixEntry + 1}, readRecord) {
			if (id != "" || err != nil) && !yield(id, err) {
				return
			}
		}
	}
}

// skipTitle returns the current title version, and advances iterator to the next one.
func skipTitle(iterator *pebble.Iterator) (segment.TitleVersion, error) {
	title, err := segment.DecodeTitleVersion(iterator.Key()[1:titleKeySize])
	iterator.SeekGE(encodeTitleEnd(title))
	return title, err
}

// recordReader must advance iterator. isFound is false if it has only skipped keys.
type recordReader[T any] func(db *pebble.DB, iterator *pebble.Iterator) (record T, isFound bool, err error)

// scanPages iterates over the keys from start to end.
func scanPages[T any](x *Index, start, end []byte, readRecord recordReader[T]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for cursor := start; cursor != nil; {
			page, next, err := readPage(x, &pebble.IterOptions{LowerBound: cursor, UpperBound: end}, readRecord)
			if err != nil {
				var zero T
				yield(zero, err)
				return
			}
			for _, record := range page {
				if !yield(record, nil) {
					return
				}
			}
			cursor = next
		}
	}
}

func readPage[T any](x *Index, bounds *pebble.IterOptions, readRecord recordReader[T]) (page []T, next []byte, err error) {
	err = x.read(func(db *pebble.DB) error {
		return useIterator(db, bounds, func(iterator *pebble.Iterator) error {
			for iterator.First(); iterator.Valid() && len(page) < scanPageLength; {
				if record, isFound, err := readRecord(db, iterator); err != nil {
					return err
				} else if isFound {
					page = append(page, record)
				}
			}
			if iterator.Valid() {
				next = slices.Clone(iterator.Key())
			}
			return nil
		})
	})
	return page, next, err
}

func (x *Index) read(use func(*pebble.DB) error) error {
	return x.useDatabase(func(db *pebble.DB) error {
		if x.GetState().AppliedIndex < x.minReadableIndex {
			return ErrUnavailable
		}
		return use(db)
	})
}

// readValue is Index.read for a function with one result.
func readValue[T any](x *Index, get func(*pebble.DB) (T, error)) (value T, err error) {
	err = x.read(func(db *pebble.DB) (err error) {
		value, err = get(db)
		return err
	})
	return value, err
}

// useIterator also returns the error that ended the iteration, if any.
func useIterator(reader pebble.Reader, options *pebble.IterOptions, use func(*pebble.Iterator) error) error {
	iterator, err := reader.NewIter(options)
	if err != nil {
		return err
	}
	return cmp.Or(use(iterator), iterator.Close())
}

func decodeCurrentEntry(iterator *pebble.Iterator) (model.Entry, error) {
	key, err := decodeCurrentKey(iterator)
	if err != nil {
		return model.Entry{}, err
	}
	return model.DecodeEntryValue(key, iterator.Value())
}

func getEntry(reader pebble.Reader, key segment.Key) (model.Entry, bool, error) {
	return database.Get(reader, encodeEntryKey(key), func(value []byte) (model.Entry, error) {
		return model.DecodeEntryValue(key, value)
	})
}

func decodeTitle(value []byte) (Title, error) {
	input := codec.NewDecoder(value)
	return Title{ID: input.ReadString(), WatchedAt: readTime(input)}, input.Finish("title")
}

func getTitle(reader pebble.Reader, version segment.TitleVersion) (Title, error) {
	title, _, err := database.Get(reader, encodeWatchedKey(version), decodeTitle)
	title.TitleVersion = version
	return title, err
}

func hasKey(reader pebble.Reader, key []byte) (bool, error) {
	_, isFound, err := database.Get(reader, key, func([]byte) (any, error) { return nil, nil })
	return isFound, err
}

func checkNotRetired(reader pebble.Reader, title segment.TitleVersion) error {
	isRetired, err := hasKey(reader, encodeTombstoneKey(title))
	if isRetired {
		return model.ErrRetired
	}
	return err
}
