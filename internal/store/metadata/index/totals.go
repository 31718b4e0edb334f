package index

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// Totals sums the entries and the packs of one title version. No outcome of a command depends on more than IsEmpty.
type Totals struct {
	// HasMedia means that the version has video or audio, and IsSuperseded that it has the marker segment.TrackSuperseded.
	HasMedia, IsSuperseded bool
	// HasSiblings means that this version and another one of its title have both had a watch time.
	HasSiblings bool
	// PackRecordCount is the length of Index.ListPacks. PackBytes includes the packs that have been merged.
	PackRecordCount, PackedCount, PackBytes int64
	Usage                                   model.Usage
}

// IsEmpty reports whether the version has neither entries nor packs.
func (t *Totals) IsEmpty() bool { return len(t.Usage) == 0 && t.PackRecordCount == 0 }

func (t *Totals) observeTrack(track segment.Track) {
	t.HasMedia = t.HasMedia || track.Kind() == segment.KindVideo || track.Kind() == segment.KindAudio
	t.IsSuperseded = t.IsSuperseded || track == segment.TrackSuperseded
}

func (t *Totals) appendTo(buffer []byte) []byte {
	buffer = appendBool(appendBool(appendBool(buffer, t.HasMedia), t.IsSuperseded), t.HasSiblings)
	for _, field := range [...]int64{t.PackRecordCount, t.PackedCount, t.PackBytes} {
		buffer = binary.AppendUvarint(buffer, uint64(field))
	}
	return t.Usage.AppendTo(buffer)
}

func encodeTotalsKey(title segment.TitleVersion) []byte {
	return title.AppendTo(append(make([]byte, 0, titleKeySize), prefixTotals))
}

func getTotals(reader pebble.Reader, title segment.TitleVersion) (Totals, error) {
	totals, _, err := database.Get(reader, encodeTotalsKey(title), func(value []byte) (Totals, error) {
		input := codec.NewDecoder(value)
		return Totals{
			HasMedia: input.ReadAtMost(1) == 1, IsSuperseded: input.ReadAtMost(1) == 1, HasSiblings: input.ReadAtMost(1) == 1,
			PackRecordCount: int64(input.ReadUvarint()), PackedCount: int64(input.ReadUvarint()),
			PackBytes: int64(input.ReadUvarint()), Usage: model.ReadUsage(input),
		}, input.Finish("title totals")
	})
	return totals, err
}

// GetTotals returns the zero value for a title version that is unknown or retired.
func (x *Index) GetTotals(title segment.TitleVersion) (Totals, error) {
	return readValue(x, func(db *pebble.DB) (Totals, error) { return getTotals(db, title) })
}

// GetUsage returns the sum of Totals.Usage over all title versions, which is read-only. It does not block.
func (x *Index) GetUsage() model.Usage { return *x.usage.Load() }

// loadTotals returns the cached totals of title, which only updateTotals may change.
func (tx *transaction) loadTotals(title segment.TitleVersion) *Totals {
	totals := tx.presence.findTotals(title)
	if totals == nil {
		stored, err := getTotals(tx.batch, title)
		tx.recordError(err)
		totals, tx.presence.totals[title] = &stored, &stored
	}
	return totals
}

// updateTotals also adds title to the orders that it enters, and removes it from those that it leaves.
func (tx *transaction) updateTotals(title segment.TitleVersion, update func(*Totals)) {
	totals := tx.loadTotals(title)
	oldOrders := totals.selectOrders()
	update(totals)
	tx.changedTotals[title] = totals
	if newOrders := totals.selectOrders(); newOrders != oldOrders {
		watched, err := getTitle(tx.batch, title)
		tx.recordError(err)
		tx.removeFromOrders(watched, oldOrders&^newOrders)
		tx.addToOrders(watched, newOrders&^oldOrders)
	}
}

// countEntries adds entries, which have one title version, to the totals if sign is 1, and removes them if it is -1.
func (tx *transaction) countEntries(sign int64, entries ...model.Entry) {
	if len(entries) == 0 {
		return
	}
	tx.updateTotals(entries[0].Key.Title, func(totals *Totals) {
		for _, entry := range entries {
			totals.observeTrack(entry.Key.Track)
			totals.Usage.Add(entry, sign)
			tx.usage.Add(entry, sign)
		}
	})
}

// countPack is countEntries for a pack record.
func (tx *transaction) countPack(sign int64, record PackRecord) {
	tx.updateTotals(record.Title, func(totals *Totals) {
		for _, run := range record.runs {
			totals.observeTrack(run.track)
		}
		totals.PackRecordCount += sign
		totals.PackedCount += sign * int64(record.countKeys())
		totals.PackBytes += sign * int64(record.getTotalBytes())
	})
}

// saveTitleTotals writes each changed record once.
func (tx *transaction) saveTitleTotals() {
	var buffer []byte
	for title, totals := range tx.changedTotals {
		if totals.IsEmpty() {
			tx.delete(encodeTotalsKey(title))
		} else {
			buffer = totals.appendTo(buffer[:0])
			tx.put(encodeTotalsKey(title), buffer)
		}
	}
}

func (x *Index) newTransaction(db *pebble.DB, state *model.State, usage model.Usage) *transaction {
	x.presence.rotateGenerations()
	return &transaction{
		batch: newPrefetchingBatch(db), state: *state, presence: &x.presence,
		usage: slices.Clone(usage), changedTotals: map[segment.TitleVersion]*Totals{},
	}
}
