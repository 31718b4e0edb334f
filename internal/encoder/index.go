package encoder

import (
	"context"
	"fmt"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// ErrNeedsFullProbe means that segments depend on packets that the probe has not read. The next version needs an index pass.
var ErrNeedsFullProbe = fmt.Errorf("%w: the probe must read the whole source", segment.ErrSuperseded)

// ErrGapFilled means that bytes which a stored probe could not read are readable now. A job fails with it before any output.
var ErrGapFilled = fmt.Errorf("%w: a chunk that its probe lacked is readable", segment.ErrSuperseded)

// IndexStatus is the verdict of an index pass.
type IndexStatus string

// Values of IndexStatus.
const (
	IndexOK          IndexStatus = "ok"
	IndexDamaged     IndexStatus = "damaged"
	IndexUnsupported IndexStatus = "unsupported"
)

// IndexResult is the result of Indexer.IndexSource.
type IndexResult struct {
	// Probe is complete, so its jobs assume nothing about unread bytes. Its Manifest is nil if no segment is playable.
	Probe  Probe
	Status IndexStatus
	// Detail names the causes, unless Status is IndexOK.
	Detail string
	// DamagedRanges holds the bytes that are unreadable or overwritten, in ascending order.
	DamagedRanges []source.Range
}

// Indexer is an Encoder whose Probe samples a large source.
type Indexer interface {
	// IndexSource reads and authenticates the whole source once, in order, and continues past damage. It fails only
	// for a cause outside the content of the source. It calls reportProgress with the offset that it has reached after
	// each few megabytes, on one goroutine. That call may block, and its error ends the pass.
	IndexSource(
		ctx context.Context, title segment.TitleRef, file source.File, reportProgress func(offset int64) error,
	) (IndexResult, error)
}
