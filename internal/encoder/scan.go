package encoder

import (
	"context"
	"time"
)

// ScanKind selects what a scan reads.
type ScanKind uint8

const (
	// ScanKeyframes reads the head of each indexed keyframe. Without an index it reads every packet.
	ScanKeyframes ScanKind = iota
	// ScanPackets reads every packet of every stream. Its records cover a need for ScanKeyframes too.
	ScanPackets
)

// ScanNeed asks for a scan of the media times from 0 up to Until. An Until of at least Manifest.Duration is the whole title.
type ScanNeed struct {
	Kind  ScanKind
	Until time.Duration
}

// ScanRecord is the result of a scan of the media times from Start up to End. Records can overlap.
type ScanRecord struct {
	Kind       ScanKind
	Start, End time.Duration
	// Damage names a missing or damaged chunk in the range. The chunk can return, so such a record must expire.
	Damage string
	// Findings is opaque outside the encoder. It is nil if the range holds only what the probe assumes.
	Findings []byte
}

// ScanControl gives a job access to the scans of its title version.
type ScanControl interface {
	// StartScan does not block. The scan has the tier and the deadline of the job, unless isBackground.
	StartScan(need ScanNeed, isBackground bool)
	// WaitForScan starts the scan if necessary, and returns once records cover need. It returns those that start
	// before need.Until and have Damage or Findings. A job calls it only while it has output to publish.
	WaitForScan(ctx context.Context, need ScanNeed) ([]ScanRecord, error)
	// AddScanRecord takes a range that the job has read itself, without Damage and Findings. It does not block, and can drop record.
	AddScanRecord(record ScanRecord)
}

// Scanner is an Encoder whose jobs can need scans.
type Scanner interface {
	// Scan reads at least the media times from start up to end, and emits adjacent records in order.
	// It uses only Title, File, Manifest and LoadIndexPage of job.
	Scan(ctx context.Context, job Job, kind ScanKind, start, end time.Duration, emit func(ScanRecord) error) error
}
