// Package encoder defines the interface between a worker and the code that
// turns a source into segments. The subpackages fake and ffmpeg implement it.
package encoder

import (
	"context"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// Encoder probes titles and encodes their segments. It is safe for concurrent
// use. Both calls return promptly once ctx is done, and errors that a viewer
// should see carry a problem.Code.
type Encoder interface {
	// Probe describes a title. Its pages are deterministic, because a version is superseded
	// if the store keeps the manifest of one probe and a different page of another.
	Probe(ctx context.Context, title segment.TitleRef, file source.File) (Probe, error)
	// Encode calls emit once for each segment of the job, in order, as soon as
	// that segment is complete and its timing is validated. emit owns data.
	Encode(ctx context.Context, job Job, emit func(index uint32, data []byte) error) error
	// JoinParts returns the one segment of the job, from what Encode emitted for each of its parts, in order.
	JoinParts(job Job, parts [][]byte) ([]byte, error)
	// Remux returns the one segment of a job for a copied track. It is cheap, and always returns the same bytes.
	// If it fails with ErrNeedsEncode, Encode takes the same job.
	Remux(ctx context.Context, job Job) ([]byte, error)
	// Close releases the encoder's processes and sockets.
	Close() error
}

// PageLister is an Encoder that knows without the source which index pages a job needs.
type PageLister interface {
	// ListIndexPages returns the numbers of the pages that job loads first. It uses only Manifest, Track and Segments.
	ListIndexPages(job Job) []uint32
}

// Probe is the result of Encoder.Probe.
type Probe struct {
	Manifest *segment.Manifest
	// IndexPages are published under segment.TrackSourceIndex.
	IndexPages [][]byte
	// HasStaleSubtitles means that a Reprober has kept stored subtitle tracks, whose cues can differ from those of a new version.
	HasStaleSubtitles bool
	// IsIncomplete means that the probe has met a missing or damaged chunk.
	IsIncomplete bool
	// WasIncomplete is IsIncomplete of the stored probe. Reprober.CompareOutput sets it.
	WasIncomplete bool
	// AddsPacketIndex means that jobs can seek past a missing chunk only with this probe. Reprober.CompareOutput sets it.
	AddsPacketIndex bool
	// Damage is IndexResult.Detail, for the probe of an index pass. The worker sets it.
	Damage string
}

// LoadIndexPage is Job.LoadIndexPage for a probe that is not published.
func (p Probe) LoadIndexPage(_ context.Context, page uint32) ([]byte, error) {
	return p.IndexPages[page], nil
}

// Job is a run of consecutive segments of one track.
type Job struct {
	Title    segment.TitleRef
	Manifest *segment.Manifest
	File     source.File
	// LoadIndexPage returns an element of Probe.IndexPages. The result is read-only.
	LoadIndexPage func(ctx context.Context, page uint32) ([]byte, error)
	Track         segment.Track
	Segments      segment.Range
	// Part is whole unless Segments is one video segment. What is emitted for a part is only input to JoinParts.
	Part segment.Part
	// NextParts follow Part without a gap. Encode emits each of them too, with the same index.
	NextParts []segment.Part
	// Tier is the urgency at the start of the job. IsBlocking means that a viewer waits for its first segment.
	Tier       demand.Tier
	IsBlocking bool
	// Threads is the number of cores that the job may use, at least 1.
	Threads int
	// Suspension stops the job's use of CPU while more urgent work has its slot.
	Suspension *Suspension
	// Scans is nil if the output of the job is not stored. Such a job waits for no scan.
	Scans ScanControl
}

// Advance removes the first part from the job, or else its first segment.
func (j *Job) Advance() {
	if len(j.NextParts) > 0 {
		j.Part, j.NextParts = j.NextParts[0], j.NextParts[1:]
	} else {
		j.Segments.Start++
	}
}
