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
	// Uncommitted holds the commits that the backup had only logged. The undone
	// history may have dropped them and stored other bytes, so their entries move to the new epoch.
	Uncommitted []UploadKey
}

// UploadKey identifies one Commit.
type UploadKey struct {
	segment.Key
	Upload model.UploadID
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
	*state = model.EpochState{Lineage: append(slices.Clip(state.Lineage), epoch), RestoreIndex: c.RestoreIndex, IsDeclared: c.IsDeclared}
	tx.put([]byte{prefixEpochs}, state.AppendTo(nil))
	for _, commit := range c.Uncommitted {
		if entry, isFound := tx.getEntry(commit.Key); isFound && entry.Placement.Upload == commit.Upload {
			entry.Epochs.First = epoch
			tx.putEntry(entry)
		}
	}
	return Result{Outcome: Applied}
}

func (c StartEpoch) appendTo(buffer []byte) []byte {
	buffer = appendBool(binary.AppendUvarint(append(buffer, tagStartEpoch), c.RestoreIndex), c.IsDeclared)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, c.Nonce), uint64(len(c.Uncommitted)))
	for _, commit := range c.Uncommitted {
		buffer = binary.BigEndian.AppendUint64(commit.AppendTo(buffer), uint64(commit.Upload))
	}
	return buffer
}

func readStartEpoch(input *codec.Decoder) StartEpoch {
	command := StartEpoch{RestoreIndex: input.ReadUvarint(), IsDeclared: input.ReadAtMost(1) == 1, Nonce: input.ReadUvarint()}
	for range input.ReadAtMost(uint64(input.Len())) {
		command.Uncommitted = append(command.Uncommitted, UploadKey{input.ReadKey(), model.UploadID(input.ReadFixed64())})
	}
	return command
}

func loadEpochs(db *pebble.DB) (model.EpochState, error) {
	state, _, err := database.Get(db, []byte{prefixEpochs}, model.DecodeEpochState)
	return state, err
}
