package claim

import (
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// ScanDemand is the need of an encode or a remux for a scan of its source.
type ScanDemand struct {
	Title segment.TitleRef
	// Track is a scan track, in which the job needs an object at the index End or a later one. If it is
	// segment.TrackIndexRecord, the scheduler answers at once, and has the title indexed in the background.
	Track segment.Track
	End   uint32
	// Slack is the time until the job's segment enters a must window.
	Slack time.Duration
	// SegmentTrack and SegmentIndex name that segment.
	SegmentTrack segment.Track
	SegmentIndex uint32
}

// ScanResult answers a ScanDemand.
type ScanResult struct {
	// Key is the latest object of the scan track. If Err is set, it has ScanDemand.End as its index instead.
	Key segment.Key
	Err error
}
