package encoder

import (
	"context"
	"time"
)

// Auditor is an Encoder whose probe can leave reads of a large source to an audit.
type Auditor interface {
	// Audit does those reads. It fails with ErrNeedsFullProbe if they contradict the probe, and it
	// never succeeds if one of them has failed. It uses only Title, File, Manifest and LoadIndexPage.
	// It calls reportProgress regularly, with the media time up to which seeks are right, and stops if that fails.
	Audit(ctx context.Context, job Job, reportProgress func(auditedUntil time.Duration) error) error
	// AuditPackets is like Audit, but reads every video packet.
	AuditPackets(ctx context.Context, job Job, reportProgress func(auditedUntil time.Duration) error) error
}
