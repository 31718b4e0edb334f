package model

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// ErrSeriesEnded means that an object was not stored, because a commit that the store has lost may have had its key.
var ErrSeriesEnded = errors.New("the title version predates the loss of most store disks: get the title again for its new URLs")

// SeriesState holds the series of a store. Its zero value is a store that is in series 0.
type SeriesState struct {
	Latest segment.Series
	// Ended includes Latest until the next one is drawn.
	Ended []segment.Series
}

// HasEnded reports whether the store refuses new objects of series.
func (s SeriesState) HasEnded(series segment.Series) bool { return slices.Contains(s.Ended, series) }

// IsOpen reports whether Latest takes new objects.
func (s SeriesState) IsOpen() bool { return !s.HasEnded(s.Latest) }

// appendTo appends nothing for the zero value, which is how format 6 stored it.
func (s SeriesState) appendTo(buffer []byte) []byte {
	if len(s.Ended) > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(s.Latest))
	}
	for _, series := range s.Ended {
		buffer = binary.AppendUvarint(buffer, uint64(series))
	}
	return buffer
}

// readSeriesState consumes the rest of input.
func readSeriesState(input *codec.Decoder) (state SeriesState) {
	if input.Len() > 0 {
		state.Latest = segment.Series(input.ReadUint32())
	}
	for input.Len() > 0 {
		state.Ended = append(state.Ended, segment.Series(input.ReadUint32()))
	}
	return state
}
