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

// StartEpoch ends the latest segment.Epoch, unless an earlier command has had this RestoreIndex or a greater one.
// Only package consensus proposes it.
type StartEpoch struct {
	// RestoreIndex and IsDeclared become those of model.EpochState.
	RestoreIndex uint64
	IsDeclared   bool
	// Nonce is random, and determines the epoch.
	Nonce uint64
	// AfterIndex is the last log entry that is certain to be in the undone history too. That
	// may have dropped the later ones and stored other bytes, so their commits belong to the new epoch.
	AfterIndex uint64
}

func (c StartEpoch) apply(tx *transaction) Result {
	state := &tx.state.Epochs
	if c.RestoreIndex <= state.RestoreIndex {
		return Result{Outcome: Applied}
	}
	epoch := segment.Epoch(c.Nonce)
	for state.Contains(epoch) {
		epoch++
	}
	state.Lineage = append(slices.Clip(state.Lineage), epoch)
	state.AfterIndexes = append(slices.Clip(state.AfterIndexes), c.AfterIndex)
	state.RestoreIndex, state.IsDeclared = c.RestoreIndex, c.IsDeclared
	tx.state.ColdTier.ForgetIndex = tx.state.AppliedIndex // The table of a pack that was prepared earlier has the former epochs.
	tx.put([]byte{prefixEpochs}, state.AppendTo(nil))
	return Result{Outcome: Applied}
}

func (c StartEpoch) appendTo(buffer []byte) []byte {
	buffer = appendBool(binary.AppendUvarint(append(buffer, tagStartEpoch), c.RestoreIndex), c.IsDeclared)
	return binary.AppendUvarint(binary.AppendUvarint(buffer, c.Nonce), c.AfterIndex)
}

func readStartEpoch(input *codec.Decoder) StartEpoch {
	return StartEpoch{
		RestoreIndex: input.ReadUvarint(), IsDeclared: input.ReadAtMost(1) == 1, Nonce: input.ReadUvarint(),
		AfterIndex: input.ReadUvarint(),
	}
}

func loadEpochs(db *pebble.DB) (model.EpochState, error) {
	state, _, err := database.Get(db, []byte{prefixEpochs}, model.DecodeEpochState)
	return state, err
}
