package index

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// startEpoch begins an epoch at the log entry that is being applied, and replaces one that began there.
func (tx *transaction) startEpoch(id uint64) {
	epochs, startIndex := tx.state.Epochs, tx.state.AppliedIndex
	if last := len(epochs) - 1; last >= 0 && epochs[last].StartIndex == startIndex {
		epochs = epochs[:last]
	}
	// Published states share the array, but none of them includes this element.
	epochs = append(epochs, model.Epoch{StartIndex: startIndex, ID: id})
	tx.state.Epochs = epochs
	tx.put(binary.BigEndian.AppendUint64([]byte{prefixEpoch}, startIndex), binary.BigEndian.AppendUint64(nil, id))
}

// loadState returns the zero state for an empty database.
func loadState(db *pebble.DB) (*model.State, error) {
	state, isFound, err := database.Get(db, []byte{prefixState}, model.DecodeState)
	if !isFound {
		return &model.State{}, err
	}
	bounds := &pebble.IterOptions{LowerBound: []byte{prefixEpoch}, UpperBound: []byte{prefixEpoch + 1}}
	return state, useIterator(db, bounds, func(iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			input := codec.NewDecoder(slices.Concat(iterator.Key()[1:], iterator.Value()))
			state.Epochs = append(state.Epochs, model.Epoch{StartIndex: input.ReadFixed64(), ID: input.ReadFixed64()})
			if err := input.Finish("epoch"); err != nil {
				return err
			}
		}
		return nil
	})
}
