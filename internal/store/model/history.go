package model

import "sort"

// Epoch is a run of log entries. Each Raft term and each incarnation begins one.
//
// A store that is restored from a backup uses log indexes and terms a second time. The
// nonces of incarnations are random, so epochs tell the two histories apart.
type Epoch struct {
	StartIndex uint64
	// ID is the term, or the nonce of the incarnation.
	ID uint64
}

// Position identifies a state of the index among all histories of one cluster.
type Position struct {
	AppliedIndex uint64
	// EpochID is 0 if it is unknown, because the entry was applied in format 2.
	EpochID uint64
}

// GetPosition returns the position of the state.
func (s *State) GetPosition() Position {
	return Position{AppliedIndex: s.AppliedIndex, EpochID: s.findEpochID(s.AppliedIndex)}
}

// HasDivergedFrom reports whether position belongs to another history. It is false for a position after the state.
func (s *State) HasDivergedFrom(position Position) bool {
	epochID := s.findEpochID(position.AppliedIndex)
	return position.AppliedIndex <= s.AppliedIndex && epochID != 0 && position.EpochID != 0 && epochID != position.EpochID
}

func (s *State) findEpochID(logIndex uint64) uint64 {
	count := sort.Search(len(s.Epochs), func(offset int) bool { return s.Epochs[offset].StartIndex > logIndex })
	if count == 0 {
		return 0
	}
	return s.Epochs[count-1].ID
}
