package histogram

import (
	"time"

	"github.com/dimora/playhead/client"
)

// Figures is what the viewers of one or more gateways have experienced in a period.
type Figures struct {
	// RemuxWaits holds the waits for copied segments that were not ready. The other fields are from the players' reports.
	RemuxWaits, Startups, Seeks Histogram
	StallCount                  int64
	StallTime, PlayTime         time.Duration
}

// Merge adds other.
func (f *Figures) Merge(other Figures) {
	f.RemuxWaits.Merge(other.RemuxWaits)
	f.Startups.Merge(other.Startups)
	f.Seeks.Merge(other.Seeks)
	f.StallCount, f.StallTime, f.PlayTime = f.StallCount+other.StallCount, f.StallTime+other.StallTime, f.PlayTime+other.PlayTime
}

// Summarize returns the players' reports.
func (f *Figures) Summarize() client.ExperienceStatus {
	return client.ExperienceStatus{
		Startup: f.Startups.Summarize(), Seek: f.Seeks.Summarize(),
		StallCount: f.StallCount, StallSeconds: f.StallTime.Seconds(), PlaySeconds: f.PlayTime.Seconds(),
		RebufferRatio: f.StallTime.Seconds() / max(f.StallTime+f.PlayTime, 1).Seconds(),
	}
}
