package model

import (
	"encoding/binary"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// EpochState holds the epochs of a store. Its zero value is a store that was never restored.
type EpochState struct {
	segment.Lineage
	// AfterIndexes holds, for each epoch of Lineage, the log index after which it begins. That precedes its own log entry.
	AfterIndexes []uint64
	// RestoreIndex is the end of the log with which the latest epoch began. It rises with each epoch.
	RestoreIndex uint64
	// IsDeclared means that an operator has declared that restore.
	IsDeclared bool
}

// EpochPosition is an applied index with the epochs that have begun by then.
type EpochPosition struct {
	AppliedIndex uint64
	Lineage      segment.Lineage
}

// GetEpochPosition returns the position of the state.
func (s *State) GetEpochPosition() EpochPosition {
	return EpochPosition{AppliedIndex: s.AppliedIndex, Lineage: s.Epochs.Lineage}
}

// HasDivergedFrom reports whether one position lacks the latest epoch of the other although it is not behind.
// Unlike History.HasDivergedFrom, it gives the same result on both sides.
func (p EpochPosition) HasDivergedFrom(other EpochPosition) bool {
	return (p.AppliedIndex >= other.AppliedIndex && !p.Lineage.Contains(other.Lineage.GetLatest())) ||
		(other.AppliedIndex >= p.AppliedIndex && !other.Lineage.Contains(p.Lineage.GetLatest()))
}

// LabelEntry returns entry, which must have been read before the state, with its Epochs.
func (s EpochState) LabelEntry(entry Entry) Entry {
	entry.Epochs = segment.EpochRange{Last: s.GetLatest()}
	for offset, afterIndex := range s.AfterIndexes {
		if entry.LogIndex > afterIndex {
			entry.Epochs.First = s.Lineage[offset]
		}
	}
	return entry
}

// AppendTo appends the binary encoding of the state.
func (s EpochState) AppendTo(buffer []byte) []byte {
	if buffer = append(binary.AppendUvarint(buffer, s.RestoreIndex), 0); s.IsDeclared {
		buffer[len(buffer)-1] = 1
	}
	for offset, epoch := range s.Lineage {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(epoch)), s.AfterIndexes[offset])
	}
	return buffer
}

// DecodeEpochState reverses EpochState.AppendTo.
func DecodeEpochState(encoded []byte) (EpochState, error) {
	input := codec.NewDecoder(encoded)
	state := EpochState{RestoreIndex: input.ReadUvarint(), IsDeclared: input.ReadAtMost(1) == 1}
	for input.Len() > 0 {
		state.Lineage = append(state.Lineage, segment.Epoch(input.ReadUint32()))
		state.AfterIndexes = append(state.AfterIndexes, input.ReadUvarint())
	}
	return state, input.Finish("epoch state")
}
