package index

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// PackRecord replaces the entries of all objects in one pack.
type PackRecord struct {
	model.Pack
	runs []keyRun
	// mergeIndex is 0, or the log index of the MergePacks that has committed this pack as a list of other packs.
	mergeIndex uint64
	// mergedCount and mergedBytes sum the packs and the earlier lists that this record has replaced.
	mergedCount, mergedBytes uint64
}

// IsList reports whether the pack holds no objects, but the AppendPackList encoding of the packs that do.
func (r PackRecord) IsList() bool { return r.mergeIndex > 0 }

func (r PackRecord) getTotalBytes() uint64 { return uint64(r.Size) + r.mergedBytes }

func (r PackRecord) countKeys() (count uint64) {
	for _, run := range r.runs {
		count += uint64(run.length)
	}
	return count
}

// keyRun is a sequence of consecutive keys.
type keyRun struct {
	track         segment.Track
	start, length uint32
}

// NewPackRecord returns the record of a pack that holds entries, which are in key order.
func NewPackRecord(pack model.Pack, entries []model.Entry) PackRecord {
	var runs []keyRun
	for _, entry := range entries {
		runs = appendRun(runs, keyRun{track: entry.Key.Track, start: entry.Key.Index, length: 1})
	}
	return PackRecord{Pack: pack, runs: runs}
}

// appendRun extends the last of runs if run continues it.
func appendRun(runs []keyRun, run keyRun) []keyRun {
	if last := len(runs) - 1; last >= 0 && runs[last].track == run.track && runs[last].start+runs[last].length == run.start {
		runs[last].length += run.length
		return runs
	}
	return append(runs, run)
}

// ListKeys returns the keys of the objects in the pack.
func (r PackRecord) ListKeys() (keys []segment.Key) {
	for _, run := range r.runs {
		for offset := range run.length {
			keys = append(keys, r.Title.Key(run.track, run.start+offset))
		}
	}
	return keys
}

// ContainsKey reports whether the pack holds key, which must be of its title version.
func (r PackRecord) ContainsKey(key segment.Key) bool {
	return slices.ContainsFunc(r.runs, func(run keyRun) bool { return run.track == key.Track && key.Index-run.start < run.length })
}

func (r PackRecord) appendFields(buffer []byte) []byte {
	buffer = binary.AppendUvarint(r.AppendValue(buffer), uint64(len(r.runs)))
	for _, run := range r.runs {
		for _, field := range [...]uint32{uint32(run.track), run.start, run.length} {
			buffer = binary.AppendUvarint(buffer, uint64(field))
		}
	}
	return buffer
}

func readPackRecord(input *codec.Decoder, name model.PackName) PackRecord {
	record := PackRecord{Pack: model.ReadPackValue(input, name)}
	record.runs = make([]keyRun, input.ReadAtMost(uint64(input.Len())))
	for offset := range record.runs {
		record.runs[offset] = keyRun{segment.Track(input.ReadAtMost(math.MaxUint16)), input.ReadUint32(), input.ReadUint32()}
	}
	return record
}

// appendValue appends the database value, which for a list ends with the fields of its merge.
func (r PackRecord) appendValue(buffer []byte) []byte {
	if buffer = r.appendFields(buffer); r.IsList() {
		buffer = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(buffer, r.mergeIndex), r.mergedCount), r.mergedBytes)
	}
	return buffer
}

func decodeCurrentPack(iterator *pebble.Iterator) (PackRecord, error) {
	input := codec.NewDecoder(iterator.Value())
	record := readPackRecord(input, model.PackName{Title: decodeCurrentTitle(iterator), ID: decodeCurrentPackID(iterator)})
	if input.Len() > 0 {
		record.mergeIndex, record.mergedCount, record.mergedBytes = input.ReadUvarint(), input.ReadUvarint(), input.ReadUvarint()
	}
	return record, input.Finish("pack record")
}

// ListPacks returns the packs of title. Objects only ever move into packs,
// so a caller that reads the entries first misses none, but can see one twice.
func (x *Index) ListPacks(title segment.TitleVersion) ([]PackRecord, error) {
	return readValue(x, func(db *pebble.DB) ([]PackRecord, error) { return listPacks(db, title) })
}

func listPacks(reader pebble.Reader, title segment.TitleVersion) (records []PackRecord, err error) {
	err = useIterator(reader, titleIterOptions, func(iterator *pebble.Iterator) (err error) {
		records, err = readPacks(iterator, title)
		return err
	})
	return records, err
}

func readPacks(iterator *pebble.Iterator, title segment.TitleVersion) (records []PackRecord, err error) {
	for iterator.SeekPrefixGE(encodePackKey(model.PackName{Title: title})); iterator.Valid(); iterator.Next() {
		record, err := decodeCurrentPack(iterator)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, iterator.Error()
}

// findPackedEntry returns the entry of key if a pack holds it.
func findPackedEntry(reader pebble.Reader, key segment.Key) (model.Entry, bool, error) {
	records, err := listPacks(reader, key.Title)
	for offset := range records {
		if records[offset].ContainsKey(key) {
			return new(records[offset].Pack).NewEntry(key), true, nil
		}
	}
	return model.Entry{}, false, err
}

// ScanTitleEntries is ScanEntries for one title version.
func (x *Index) ScanTitleEntries(title segment.TitleVersion) iter.Seq2[model.Entry, error] {
	return scanPages(x, encodeTombstoneKey(title), encodePackKey(model.PackName{Title: title}), readEntryRecord)
}

// ScanPendingPacks yields the pending packs, under the contract of ScanEntries.
func (x *Index) ScanPendingPacks() iter.Seq2[BeginPack, error] {
	readRecord := func(_ *pebble.DB, iterator *pebble.Iterator) (BeginPack, bool, error) {
		defer iterator.Next()
		pending, err := decodePendingPack(iterator.Value())
		return pending, true, err
	}
	return scanPages(x, []byte{prefixPending}, []byte{prefixPending + 1}, readRecord)
}
