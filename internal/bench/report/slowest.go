package report

import (
	"cmp"
	"slices"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/demand"
)

const maxSlowestWaits = 100

// SlowWait describes one of the longest must waits.
type SlowWait struct {
	WaitSeconds float64 `json:"wait_s"`
	// AtSeconds is the trace time at which the segment entered the must window.
	AtSeconds   float64 `json:"at_s"`
	Cause       string  `json:"cause"`
	Title       string  `json:"title"`
	Rendition   string  `json:"rendition"`
	Index       uint32  `json:"index"`
	IsFirst     bool    `json:"first,omitempty"`
	IsAbandoned bool    `json:"abandoned,omitempty"`
	// IsLateOutsideBurst marks the waits that Report.LateOutsideBurstCount counts.
	IsLateOutsideBurst bool `json:"late_outside_burst,omitempty"`
	// These are the fields of viewer.Latencies.
	TitleSeconds float64 `json:"title_s,omitempty"`
	VideoSeconds float64 `json:"video_s,omitempty"`
	AudioSeconds float64 `json:"audio_s,omitempty"`
}

// addSlowWait inserts wait into SlowestWaits, unless that is full of longer ones.
func (m *Measurements) addSlowWait(wait viewer.Wait) {
	if len(m.SlowestWaits) == maxSlowestWaits && wait.Duration < m.SlowestWaits[maxSlowestWaits-1].Duration {
		return
	}
	offset, _ := slices.BinarySearchFunc(m.SlowestWaits, wait, func(a, b viewer.Wait) int {
		return cmp.Or(cmp.Compare(b.Duration, a.Duration), cmp.Compare(a.EnteredAt, b.EnteredAt))
	})
	m.SlowestWaits = slices.Insert(m.SlowestWaits, offset, wait)
	m.SlowestWaits = m.SlowestWaits[:min(len(m.SlowestWaits), maxSlowestWaits)]
}

func describeWaits(replayed *trace.Trace, waits []viewer.Wait, overloads bursts) (described []SlowWait) {
	for _, wait := range waits {
		described = append(described, SlowWait{
			WaitSeconds: wait.Duration.Seconds(), AtSeconds: wait.EnteredAt.Seconds(), Cause: wait.Cause.String(),
			Title: replayed.Titles[wait.Segment.TitleIndex].ID, Rendition: wait.Segment.Track.String(), Index: wait.Segment.Index,
			IsFirst: wait.IsSeek, IsAbandoned: wait.IsAbandoned, TitleSeconds: wait.Latencies.Title.Seconds(),
			VideoSeconds: wait.Latencies.Video.Seconds(), AudioSeconds: wait.Latencies.Audio.Seconds(),
			IsLateOutsideBurst: wait.Duration > demand.MustDeadline && !overloads.containsTime(wait.EnteredAt),
		})
	}
	return described
}
