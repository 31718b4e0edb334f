package index

import (
	"encoding/binary"
	"slices"

	"github.com/dimora/playhead/internal/segment"
)

// EndSeries ends the latest segment.Series, and aborts its uploads. The next StartSeries or StartIncarnation draws a new one.
// Package consensus writes it into the first log entry, and into the first one after the loss of most disks.
type EndSeries struct{}

func (EndSeries) apply(tx *transaction) Result {
	if series := &tx.state.Series; !series.HasEnded(series.Latest) {
		series.Ended = append(slices.Clip(series.Ended), series.Latest)
	}
	return AbortUploads{BeforeIndex: tx.state.AppliedIndex}.apply(tx)
}

func (EndSeries) appendTo(buffer []byte) []byte { return append(buffer, tagEndSeries) }

// StartSeries draws a series if the latest one has ended. The log can hold the starts of all nodes before its EndSeries.
type StartSeries struct {
	Nonce uint64
}

func (c StartSeries) apply(tx *transaction) Result {
	tx.startSeries(c.Nonce)
	return Result{Outcome: Applied}
}

func (c StartSeries) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, tagStartSeries), c.Nonce)
}

// startSeries derives a series from the random nonce, if the latest one has ended.
func (tx *transaction) startSeries(nonce uint64) {
	for series := &tx.state.Series; series.HasEnded(series.Latest); nonce++ {
		series.Latest = segment.Series(nonce)
	}
}
