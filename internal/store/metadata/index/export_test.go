package index

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// DeleteKeysOfFormat8 leaves the keys that format 7 has.
func (x *Index) DeleteKeysOfFormat8() error {
	return x.db.DeleteRange([]byte{prefixErasure}, []byte{prefixFreed + 1}, pebble.NoSync)
}

// FillPack has the effect of the commits of SegmentCount originals and of their move, without the pack's object.
type FillPack struct {
	model.Pack
	SegmentCount uint32
}

func (c FillPack) apply(tx *transaction) Result {
	tx.commitPackRecord(PackRecord{Pack: c.Pack, runs: []keyRun{{track: segment.TrackOriginal, length: c.SegmentCount}}})
	tx.state.EntryCount += uint64(c.SegmentCount)
	tx.state.ColdTier.EntryCount += uint64(c.SegmentCount)
	return Result{Outcome: Applied}
}

func (FillPack) appendTo([]byte) []byte { panic("FillPack has no encoding") }

// DumpKeys returns the whole database.
func (x *Index) DumpKeys() (map[string]string, error) {
	values := map[string]string{}
	return values, useIterator(x.db, nil, func(iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			values[string(iterator.Key())] = string(iterator.Value())
		}
		return nil
	})
}

// RotateTotals starts a new generation of the cached totals.
func (x *Index) RotateTotals() {
	x.presence.totals, x.presence.previousTotals = map[segment.TitleVersion]*Totals{}, x.presence.totals
}
