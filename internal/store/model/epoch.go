package model

import (
	"encoding/binary"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// EpochState holds the epochs of a store. Its zero value is a store that was never restored.
type EpochState struct {
	segment.Lineage
	// RestoreIndex is the end of the log with which the latest epoch began. It rises with each epoch.
	RestoreIndex uint64
	// IsDeclared means that an operator has declared that restore.
	IsDeclared bool
}

// AppendTo appends the binary encoding of the state.
func (s EpochState) AppendTo(buffer []byte) []byte {
	if buffer = append(binary.AppendUvarint(buffer, s.RestoreIndex), 0); s.IsDeclared {
		buffer[len(buffer)-1] = 1
	}
	for _, epoch := range s.Lineage {
		buffer = binary.AppendUvarint(buffer, uint64(epoch))
	}
	return buffer
}

// DecodeEpochState reverses EpochState.AppendTo.
func DecodeEpochState(encoded []byte) (EpochState, error) {
	input := codec.NewDecoder(encoded)
	state := EpochState{RestoreIndex: input.ReadUvarint(), IsDeclared: input.ReadAtMost(1) == 1}
	for input.Len() > 0 {
		state.Lineage = append(state.Lineage, segment.Epoch(input.ReadUint32()))
	}
	return state, input.Finish("epoch state")
}
