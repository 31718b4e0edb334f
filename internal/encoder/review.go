package encoder

import "context"

// Reviewer is an Encoder whose earlier releases stored manifests that lack fields, or describe a title wrongly.
type Reviewer interface {
	// Review probes the title of job again. It uses only Title, File, Manifest and
	// LoadIndexPage. The result is deterministic, and its segments play beside those
	// of job.Manifest. If those are wrong, the error wraps segment.ErrSuperseded.
	Review(ctx context.Context, job Job) (Probe, error)
	// ReviewSegment compares a stored object with the one segment
	// of job, which has the result of Review, or the stored probe if that lacked a chunk.
	// If the object is wrong, the error wraps segment.ErrSuperseded.
	// probeRevision is that of the manifest that Review was given.
	ReviewSegment(ctx context.Context, job Job, stored []byte, probeRevision int) error
}
