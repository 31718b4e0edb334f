package model

import (
	"encoding/binary"
	"sort"

	"github.com/dimora/playhead/internal/store/model/codec"
)

// Span is a run of log entries. Each Raft term and each incarnation begins one.
//
// A store that is restored from a backup uses log indexes and terms a second time. The
// nonces of incarnations are random, so spans tell the two histories apart.
type Span struct {
	StartIndex uint64
	// ID is the term, or the nonce of the incarnation.
	ID uint64
}

// Position identifies a state of the index among all histories of one cluster.
type Position struct {
	AppliedIndex uint64
	// SpanID is 0 if it is unknown, because the entry was applied in format 2.
	SpanID uint64
}

// History identifies all log entries through AppliedIndex.
type History struct {
	AppliedIndex uint64
	// Spans is sorted by StartIndex, and is read-only.
	Spans []Span
}

// GetHistory returns the history that has led to the state.
func (s *State) GetHistory() History { return History{AppliedIndex: s.AppliedIndex, Spans: s.Spans} }

// GetPosition returns the end of the history.
func (h History) GetPosition() Position {
	return Position{AppliedIndex: h.AppliedIndex, SpanID: h.findSpanID(h.AppliedIndex)}
}

// HasDivergedFrom reports whether position belongs to another history. It is false for a position after the end.
func (h History) HasDivergedFrom(position Position) bool {
	spanID := h.findSpanID(position.AppliedIndex)
	return position.AppliedIndex <= h.AppliedIndex && spanID != 0 && position.SpanID != 0 && spanID != position.SpanID
}

func (h History) findSpanID(logIndex uint64) uint64 {
	count := sort.Search(len(h.Spans), func(offset int) bool { return h.Spans[offset].StartIndex > logIndex })
	if count == 0 {
		return 0
	}
	return h.Spans[count-1].ID
}

// AppendSpans appends the binary encoding of spans. Encodings concatenate.
func AppendSpans(buffer []byte, spans ...Span) []byte {
	for _, span := range spans {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, span.StartIndex), span.ID)
	}
	return buffer
}

// DecodeSpans reverses AppendSpans.
func DecodeSpans(encoded []byte) (spans []Span, _ error) {
	input := codec.NewDecoder(encoded)
	for input.Len() > 0 {
		spans = append(spans, Span{StartIndex: input.ReadFixed64(), ID: input.ReadFixed64()})
	}
	return spans, input.Finish("history span")
}
