package index

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
)

// startSpan begins a span at the log entry that is being applied, and replaces one that began there.
func (tx *transaction) startSpan(id uint64) {
	spans, startIndex := tx.state.Spans, tx.state.AppliedIndex
	if last := len(spans) - 1; last >= 0 && spans[last].StartIndex == startIndex {
		spans = spans[:last]
	}
	// Published states share the array, but none of them includes this element.
	spans = append(spans, model.Span{StartIndex: startIndex, ID: id})
	tx.state.Spans = spans
	tx.put(binary.BigEndian.AppendUint64([]byte{prefixSpan}, startIndex), binary.BigEndian.AppendUint64(nil, id))
}

// loadState returns the zero state for an empty database.
func loadState(db *pebble.DB) (*model.State, error) {
	state, isFound, err := database.Get(db, []byte{prefixState}, model.DecodeState)
	if !isFound {
		return &model.State{}, err
	}
	if state.Epochs, err = loadEpochs(db); err != nil {
		return nil, err
	}
	if err := loadGenerations(db, state); err != nil {
		return nil, err
	}
	bounds := &pebble.IterOptions{LowerBound: []byte{prefixSpan}, UpperBound: []byte{prefixSpan + 1}}
	return state, useIterator(db, bounds, func(iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			spans, err := model.DecodeSpans(slices.Concat(iterator.Key()[1:], iterator.Value()))
			if err != nil {
				return err
			}
			state.Spans = append(state.Spans, spans...)
		}
		return nil
	})
}
