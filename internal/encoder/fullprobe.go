package encoder

import (
	"context"
	"fmt"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// ErrNeedsFullProbe means that segments depend on packets that the probe has not read. The next version needs ProbeFully.
var ErrNeedsFullProbe = fmt.Errorf("%w: the probe must read the whole source", segment.ErrSuperseded)

// FullProber is an Encoder whose Probe samples a large source.
type FullProber interface {
	// ProbeFully is Encoder.Probe with the same index pages, but it reads every video packet.
	ProbeFully(ctx context.Context, title segment.TitleRef, file source.File) (Probe, error)
}
