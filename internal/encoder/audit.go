package encoder

import (
	"context"
	"fmt"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// ErrNeedsFullProbe means that segments depend on packets that the probe has not read. The next version needs Auditor.ProbeFully.
var ErrNeedsFullProbe = fmt.Errorf("%w: the probe must read the whole source", segment.ErrSuperseded)

// Auditor is an Encoder whose Probe samples a large source.
type Auditor interface {
	// Audit does the reads that were too slow for a probe with NeedsAudit. It fails with ErrNeedsFullProbe if they contradict it.
	Audit(ctx context.Context, title segment.TitleRef, file source.File, probe Probe) error
	// ProbeFully is Encoder.Probe with the same index pages, but it reads every video packet.
	ProbeFully(ctx context.Context, title segment.TitleRef, file source.File) (Probe, error)
}
